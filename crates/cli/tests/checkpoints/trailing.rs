//! Snapshots, exports, verification and checkpoints while members freeze, die, come back or are rebuilt.

use std::fs;
use std::num::NonZero;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use farline::{Client, Snapshot};
use farline_admin::{Admin, Checkpoint, Progress};
use farline_protocol::map::Member;
use rustix::process::Signal;

use crate::common::{fail, json, signal, stop, succeed, wait_until};
use crate::lab::{Lab, Traffic};

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    FrozenFor3Seconds,
    Killed,
    TrailingThroughout,
    ComingBack,
    BeingRebuilt,
}

fn set_aside(lab: &Lab, victim: &Member) {
    stop(victim.pid);
    wait_until("it trails", || {
        let map = lab.map();
        map.index_of(victim.id).is_none_or(|member| !map.is_active(member))
    });
}

fn await_calm(lab: &Lab, nodes: usize) {
    wait_until("every member is active and has its shards", || {
        let map = lab.map();
        (map.members.len(), map.active().count(), map.short_shards()) == (nodes, nodes, 0)
            && !map.is_rebuilding()
    });
}

pub fn member(lab: &Lab, node: usize) -> Member {
    lab.map().members.into_iter().find(|member| member.machine == format!("local-{node}")).unwrap()
}

fn read_wide(client: &mut Client, snapshot: Snapshot) -> Vec<u8> {
    let table = client.open_table("wide").unwrap();
    let records = client.read_at(snapshot, (0..table.record_count()).map(|id| table.record(id))).unwrap();
    (0..records.len()).flat_map(|index| records.bytes(index)).copied().collect()
}

/// Runs `work` under load, with a snapshot and an export open across it, and checks those two. The fault strikes
/// when `work` first reports progress. Returns its result, and the least and most transfers that it can have seen.
fn across<T>(
    lab: &Lab,
    fault: Fault,
    is_sequencer: bool,
    work: impl FnOnce(&mut Client, &mut dyn FnMut(Progress)) -> T,
) -> (T, std::ops::RangeInclusive<u64>) {
    let (map, [_, wide], earlier) = (lab.map(), lab.contents(), lab.transfers());
    let other = map.indexes().find(|member| !map.witnesses().contains(member)).unwrap();
    let victim = &map.members[if is_sequencer { map.sequencer() } else { other }.index()];
    match fault {
        Fault::TrailingThroughout | Fault::ComingBack => set_aside(lab, victim),
        Fault::BeingRebuilt => signal(victim.pid, Signal::KILL),
        Fault::FrozenFor3Seconds | Fault::Killed => {}
    }
    let (mut reader, mut client) = (lab.client(), lab.client());
    let snapshot = reader.snapshot().unwrap();
    let outcome = thread::scope(|scope| {
        let ((begin, has_begun), (resume, resumed)) = (mpsc::channel(), mpsc::channel::<()>());
        let export = scope.spawn(move || {
            let (mut client, mut bytes) = (lab.client(), Vec::new());
            let table = client.open_table("wide").unwrap();
            let sink = |_, piece: &[u8]| {
                let _ = (begin.send(()), resumed.recv());
                bytes.extend_from_slice(piece);
                Ok(())
            };
            client.export(&table, sink).map(|()| bytes)
        });
        has_begun.recv().unwrap();
        lab.under_load(|traffic| {
            let (least, mut resume) = (traffic.acknowledged.load(SeqCst), Some(resume));
            let result = work(&mut client, &mut |_| {
                let Some(_resume_export) = resume.take() else { return };
                match fault {
                    Fault::FrozenFor3Seconds => {
                        stop(victim.pid);
                        scope.spawn(|| {
                            thread::sleep(Duration::from_secs(3));
                            signal(victim.pid, Signal::CONT);
                        });
                    }
                    Fault::Killed => signal(victim.pid, Signal::KILL),
                    Fault::ComingBack => signal(victim.pid, Signal::CONT),
                    Fault::TrailingThroughout | Fault::BeingRebuilt => {}
                }
            });
            let most = traffic.submitted.load(SeqCst);
            assert!(export.join().unwrap().unwrap() == wide, "the export is not of its state");
            assert!(read_wide(&mut reader, snapshot) == wide, "the snapshot has changed");
            traffic.await_more();
            (result, earlier + least..=earlier + most)
        })
    });
    if fault == Fault::TrailingThroughout {
        signal(victim.pid, Signal::CONT);
    }
    await_calm(lab, map.members.len() - usize::from(matches!(fault, Fault::Killed | Fault::BeingRebuilt)));
    outcome
}

