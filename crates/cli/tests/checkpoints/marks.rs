//! A recovery passes over no checkpoint that has more than the logs, whoever has it and whatever has befallen its mark.

use std::fs;
use std::process::{Command, Stdio};

use rustix::process::Signal;

use crate::advice::{checkpoint, command_in, run};
use crate::common::{Sandbox, calm_map, fail, signal, stop, succeed, wait_until};
use crate::giving_up::end;
use crate::lab::Lab;
use crate::trailing::member;

const LATER: &str = "has later updates than the redo logs";

fn synced(nodes: usize) -> Lab {
    let lab = Lab { sandbox: Sandbox::new() };
    lab.up(nodes);
    run(&lab, &["table create t --records 9 a:u64", "update t 7.a=1", "sync"]);
    lab
}

fn copy_logs(lab: &Lab, nodes: usize, from: &str, to: &str) {
    for disk in (0..nodes).map(|node| lab.disk(node)) {
        let _there_may_be_none = fs::remove_dir_all(disk.join(to));
        succeed(Command::new("cp").arg("-a").args([disk.join(from), disk.join(to)]));
    }
}

/// Leaves the logs of that moment in `as-if-stuck`, and returns a checkpoint that has more.
fn checkpoint_beyond_the_logs(lab: &Lab, nodes: usize) -> String {
    let pids = lab.sandbox.processes();
    pids.iter().copied().for_each(stop);
    copy_logs(lab, nodes, "redo", "as-if-stuck");
    pids.iter().for_each(|&pid| signal(pid, Signal::CONT));
    run(lab, &["update t 7.a=2"]);
    checkpoint(lab)
}

fn kill(pids: &[u32]) {
    pids.iter().copied().for_each(stop);
    pids.iter().for_each(|&pid| signal(pid, Signal::KILL));
}

/// Unlike [`Lab::cut_power`], it leaves the logs.
pub fn kill_all(lab: &Lab) {
    let pids = lab.sandbox.processes();
    kill(&pids);
    lab.sandbox.await_end_of(&pids);
}

#[test]
fn a_recovery_knows_of_a_checkpoint_that_only_living_members_have() {
    let lab = synced(5);
    let name = checkpoint(&lab);
    calm_map(&lab.name());
    let victims = [0, 1, 2].map(|node| member(&lab, node));
    kill(&victims.each_ref().map(|it| it.pid));
    // They come back with blank disks, so the logs have no whole state, and only the other two have marks.
    let start = |(number, victim): (usize, &farline_protocol::map::Member)| {
        let options =
            format!("--machine {} --listen {} --data blank-{number}", victim.machine, victim.address);
        lab.farline(&format!("node --agent-threads 1 --memory 256MiB {options}"))
            .stderr(Stdio::null())
            .spawn()
    };
    let nodes = victims.iter().enumerate().map(start).collect::<Result<_, _>>().unwrap();
    let mut advice = String::new();
    wait_until("status names a way on", || {
        advice = String::from_utf8(lab.farline("status").output().unwrap().stdout).unwrap();
        advice.contains("farline recover") || advice.contains("farline restore")
    });
    assert!(advice.contains(&format!("--checkpoint {name}")), "{advice}");
    end(&lab, nodes);
}

#[test]
fn a_mark_that_cannot_be_read_does_not_pass_for_an_early_one() {
    let lab = synced(3);
    let name = checkpoint_beyond_the_logs(&lab, 3);
    kill_all(&lab);
    copy_logs(&lab, 3, "as-if-stuck", "redo");
    for mark in (0..3).map(|node| lab.file(node, &name, "confirmed")).filter(|it| it.exists()) {
        fs::write(mark, [0xff; 20]).unwrap();
    }
    let advice = String::from_utf8(lab.farline("up --nodes 3").output().unwrap().stderr).unwrap();
    fail(&mut lab.farline("recover"), LATER);
    succeed(&mut lab.sandbox.farline(command_in(&advice).expect(&advice)));
    assert_eq!(run(&lab, &["get t 7"]).trim(), "7: a=2");
}
