//! A real etcd for one test, on free loopback ports.

#![allow(dead_code, reason = "each test program uses a different part")]

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::{Child, Command};
use std::thread;
use std::time::{Duration, Instant};

use farline_config::ClusterName;
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, getsockname, socket_with, sockopt};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use tempfile::TempDir;

/// Stopped when dropped, or when the thread that started it ends.
pub struct EtcdServer {
    /// Where clients reach it, as `host:port`.
    pub endpoint: String,
    /// Where they reach it by TLS, if it was given certificates.
    pub tls_endpoint: String,
    child: Child,
    command: Command,
    folder: TempDir,
}

impl EtcdServer {
    /// Returns once it answers.
    pub fn start() -> Self {
        Self::start_group(1).remove(0)
    }

    /// The members of one etcd. Returns once all answer.
    pub fn start_group(count: usize) -> Vec<Self> {
        Self::start_with_tls(count, None)
    }

    /// `tls` is the authority that vouches for clients, and etcd's own certificate and key.
    pub fn start_with_tls(count: usize, tls: Option<[&Path; 3]>) -> Vec<Self> {
        let deadline = Instant::now() + Duration::from_secs(60);
        let mut servers = Self::spawn_group(count, tls);
        while let Some(error) = servers.iter().find_map(Self::probe) {
            let ended = servers.iter_mut().any(|server| server.child.try_wait().unwrap().is_some());
            let read_log = |server: &Self| fs::read_to_string(server.folder.path().join("log")).unwrap();
            let log: String = servers.iter().map(read_log).collect();
            let in_time = !ended && Instant::now() < deadline;
            assert!(in_time, "etcd did not start (scripts/check installs it): {error}\n{log}");
            thread::sleep(Duration::from_millis(20));
        }
        servers
    }

    /// The name of a cluster in this etcd.
    pub fn cluster(&self, name: &str) -> ClusterName {
        format!("etcd://{}/{name}", self.endpoint).parse().unwrap()
    }

    /// Makes it silent, as on a machine that has vanished: nothing that is sent to it is answered.
    pub fn silence(&self) {
        let pid = Pid::from_child(&self.child);
        kill_process(pid, Signal::STOP).unwrap();
        waitpid(Some(pid), WaitOptions::UNTRACED).unwrap();
    }

    /// For a test that has another process signal it.
    #[allow(dead_code, reason = "not every test program that shares this file does")]
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Undoes [`silence`](Self::silence).
    pub fn wake(&self) {
        kill_process(Pid::from_child(&self.child), Signal::CONT).unwrap();
    }

    /// What `etcdctl snapshot save` writes.
    pub fn snapshot(&self) -> Vec<u8> {
        self.control(&["snapshot", "save", "snapshot"]);
        fs::read(self.folder.path().join("snapshot")).unwrap()
    }

    /// Ends an etcd of one member, and brings it back from a snapshot.
    pub fn restore(&mut self, snapshot: &[u8]) {
        self.child.kill().and_then(|()| self.child.wait()).unwrap();
        fs::remove_dir_all(self.folder.path().join("data")).unwrap();
        fs::write(self.folder.path().join("snapshot"), snapshot).unwrap();
        let arguments = Vec::from_iter(self.command.get_args().map(|it| it.to_str().unwrap()));
        let is_needed =
            |pair: &&[&str]| ["--initial-", "--name", "--data-dir"].iter().any(|it| pair[0].starts_with(it));
        let options = arguments.windows(2).filter(is_needed).flatten().copied();
        self.control(&Vec::from_iter(["snapshot", "restore", "snapshot"].into_iter().chain(options)));
        self.child = self.command.spawn().unwrap();
    }

