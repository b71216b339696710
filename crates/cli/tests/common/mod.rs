//! What the end-to-end tests share: real clusters, and a place to run the `farline` command.

#![allow(dead_code, reason = "each test program uses a different part")]

pub mod bank;
pub mod bench;
pub mod wire;

use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};
use std::{env, fs};

use farline::{Client, CommitStep, Completion, Options, Outcome, Schema, Table, Type, Update};
use farline_admin::local::{LocalCluster, Plan};
use farline_config::ClusterName;
use farline_protocol::map::{Cause, Configuration, Map};
use farline_transport::Disorder;
use rustix::process::{Pid, Signal, getpid, kill_process, set_child_subreaper};
use serde_json::Value;
use tempfile::TempDir;

/// The command under test.
pub const FARLINE: &str = env!("CARGO_BIN_EXE_farline");

/// How long a test waits for something that should happen, on however busy a machine.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// A temporary cluster of five nodes.
pub fn cluster(disorder: Disorder) -> LocalCluster {
    cluster_with(Plan { disorder, ..Plan::default() })
}

/// A temporary cluster. On a test's few cores its agents would get one thread each, which could race with no other.
pub fn cluster_with(plan: Plan) -> LocalCluster {
    let can_race = thread::available_parallelism().unwrap().get() > 2;
    let agent_threads = plan.agent_threads.or(can_race.then_some(2));
    LocalCluster::temporary(Path::new(FARLINE), Plan { agent_threads, ..plan }).unwrap()
}

/// A new client with default options.
pub fn connect(cluster: &LocalCluster) -> Client {
    Client::connect(cluster.name()).unwrap()
}

/// The map that was last opened, straight from the configuration store.
pub fn map(cluster: &str) -> Map {
    let (_, bytes) = cluster.parse::<ClusterName>().unwrap().config_store().read().unwrap().unwrap();
    Map::clone(Configuration::from_stored(&bytes).unwrap().map().unwrap())
}

/// Waits until no member trails and no replica is catching up, and returns that very map. On a busy machine a healthy
/// member steps aside now and then, so a map that is read at any other moment may lack it.
#[track_caller]
pub fn calm_map(cluster: &str) -> Map {
    let mut seen = map(cluster);
    wait_until("no member trails", || {
        seen = map(cluster);
        seen.active().count() == seen.members.len() && !seen.is_rebuilding()
    });
    seen
}

/// Whether the map has changed, in a test that harms no node. A member may have stepped aside, but one that has died
/// or been given up fails the test, so that trying again does not hide it.
#[track_caller]
pub fn has_stepped_aside_since(cluster: &str, before: &Map) -> bool {
    let after = map(cluster);
    let causes = Vec::from_iter(after.indexes().filter_map(|member| after.cause(member)));
    assert!(causes.iter().all(|&cause| cause == Cause::Late), "members trail as {causes:?}");
    assert_eq!(after.members, before.members, "the members have changed");
    after.epoch != before.epoch
}

/// Options for a client that stands still in a commit, with its locks taken. It says so on the receiver,
/// and goes on once the sender is dropped.
pub fn pausing_with_locks() -> (Options, Receiver<()>, Sender<()>) {
    let ((tell, has_locked), (wake, woken)) = (mpsc::channel(), mpsc::channel());
    let pause = move |step| {
        if step == CommitStep::Post && tell.send(()).is_ok() {
            let _ = woken.recv();
        }
    };
    let options =
        Options { on_commit_step: Some(Box::new(pause)), resend_after_pause: true, ..Options::default() };
    (options, has_locked, wake)
}

/// Makes a table, updates it and reads it back.
pub fn assert_serves(cluster: &str) {
    let mut client = Client::connect(cluster).unwrap();
    let table = client.create_table("probe", &Schema::new().plain("value", Type::U64), 100).unwrap();
    let value = table.field::<u64>("value").unwrap();
    let mut update = Update::new();
    update.set(1, value, 11).add(99, value, 22);
    assert_eq!(client.update(update).unwrap(), Outcome::Committed);
    let records = client.read(&table, &[1, 2, 99]).unwrap();
    assert_eq!([0, 1, 2].map(|index| records.get(index, value)), [11, 0, 22]);
    client.drop_table(&table).unwrap();
}

/// Fails the test if `condition` does not come true.
#[track_caller]
pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(5));
    }
}

/// Sets a flag when it is dropped, so that the threads which watch the flag end even if the test fails.
pub struct SetOnDrop<'a>(pub &'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::SeqCst);
    }
}

/// The full name of the test that is running, which the harness gives to its thread.
pub fn this_test() -> String {
    thread::current().name().unwrap().to_owned()
}

/// Runs one test of this program in a process of its own.
pub fn run_again(test: &str) -> Command {
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", test, "--nocapture"]);
    command
}