fn all_goes_on(fault: Fault, is_sequencer: bool) {
    let lab = Lab::new(5);
    let (verification, _) =
        across(&lab, fault, is_sequencer, |client, observe| client.verify(observe).unwrap());
    assert_eq!((verification.tables, verification.differences), (2, vec![]));
    let (checkpoint, transfers) = across(&lab, fault, is_sequencer, |client, observe| {
        client.checkpoint_keeping(NonZero::<usize>::MIN, observe).unwrap()
    });
    assert_eq!(checkpoint.copies < 3, checkpoint.short_shards > 0, "{checkpoint:?}");
    if fault == Fault::Killed {
        assert!(checkpoint.copies < 3 && !checkpoint.absent.is_empty(), "{checkpoint:?}");
    }
    lab.cut_power();
    lab.up(3);
    assert_eq!(json(&mut lab.farline("restore --checkpoint LAST"))["checkpoint"], checkpoint.name);
    let restored = lab.transfers();
    assert!(transfers.contains(&restored), "{restored} transfers, not {transfers:?}");
}

macro_rules! all_goes_on {
    ($($name:ident: $fault:ident, $is_sequencer:literal;)*) => {
        $(#[test]
        fn $name() {
            all_goes_on(Fault::$fault, $is_sequencer);
        })*
    };
}

all_goes_on! {
    all_goes_on_when_a_member_freezes: FrozenFor3Seconds, false;
    all_goes_on_when_the_sequencer_freezes: FrozenFor3Seconds, true;
    all_goes_on_when_a_member_is_killed: Killed, false;
    all_goes_on_when_the_sequencer_is_killed: Killed, true;
    all_goes_on_while_a_member_trails: TrailingThroughout, false;
    all_goes_on_while_the_last_sequencer_trails: TrailingThroughout, true;
    all_goes_on_while_a_member_comes_back: ComingBack, false;
    all_goes_on_while_the_last_sequencer_comes_back: ComingBack, true;
    all_goes_on_while_a_member_is_rebuilt: BeingRebuilt, false;
    all_goes_on_while_the_last_sequencer_is_rebuilt: BeingRebuilt, true;
}

#[test]
fn an_export_goes_on_while_every_member_freezes_in_turn() {
    let lab = Lab::new(5);
    let ([_, wide], mut client, mut bytes) = (lab.contents(), lab.client(), Vec::new());
    let (table, snapshot) = (client.open_table("wide").unwrap(), client.snapshot().unwrap());
    let freeze_each = |traffic: &Traffic| {
        for node in 0..5 {
            let (victim, began) = (member(&lab, node), Instant::now());
            set_aside(&lab, &victim);
            traffic.await_more();
            thread::sleep(Duration::from_millis(400).saturating_sub(began.elapsed()));
            signal(victim.pid, Signal::CONT);
            await_calm(&lab, 5);
        }
    };
    let sink = |_, piece: &[u8]| {
        if bytes.is_empty() {
            lab.under_load(freeze_each);
        }
        bytes.extend_from_slice(piece);
        Ok(())
    };
    client.export(&table, sink).unwrap();
    assert!(bytes == wide, "the export is not of its state");
    assert!(read_wide(&mut client, snapshot) == wide, "the snapshot has changed");
}