    /// Kills it, and starts it again with its own data.
    #[allow(dead_code, reason = "not every test program that shares this file does")]
    pub fn restart(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).unwrap();
        self.child = self.command.spawn().unwrap();
    }

    /// Deletes every key.
    pub fn empty(&self) {
        self.control(&["del", "--prefix", "/"]);
    }

    /// Runs `etcdctl`, and returns what it prints.
    pub fn control(&self, arguments: &[&str]) -> Vec<u8> {
        let mut command = Command::new("etcdctl");
        command
            .env("ETCDCTL_API", "3")
            .env("ETCDCTL_ENDPOINTS", &self.endpoint)
            .current_dir(self.folder.path());
        let output = command.args(arguments).output().expect("etcdctl runs (scripts/check installs it)");
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    fn is_leader(&self) -> bool {
        let (mut stream, mut metrics) = (TcpStream::connect(&self.endpoint).unwrap(), String::new());
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        stream.read_to_string(&mut metrics).unwrap();
        metrics.lines().any(|line| line == "etcd_server_is_leader 1")
    }

    /// Why it does not answer, if it does not.
    fn probe(&self) -> Option<farline_config::Error> {
        self.cluster("probe").config_store().read().err()
    }

    fn spawn_group(count: usize, tls: Option<[&Path; 3]>) -> Vec<Self> {
        let peers: Vec<_> = (0..count).map(|_| format!("http://{}", free_endpoint())).collect();
        (0..count).map(|index| Self::spawn(&peers, index, tls)).collect()
    }

    fn spawn(peers: &[String], index: usize, tls: Option<[&Path; 3]>) -> Self {
        // In memory if possible: etcd syncs every write, and a busy disk would make that time out.
        let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let (endpoint, peer) = (free_endpoint(), &peers[index]);
        let members: Vec<_> =
            (0..).zip(peers).map(|(name, peer): (usize, _)| format!("{name}={peer}")).collect();
        // One that is alone starts sooner if it is quick to elect itself. A group keeps etcd's defaults.
        let haste = ["--heartbeat-interval", "20", "--election-timeout", "100"];
        let (tls_endpoint, mut urls, mut tls_options) =
            (free_endpoint(), format!("http://{endpoint}"), Vec::new());
        if let Some(files) = tls {
            urls += &format!(",https://{tls_endpoint}");
            let options = ["trusted-ca-file", "cert-file", "key-file"].into_iter().zip(files);
            tls_options.extend(options.map(|(option, file)| format!("--{option}={}", file.display())));
            tls_options.push("--client-cert-auth".into());
        }
        let mut command = Command::new("setpriv");
        let child = command
            .args(["--pdeathsig", "KILL", "etcd", "--data-dir"])
            .arg(folder.path().join("data"))
            .args(["--listen-client-urls", &urls])
            .args(tls_options)
            .args(["--advertise-client-urls", &format!("http://{endpoint}")])
            .args(["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer])
            .args(["--initial-cluster", &members.join(","), "--name", &index.to_string(), "--pre-vote"])
            .args(haste.iter().filter(|_| peers.len() == 1))
            .stderr(File::create(folder.path().join("log")).unwrap())
            .spawn()
            .expect("setpriv, from util-linux, runs");
        Self { endpoint, tls_endpoint, child, command, folder }
    }
}

impl Drop for EtcdServer {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Orders the members of one etcd so that its leader is asked first.
pub fn put_leader_first(members: &mut [EtcdServer]) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !members[0].is_leader() {
        assert!(Instant::now() < deadline, "etcd has no leader");
        members.sort_by_cached_key(|member| !member.is_leader());
    }
}

/// The name of a cluster in the etcd that these members make up.
pub fn cluster_in(members: &[EtcdServer]) -> String {
    let endpoints: Vec<_> = members.iter().map(|member| member.endpoint.as_str()).collect();
    format!("etcd://{}/lab", endpoints.join(","))
}

/// A loopback `host:port` on which nothing listens, and which the system gives to nobody who does not ask for it by number.
pub fn free_endpoint() -> String {
    let holder = socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None).unwrap();
    sockopt::set_socket_reuseaddr(&holder, true).unwrap();
    bind(&holder, &SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
    let address = SocketAddr::try_from(getsockname(&holder).unwrap()).unwrap();
    // It stays bound for as long as the test runs. Since it does not listen, a server can bind beside it.
    std::mem::forget(holder);
    address.to_string()
}
