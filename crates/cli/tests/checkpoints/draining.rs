//! `farline drain` says that a node has left only if it has.
//!
//! The nodes that these tests add have no disks, so in a cluster with logs a drain would wait for them.

use std::process::{Child, Stdio};
use std::thread;
use std::time::Duration;

use farline_protocol::map::{Cause, Member};
use rustix::process::Signal;

use crate::common::{Sandbox, calm_map, fail_midway, signal, stop, succeed, wait_until};
use crate::giving_up::end;
use crate::lab::Lab;
use crate::trailing::member;

/// Adds a fourth node with no room for all of another's shards, and returns it with a member whose drain cannot end.
fn cramp(lab: &Lab) -> (Child, Member) {
    let mut node = lab.farline("node --agent-threads 1 --machine small --memory 1MiB");
    let node = node.stderr(Stdio::null()).spawn().unwrap();
    wait_until("it has joined", || lab.map().members.len() == 4);
    (node, calm_map(&lab.name()).members.into_iter().find(|member| member.machine == "local-1").unwrap())
}

#[test]
fn a_drain_that_cannot_go_on_is_reported_as_unfinished() {
    let lab = Lab::unlogged(3);
    let (small, member) = cramp(&lab);
    fail_midway(&mut lab.farline(&format!("drain {}", member.address)), "none is moving");
    end(&lab, vec![small]);
}

/// The map first loses the node, and then gains its successor. A command that `is_paused` sees only the second.
fn start_again_during_its_drain(is_paused: bool) {
    let lab = Lab::unlogged(3);
    let (small, Member { id, address, pid, .. }) = cramp(&lab);
    let mut drain = lab.farline(&format!("drain {address}"));
    let drain = drain.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("it is draining", || lab.map().members.iter().any(|it| it.id == id && it.draining));
    // By then the command is following the drain, as a rule. If it is not, it must come to the same end.
    thread::sleep(Duration::from_secs(1));
    if is_paused {
        stop(drain.id());
    }
    signal(pid, Signal::KILL);
    let mut again = lab.farline(&format!("node --agent-threads 1 --machine local-1 --listen {address}"));
    let again = again.args(["--memory", "256MiB"]).stderr(Stdio::null()).spawn().unwrap();
    wait_until("it has joined again", || {
        lab.map().members.iter().any(|it| it.address == address && it.id != id)
    });
    signal(drain.id(), Signal::CONT);

    let ended = drain.wait_with_output().unwrap();
    let promises_more = String::from_utf8_lossy(&ended.stderr).contains("goes on draining");
    assert!(ended.status.code() == Some(4) && !promises_more, "{ended:?}");
    end(&lab, vec![small, again]);
}

#[test]
fn a_drain_does_not_succeed_by_the_loss_of_its_node() {
    start_again_during_its_drain(false);
}

#[test]
fn a_node_that_has_been_started_again_is_not_said_to_go_on_draining() {
    start_again_during_its_drain(true);
}

/// The command asks the nodes before the salvage, when none serves, and then finds the new map in the store.
#[test]
fn a_drain_does_not_succeed_by_a_salvage_that_gives_its_node_up() {
    salvage_during_a_drain(false);
}

#[test]
fn nor_if_it_sleeps_until_the_shards_have_their_replicas_again() {
    salvage_during_a_drain(true);
}

fn salvage_during_a_drain(is_made_good: bool) {
    let lab = Lab::unlogged(3);
    let (small, Member { id, address, .. }) = cramp(&lab);
    let mut drain = lab.farline(&format!("drain {address}"));
    let drain = drain.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("it is draining", || lab.map().members.iter().any(|it| it.id == id && it.draining));
    // These two waits only aim at that moment. At any other the command must come to the same end.
    thread::sleep(Duration::from_secs(1));
    let victims = [0, 1, 2].map(|node| member(&lab, node));
    victims.iter().for_each(|victim| stop(victim.pid));
    thread::sleep(Duration::from_secs(3));
    signal(drain.id(), Signal::STOP);
    let addresses = victims.map(|victim| victim.address.to_string()).join(" ");
    wait_until("they have been given up", || {
        lab.farline(&format!("salvage --confirm-ended --give-up {addresses}")).output().unwrap();
        lab.map().index_of(id).is_none()
    });
    let mut nodes = vec![small];
    if is_made_good {
        let start = |it| lab.farline(&format!("node --agent-threads 1 --memory 1GiB --machine new-{it}"));
        nodes.extend((0..3).map(|it| start(it).stderr(Stdio::null()).spawn().unwrap()));
        wait_until("no shard is short", || lab.map().short_shards() == 0);
    }
    signal(drain.id(), Signal::CONT);

    let ended = drain.wait_with_output().unwrap();
    assert_eq!(ended.status.code(), Some(4), "{ended:?}");
    end(&lab, nodes);
}

/// The five have no room for the shards of one that is lost, so the log that the sixth took as a spare stays needed.
#[test]
fn a_drained_node_whose_log_is_needed_is_to_be_left_running() {
    let lab = Lab { sandbox: Sandbox::without_log() };
    succeed(&mut lab.farline(&format!("up --nodes 5 --memory {} --history 1MiB", 77 << 16)));
    succeed(&mut lab.farline("table create g --records 131072 v:u64"));
    let mut node = lab.farline("node --agent-threads 1 --machine small --memory 1024");
    let small = node.stderr(Stdio::null()).spawn().unwrap();
    wait_until("it has joined", || lab.map().members.len() == 6);
    let spare = calm_map(&lab.name()).members.into_iter().find(|it| it.machine == "small").unwrap();
    signal(member(&lab, 0).pid, Signal::KILL);
    wait_until("it is a spare", || {
        let map = lab.map();
        map.short_shards() > 0
            && map.shards.iter().flat_map(|it| &it.holders).any(|it| map.members[it.index()].id == spare.id)
    });
    let changes: String = (0..128).map(|id| format!(" {id}.v=1")).collect();
    succeed(&mut lab.farline(&format!("update g{changes}")));

    fail_midway(&mut lab.farline(&format!("drain {}", spare.address)), "Leave it running");
    wait_until("it counts as drained", || {
        let map = lab.map();
        map.cause(map.index_of(spare.id).unwrap()) == Some(Cause::Drained)
    });
    let status = succeed(&mut lab.farline("status"));
    let line = status.lines().find(|line| line.contains("on small trails")).unwrap();
    assert!(line.contains("leave it running"), "{status}");
    end(&lab, vec![small]);
}
