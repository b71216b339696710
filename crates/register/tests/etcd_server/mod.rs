//! A real etcd for one test, on free loopback ports.

use std::fs::{self, File};
use std::net::TcpListener;
use std::process::{Child, Command};
use std::thread;
use std::time::{Duration, Instant};

use farline_register::ClusterName;
use tempfile::TempDir;

/// Stopped when dropped, or when the thread that started it ends.
pub struct EtcdServer {
    /// Where clients reach it, as `host:port`.
    pub endpoint: String,
    child: Child,
    folder: TempDir,
}

impl EtcdServer {
    /// Returns once it answers.
    pub fn start() -> Self {
        let deadline = Instant::now() + Duration::from_secs(60);
        let mut server = Self::spawn();
        let mut failure = server.probe();
        while let Some(error) = failure {
            let ended = server.child.try_wait().unwrap().is_some();
            let log = fs::read_to_string(server.folder.path().join("log")).unwrap();
            if ended && log.contains("address already in use") {
                // Someone took a port between our finding it free and etcd's binding it.
                server = Self::spawn();
            } else {
                let in_time = !ended && Instant::now() < deadline;
                assert!(in_time, "etcd did not start (scripts/check installs it): {error}\n{log}");
            }
            thread::sleep(Duration::from_millis(20));
            failure = server.probe();
        }
        server
    }

    /// The name of a cluster in this etcd.
    pub fn cluster(&self, name: &str) -> ClusterName {
        format!("etcd://{}/{name}", self.endpoint).parse().unwrap()
    }

    fn probe(&self) -> Option<farline_register::Error> {
        self.cluster("probe").register().read().err()
    }

    fn spawn() -> Self {
        // In memory if possible: etcd syncs every write, and a busy disk would make that time out.
        let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let (endpoint, peer) = (free_endpoint(), format!("http://{}", free_endpoint()));
        let child = Command::new("setpriv")
            .args(["--pdeathsig", "KILL", "etcd", "--data-dir"])
            .arg(folder.path().join("data"))
            .args(["--listen-client-urls", &format!("http://{endpoint}")])
            .args(["--advertise-client-urls", &format!("http://{endpoint}")])
            .args(["--listen-peer-urls", &peer, "--initial-advertise-peer-urls", &peer])
            .args(["--initial-cluster", &format!("default={peer}")])
            .args(["--heartbeat-interval", "20", "--election-timeout", "100"])
            .stderr(File::create(folder.path().join("log")).unwrap())
            .spawn()
            .expect("setpriv, from util-linux, runs");
        Self { endpoint, child, folder }
    }
}

impl Drop for EtcdServer {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// A loopback `host:port` on which nothing listens just now.
pub fn free_endpoint() -> String {
    TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string()
}