/// Takes a checkpoint of a new state, with one of three nodes frozen from `stage` until it is over.
pub fn checkpoint_without(lab: &Lab, node: usize, stage: &str) -> Checkpoint {
    lab.change_tables();
    let (victim, mut has_struck) = (member(lab, node), false);
    let checkpoint = lab.client().checkpoint_keeping(NonZero::<usize>::MIN, |progress| {
        if progress.stage == stage && !std::mem::replace(&mut has_struck, true) {
            stop(victim.pid);
        }
    });
    signal(victim.pid, Signal::CONT);
    await_calm(lab, 3);
    let checkpoint = checkpoint.unwrap();
    assert_eq!((checkpoint.copies, &checkpoint.absent[..]), (2, &[victim.address][..]));
    checkpoint
}

#[test]
fn checkpoints_with_fewer_copies_replace_each_other_and_leave_the_full_one() {
    let lab = Lab::new(3);
    let folders = |node| {
        let mut names = lab.folders(node);
        names.sort();
        names
    };
    let (full, at_full) =
        (lab.client().checkpoint_keeping(NonZero::<usize>::MIN, |_| {}).unwrap(), lab.contents());
    assert_eq!((full.copies, full.short_shards), (3, 0));
    let mut short = String::new();
    for stage in ["confirming", "saving", "confirming"] {
        short = checkpoint_without(&lab, 2, stage).name;
        [0, 1].into_iter().for_each(|node| assert_eq!(folders(node), [full.name.as_str(), &short]));
        assert!(folders(2).contains(&full.name) && folders(2).len() <= 2, "{:?}", folders(2));
    }
    let at_short = lab.contents();

    // It outlives one disk.
    lab.cut_power();
    fs::remove_dir_all(lab.disk(0)).unwrap();
    lab.up(3);
    assert_eq!(json(&mut lab.farline("restore --checkpoint LAST"))["checkpoint"], short);
    assert!(lab.contents() == at_short);

    // With no good copy left, the full one is offered.
    for node in [1, 2] {
        let _ = fs::remove_file(lab.file(node, &short, "records"));
    }
    fail(&mut lab.farline("restore --checkpoint LAST --force"), &full.name);
    succeed(&mut lab.farline(&format!("restore --force --checkpoint {}", full.name)));
    assert!(lab.contents() == at_full);
}

#[test]
fn the_commands_say_what_is_short_and_the_next_full_checkpoint_replaces_all() {
    let lab = Lab::new(3);
    succeed(&mut lab.farline("checkpoint --keep 1"));
    let victim = member(&lab, 1);
    set_aside(&lab, &victim);
    for command in ["verify", "checkpoint"] {
        let text = succeed(&mut lab.farline(command));
        assert!(text.contains("fewer than three") && text.contains(&victim.address.to_string()), "{text}");
    }
    assert_eq!(lab.folders(0).len(), 2);
    signal(victim.pid, Signal::CONT);
    await_calm(&lab, 3);
    let name = lab.client().checkpoint_keeping(NonZero::<usize>::MIN, |_| {}).unwrap().name;
    (0..3).for_each(|node| assert_eq!(lab.folders(node), [name.as_str()]));
}

#[test]
fn a_checkpoint_waits_for_a_member_that_is_about_to_come_back() {
    wait_until("the victim alone has stepped aside", || {
        let lab = Lab::new(4);
        let (mut client, victim) = (lab.client(), member(&lab, 3));
        set_aside(&lab, &victim);
        let without = lab.map();
        signal(victim.pid, Signal::CONT);
        let checkpoint = client.checkpoint_keeping(NonZero::<usize>::MIN, |_| {}).unwrap();
        // Its return accounts for one change of map.
        let was_alone = without.active().count() == 3 && lab.map().epoch <= without.epoch.next();
        assert!(checkpoint.copies == 3 || !was_alone, "{checkpoint:?}");
        checkpoint.copies == 3
    });
}

#[test]
fn a_restore_goes_on_without_a_member_that_trails() {
    let lab = Lab::new(5);
    lab.full_checkpoint();
    let before = lab.contents();
    lab.change_tables();
    let victim = member(&lab, 3);
    set_aside(&lab, &victim);
    let damage = json(&mut lab.farline("restore --checkpoint LAST --force"))["damage"].to_string();
    assert!(damage.contains(&victim.address.to_string()), "{damage}");
    assert!(lab.contents() == before);
}
