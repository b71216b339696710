//! The check of the fence is sharp: it finds nothing while members and nodes fail, and finds each part of the fence that
//! is taken out.

use std::path::Path;
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::{Duration, Instant};

use farline_admin::local::{LocalCluster, Plan};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const EXAMINER: &str = env!("CARGO_BIN_EXE_farline-examiner");
const WITHOUT: &str = "FARLINE_WITHOUT";
/// Long enough for the others to find a member silent, and to go on without it.
const PAUSE: Duration = Duration::from_millis(2500);
const PATIENCE: Duration = Duration::from_secs(240);

/// A cluster, its group's members, and the folder of their record.
struct Scene {
    cluster: LocalCluster,
    folder: TempDir,
    members: Vec<Child>,
    started: u32,
}

impl Scene {
    fn new() -> Scene {
        // The command belongs to another package, which a test of the whole workspace has built.
        let cluster =
            LocalCluster::temporary(&Path::new(EXAMINER).with_file_name("farline"), Plan::default()).unwrap();
        let scene = Scene { cluster, folder: tempfile::tempdir().unwrap(), members: Vec::new(), started: 0 };
        scene.call("prepare 1");
        std::fs::write(scene.folder.path().join("stops.json"), "{}").unwrap();
        scene
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXAMINER);
        command.args(arguments.split(' ')).current_dir(self.folder.path());
        command.env(farline::CLUSTER_VARIABLE, self.cluster.name());
        command
    }

    fn call(&self, arguments: &str) -> Vec<u8> {
        let output = self.command(arguments).output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
        output.stdout
    }

    fn start_member(&mut self) {
        self.started += 1;
        let arguments = format!("deserter member{}", self.started);
        self.members.push(self.command(&arguments).spawn().unwrap());
    }

    fn kill_members(&mut self, count: usize) {
        for mut member in self.members.drain(..count) {
            let ended = member.try_wait().unwrap();
            member.kill().unwrap();
            member.wait().unwrap();
            assert!(
                ended.is_none() || std::env::var_os(WITHOUT).is_some() || std::thread::panicking(),
                "{ended:?}"
            );
        }
    }

    /// Stops two members in turn, replaces one, and has the whole record judged.
    fn round(&mut self, meanwhile: impl Fn(&Scene)) -> Value {
        (0..3).for_each(|_| self.start_member());
        for member in 0..2 {
            sleep(PAUSE / 2);
            let member = Pid::from_child(&self.members[member]);
            kill_process(member, Signal::STOP).unwrap();
            sleep(PAUSE);
            kill_process(member, Signal::CONT).unwrap();
        }
        meanwhile(self);
        self.kill_members(1);
        self.start_member();
        sleep(PAUSE);
        self.kill_members(3);
        // What a killed member has sent happens within 2 s, or never.
        sleep(PAUSE);
        self.call("finish last");
        let report = serde_json::from_slice(&self.call("judge .")).unwrap();
        std::fs::remove_file(self.folder.path().join("last.examined")).unwrap();
        report
    }
}

impl Drop for Scene {
    fn drop(&mut self) {
        self.kill_members(self.members.len());
    }
}

#[test]
fn nothing_passes_the_whole_fence() {
    let (mut scene, began) = (Scene::new(), Instant::now());
    for round in 0.. {
        let report = scene.round(|scene| {
            if let Some(&node) = scene.cluster.pids()[..2].get(round) {
                kill_process(Pid::from_raw(node as i32).unwrap(), Signal::KILL).unwrap();
            }
        });
        assert!(report["violations"].as_object().unwrap().is_empty(), "{report}");
        if round > 0 && ["stages", "fences"].iter().all(|count| report["counts"][count].as_u64() >= Some(8)) {
            break;
        }
        assert!(began.elapsed() < PATIENCE, "the group has got nowhere: {report}");
    }
}

#[cfg(feature = "sabotage")]
mod without {
    use super::*;

    #[test]
    #[ignore = "the other tests start it, so that its nodes and members lack a rule"]
    fn search() {
        let Ok(rule) = std::env::var(WITHOUT) else { return };
        let (mut scene, began) = (Scene::new(), Instant::now());
        while scene.round(|_| {})["violations"]["unfenced"].is_null() {
            assert!(began.elapsed() < PATIENCE, "nothing has passed the fence without {rule}");
        }
    }

    fn assert_is_missed(rule: &str) {
        let mut search = Command::new(std::env::current_exe().unwrap());
        let output =
            search.args(["--ignored", "--exact", "without::search"]).env(WITHOUT, rule).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains(" 1 passed"), "{output:?}");
    }

    #[test]
    fn the_eviction_at_a_drop() {
        assert_is_missed("R14");
    }

    #[test]
    fn the_guard_on_each_update() {
        assert_is_missed("G1");
    }

    #[test]
    fn the_look_at_the_guard_in_a_new_session() {
        assert_is_missed("G2");
    }

    #[test]
    fn the_refusal_of_earlier_work() {
        assert_is_missed("G3");
    }

    #[test]
    fn the_refusal_of_earlier_views() {
        assert_is_missed("G4");
    }
}