/// The processes that `parent` has started, oldest first.
pub fn children(parent: &Child) -> Vec<u32> {
    let list = fs::read_to_string(format!("/proc/{0}/task/{0}/children", parent.id())).unwrap();
    list.split_whitespace().map(|pid| pid.parse().unwrap()).collect()
}

/// Signals a process that the test started.
pub fn signal(pid: u32, signal: Signal) {
    kill_process(to_pid(pid), signal).unwrap();
}

/// Stops a process, and returns once all its threads stand still.
pub fn stop(pid: u32) {
    signal(pid, Signal::STOP);
    wait_until_stopped(pid);
}

/// Returns once all of a process's threads stand still.
pub fn wait_until_stopped(pid: u32) {
    let is_running = |task: fs::DirEntry| {
        fs::read_to_string(task.path().join("status")).is_ok_and(|status| !status.contains("T (stopped)"))
    };
    wait_until("it has stopped", || {
        !fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().any(is_running)
    });
}

fn to_pid(pid: u32) -> Pid {
    Pid::from_raw(pid.try_into().unwrap()).unwrap()
}

/// Runs a command that must succeed, and returns its standard output.
#[track_caller]
pub fn succeed(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{command:?}: {status}\n{}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

/// Runs a command that must fail, without a panic, and say `reason`.
#[track_caller]
pub fn fail(command: &mut Command, reason: &str) {
    fail_with(&[1, 2], command, reason);
}

/// As [`fail`], for a command that must also own up to having changed something.
#[track_caller]
pub fn fail_midway(command: &mut Command, reason: &str) {
    fail_with(&[4], command, reason);
}

#[track_caller]
fn fail_with(statuses: &[i32], command: &mut Command, reason: &str) {
    let Output { status, stderr, .. } = command.output().unwrap();
    let message = String::from_utf8_lossy(&stderr);
    assert!(status.code().is_some_and(|code| statuses.contains(&code)), "{command:?}: {status}\n{message}");
    assert!(message.contains(reason), "{command:?} does not say {reason:?}:\n{message}");
}

/// Runs a command with `--json`, and returns the object on its last line.
#[track_caller]
pub fn json(command: &mut Command) -> Value {
    serde_json::from_str(succeed(command.arg("--json")).lines().last().unwrap()).unwrap()
}

/// The name of the last confirmed checkpoint anywhere in a folder, or else one that no checkpoint has.
pub fn last_checkpoint(folder: &Path) -> String {
    let below = fs::read_dir(folder)
        .into_iter()
        .flatten()
        .flatten()
        .filter(|it| it.file_type().is_ok_and(|it| it.is_dir()));
    let own = folder
        .file_name()
        .and_then(|it| it.to_str()?.strip_prefix("checkpoint-"))
        .filter(|_| folder.join("confirmed").exists());
    below.map(|it| last_checkpoint(&it.path())).fold(own.unwrap_or("0-0000000000000000-0-0").into(), Ord::max)
}

/// A folder that is the home, working and temporary directory of the commands run in it. So all that they
/// leave behind can be found: files are in it, and processes name it in their environment.
pub struct Sandbox {
    folder: TempDir,
    is_log_off: bool,
}

impl Sandbox {
    /// An empty one.
    pub fn new() -> Self {
        // The nodes that `farline up` leaves then become this program's children, so it can say how they ended.
        set_child_subreaper(Some(getpid())).unwrap();
        Self { folder: tempfile::tempdir().unwrap(), is_log_off: false }
    }

    /// One in which [`farline`](Self::farline) starts every node with `--redo off`, so that only checkpoints outlast it.
    pub fn without_log() -> Self {
        let mut sandbox = Self::new();
        sandbox.is_log_off = true;
        sandbox
    }

    /// A path inside it.
    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// The `farline` command with these arguments, which are separated by spaces. `LAST` is the [last checkpoint](last_checkpoint) in it.
    pub fn farline(&self, arguments: &str) -> Command {
        let mut command = self.command();
        let resolve =
            |word: &str| if word == "LAST" { last_checkpoint(self.folder.path()) } else { word.into() };
        command.args(arguments.split(' ').map(resolve));
        let starts_nodes = matches!(arguments.split(' ').next(), Some("up" | "node" | "start"));
        command.args((self.is_log_off && starts_nodes).then_some("--redo=off"));
        command
    }

    /// The `farline` command, with no arguments yet.
    pub fn command(&self) -> Command {
        let mut command = Command::new(FARLINE);
        command.current_dir(self.folder.path()).stdin(Stdio::null());
        command.env("HOME", self.folder.path()).env("TMPDIR", self.folder.path());
        command.env_remove("FARLINE_CLUSTER").env_remove(farline_config::SECRET_FILE_VARIABLE);
        command
    }

    /// The living processes that descend from its commands. Any other has let go of its locks and ports when this returns.
    pub fn processes(&self) -> Vec<u32> {
        let mark = [b"TMPDIR=", self.folder.path().as_os_str().as_bytes()].concat();
        let pids =
            fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        let living = Vec::from_iter(pids.filter(|pid| {
            let environment = fs::read(format!("/proc/{pid}/environ")).unwrap_or_default();
            environment.split(|&byte| byte == 0).any(|variable| variable == mark)
        }));
        // One that ends leaves its own children to this program.
        let (mut seen, deadline) = (own_children(), Instant::now() + PATIENCE);
        while Instant::now() < deadline {
            let (is_any_ending, before) = (seen.iter().any(is_ending), seen);
            seen = own_children();
            if !is_any_ending && seen.iter().all(|pid| before.contains(pid)) {
                break;
            }
            thread::sleep(Duration::from_millis(1));
        }
        living
    }

    /// Waits until all its processes, which were these, have gone.
    pub fn await_end_of(&self, pids: &[u32]) {
        // Its threads outlast its environment, by which the sandbox finds it.
        let has_threads =
            |pid| fs::read_dir(format!("/proc/{pid}/task")).is_ok_and(|tasks| tasks.count() > 1);
        // So does the last of them, for as long as it takes to free the memory.
        let is_left =
            |pid| fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|it| !it.contains("State:\tZ"));
        wait_until("every node has ended", || {
            !pids.iter().any(|pid| has_threads(pid) || is_left(pid)) && self.processes().is_empty()
        });
    }

    /// What is directly inside it.
    pub fn files(&self) -> Vec<PathBuf> {
        fs::read_dir(self.folder.path()).unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    /// Fails the test if a process or a file is left.
    #[track_caller]
    pub fn assert_empty(&self) {
        assert_eq!((self.processes(), self.files()), (vec![], vec![]), "something was left behind");
    }
}

/// Those of all this program's threads.
fn own_children() -> Vec<u32> {
    let tasks = fs::read_dir("/proc/self/task").unwrap().flatten();
    let lists = String::from_iter(tasks.flat_map(|task| fs::read_to_string(task.path().join("children"))));
    lists.split_whitespace().map(|pid| pid.parse().unwrap()).collect()
}

/// Such a process may have lost its environment, by which a sandbox finds it. It keeps its files until its last thread has gone.
fn is_ending(pid: &u32) -> bool {
    const PF_EXITING: u32 = 4;
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    let Some((_, rest)) = stat.rsplit_once(") ") else { return false };
    let fields = Vec::from_iter(rest.split(' '));
    let (state, flags, threads) = (fields[0], fields[6].parse::<u32>().unwrap(), fields[17]);
    flags & PF_EXITING != 0 && (state != "Z" || threads != "1")
}

/// Says how the `farline` processes ended that this program has started and not waited for. They may be another test's.
fn report_ended_children() {
    for entry in fs::read_dir("/proc").unwrap().flatten() {
        let stat = fs::read_to_string(entry.path().join("stat")).unwrap_or_default();
        let Some((pid, rest)) = stat.split_once(" (farline) Z ") else { continue };
        let numbers = Vec::from_iter(rest.split_whitespace());
        // The first is the parent, and the 49th the status as `wait` gives it.
        if numbers[0] == std::process::id().to_string()
            && let Some(Ok(status)) = numbers.get(48).map(|status| status.parse())
        {
            eprintln!("process {pid} had ended with {}", ExitStatus::from_raw(status));
        }
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        if thread::panicking() {
            report_ended_children();
        }
        for pid in self.processes() {
            let _ = kill_process(to_pid(pid), Signal::KILL);
        }
    }
}

/// A whole table's bytes.
pub fn export(client: &mut Client, table: &Table) -> Vec<u8> {
    let mut all = Vec::new();
    let sink = |first_id: u64, bytes: &[u8]| {
        assert_eq!(first_id as usize * table.record_bytes(), all.len(), "an export goes in id order");
        all.extend_from_slice(bytes);
        Ok(())
    };
    client.export(table, sink).unwrap();
    all
}

/// Polls until so many submitted operations are over.
pub fn complete(client: &mut Client, count: usize) -> Vec<Completion> {
    let (mut completions, deadline) = (Vec::new(), Instant::now() + PATIENCE);
    while completions.len() < count {
        assert!(Instant::now() < deadline, "only {} of {count} operations completed", completions.len());
        client.poll(Duration::from_millis(100));
        completions.extend(std::iter::from_fn(|| client.next_completion()));
    }
    completions
}

/// The library that makes a process see another time of day.
pub fn libfaketime() -> PathBuf {
    let folders = fs::read_dir("/usr/lib").unwrap().flatten().map(|entry| entry.path());
    let mut candidates =
        folders.chain(["/usr/lib64".into()]).map(|folder| folder.join("faketime/libfaketimeMT.so.1"));
    candidates.find(|path| path.exists()).expect("libfaketime is installed (scripts/check does that)")
}
