//! What a client is told once it has outlived a stop, a power cut or a restore.

mod common;
#[path = "common/machines.rs"]
mod machines;

use std::fmt::Debug;
use std::process::Command;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use common::{PATIENCE, Sandbox, json, signal, succeed, wait_until};
use farline::{Client, CommitStep, Comparison, Error, Field, Options, Outcome, Schema, Table, Type, Update};
use farline_admin::local::LocalCluster;
use farline_group::{Group, Plan};
use machines::Machines;
use rustix::process::Signal;

struct Lab {
    machines: Machines,
    cluster: LocalCluster,
    sandbox: Sandbox,
}

impl Lab {
    fn start(keeps_logs: bool) -> Lab {
        let (cluster, machines) = Machines::found(keeps_logs);
        let lab = Lab { machines, cluster, sandbox: Sandbox::new() };
        lab.run("table create t --records 2 done:u64 count:u64:counter");
        lab
    }

    fn farline(&self, arguments: &str) -> Command {
        self.sandbox.farline(&format!("{arguments} --cluster {}", self.cluster.name()))
    }

    fn run(&self, arguments: &str) {
        succeed(&mut self.farline(arguments));
    }

    fn client(&self) -> (Client, Table) {
        let mut client = common::connect(&self.cluster);
        client.set_timeout(PATIENCE);
        let table = client.open_table("t").unwrap();
        (client, table)
    }

    /// Returns the command that goes back to it.
    fn checkpoint(&self) -> String {
        let report = json(&mut self.farline("checkpoint"));
        format!("restore --force --checkpoint {}", report["name"].as_str().unwrap())
    }

    fn cut_power_and_start(&mut self) {
        self.machines.cut_power();
        self.machines.start();
    }

    fn stop_and_start(&mut self) {
        self.run("stop");
        self.machines.start();
        self.run("restore");
    }
}

fn job(table: &Table, id: u64) -> Update {
    let done: Field<u64> = table.field("done").unwrap();
    Update::new().require(id, done, Comparison::Equal, 0).set(id, done, 1).clone()
}

#[track_caller]
fn has_lost<T: Debug>(result: farline::Result<T>) -> bool {
    let Err(Error::WentBack { lost }) = result else { panic!("{result:?}") };
    lost
}

#[test]
fn an_update_that_was_in_flight_stays_unknown() {
    let mut lab = Lab::start(true);
    let (mut client, table) = lab.client();
    let deposit = Update::new().add(0, table.field::<u64>("count").unwrap(), 100).clone();
    assert_eq!(client.update(deposit.clone()).unwrap(), Outcome::Committed);
    client.sync().unwrap();
    let mut in_flight = None;
    wait_until("an update ends as unknown", || {
        client.set_timeout(PATIENCE);
        assert_eq!(client.update(deposit.clone()).unwrap(), Outcome::Committed);
        let pids = lab.machines.pids();
        pids.iter().for_each(|&pid| common::stop(pid));
        client.set_timeout(Duration::from_millis(100));
        match client.update(deposit.clone()) {
            Err(Error::Unknown { update, .. }) => in_flight = update,
            _ => pids.iter().for_each(|&pid| signal(pid, Signal::CONT)),
        }
        in_flight.is_some()
    });
    lab.cut_power_and_start();
    client.set_timeout(PATIENCE);
    let answer = client.outcome(in_flight.unwrap());
    assert!(matches!(answer, Err(Error::Unknown { update: None, .. })), "{answer:?}");
    // A loop that asks again after `Unknown` must end, and not with an error after which it would send the update again.
    for _ in 0..2 {
        let again = client.outcome(in_flight.unwrap());
        assert!(matches!(&again, Err(Error::Invalid(it)) if it.contains("may or may not have")), "{again:?}");
    }
    has_lost(client.read(&table, &[0]));
}

#[test]
fn the_forced_restore_of_one_table_counts_as_a_loss_for_those_who_were_there_before_it() {
    for (keeps_logs, is_cut) in [(true, true), (true, false), (false, false)] {
        let mut lab = Lab::start(keeps_logs);
        let [(mut idle, table), (mut busy, _)] = [(); 2].map(|()| lab.client());
        let going_back = format!("{} --table t", lab.checkpoint());
        assert_eq!(idle.update(job(&table, 0)).unwrap(), Outcome::Committed);
        busy.read(&table, &[0]).unwrap();
        lab.run(&going_back);
        let (mut between, restored) = lab.client();
        assert_eq!(between.update(job(&restored, 0)).unwrap(), Outcome::Committed);
        lab.run(&going_back);
        let (mut later, restored) = lab.client();
        assert_eq!(later.update(job(&restored, 1)).unwrap(), Outcome::Committed);
        busy.open_table("t").and_then(|it| busy.read(&it, &[1])).unwrap();
        if is_cut {
            later.sync().unwrap();
            lab.cut_power_and_start();
        } else {
            lab.stop_and_start();
        }
        let told = [idle, busy, between, later].map(|mut it| has_lost(it.tables()));
        assert_eq!(told, [true, true, true, false], "logs: {keeps_logs}, power cut: {is_cut}");
    }
}

#[test]
fn so_does_one_after_the_restart_unless_it_only_makes_a_copy() {
    for keeps_logs in [true, false] {
        let mut lab = Lab::start(keeps_logs);
        let [(mut first, table), (mut second, _), (mut third, _)] = [(); 3].map(|()| lab.client());
        let going_back = format!("{} --table t", lab.checkpoint());
        assert_eq!(first.update(job(&table, 0)).unwrap(), Outcome::Committed);
        second.read(&table, &[0]).and(third.read(&table, &[0])).unwrap();
        lab.stop_and_start();
        lab.run(&format!("{going_back} --as copy"));
        assert!(!has_lost(first.tables()));
        lab.run(&going_back);
        assert!(has_lost(second.tables()));
        lab.run("table drop t");
        lab.run(&going_back.replace("--force ", ""));
        lab.run("table rename t u");
        assert!(has_lost(third.tables()));
    }
}

#[test]
fn a_first_change_of_the_tables_is_known_not_to_have_happened() {
    let mut lab = Lab::start(true);
    let [mut creator, mut dropper, mut renamer, mut grower] = [(); 4].map(|()| lab.client());
    lab.stop_and_start();
    assert!(!has_lost(creator.0.create_table("u", creator.1.schema(), 1)));
    assert!(!has_lost(dropper.0.drop_table(&dropper.1)));
    assert!(!has_lost(renamer.0.rename_table(&renamer.1, "u")));
    assert!(!has_lost(grower.0.grow_table(&grower.1, 9)));
}

#[test]
fn what_a_refusal_has_shown_counts_as_seen() {
    let mut lab = Lab::start(false);
    let [(mut first, table), (mut refused, _), (mut namesake, _), (mut idle, _)] =
        [(); 4].map(|()| lab.client());
    let schema = Schema::new().plain("a", Type::U8);
    assert_eq!(refused.update(job(&table, 1)).unwrap(), Outcome::Committed);
    let going_back = lab.checkpoint();
    assert_eq!(first.update(job(&table, 0)).unwrap(), Outcome::Committed);
    assert_ne!(refused.update(job(&table, 0)).unwrap(), Outcome::Committed);
    first.create_table("u", &schema, 1).unwrap();
    assert!(matches!(namesake.create_table("u", &schema, 1), Err(Error::TableExists(_))));
    lab.stop_and_start();
    lab.run(&going_back);
    assert_eq!([refused, namesake].map(|mut it| has_lost(it.read(&table, &[0]))), [true; 2]);
    assert!(!has_lost(idle.read(&table, &[0])));
}

#[test]
fn a_forced_restore_counts_for_those_who_were_there_before_it_through_any_later_stops() {
    for keeps_logs in [true, false] {
        let mut lab = Lab::start(keeps_logs);
        let going_back = lab.checkpoint();
        let [(mut idle, table), (mut busy, _)] = [(); 2].map(|()| lab.client());
        assert_eq!(idle.update(job(&table, 0)).unwrap(), Outcome::Committed);
        busy.read(&table, &[0]).unwrap();
        lab.run(&going_back);
        let (mut later, restored) = lab.client();
        assert_eq!(later.update(job(&restored, 1)).unwrap(), Outcome::Committed);
        busy.read(&restored, &[1]).unwrap();
        lab.stop_and_start();
        assert_eq!([&mut idle, &mut busy, &mut later].map(|it| has_lost(it.tables())), [true, true, false]);
    }
}

#[test]
fn a_member_that_only_computes_learns_of_a_power_cut() {
    let mut lab = Lab::start(true);
    let (mut client, _) = lab.client();
    Group::create(&mut client, "job", "", &Plan::new(4)).unwrap();
    let mut group = Group::open(&mut client, "job", "", Some(0)).unwrap();
    group.join(&mut client).unwrap().unwrap();
    client.sync().unwrap();
    lab.cut_power_and_start();
    wait_until("the check fails", || matches!(group.check(), Err(Error::WentBack { .. })));
    has_lost(group.join(&mut client));
}

#[test]
fn a_commit_that_has_happened_does_not_end_as_though_nothing_had_changed() {
    let mut lab = Lab::start(true);
    let (mut observer, _) = lab.client();
    Group::create(&mut observer, "job", "", &Plan { min_members: 2, ..Plan::new(4) }).unwrap();
    let (name, (release, released)) = (lab.cluster.name().to_owned(), mpsc::channel::<()>());
    // The second member votes for the commit, and stands still before it meets the first again.
    let posts_left = Arc::new(AtomicI64::new(i64::MAX));
    let left = Arc::clone(&posts_left);
    let stand_still = move |step| {
        if step == CommitStep::Post && left.fetch_sub(1, SeqCst) <= 0 {
            let _ = released.recv();
        }
    };
    let slow = Options { on_commit_step: Some(Box::new(stand_still)), ..Options::default() };
    let [first, second] = [(0, Options::default()), (1, slow)].map(|(number, options)| {
        let (mut client, posts_left) =
            (Client::connect_with(&name, options).unwrap(), Arc::clone(&posts_left));
        client.set_timeout(PATIENCE);
        thread::spawn(move || {
            let mut group = Group::open(&mut client, "job", "", Some(number))?;
            let view = group.join(&mut client)?.unwrap();
            client.call_as(Some(view.caller));
            if number == 1 {
                posts_left.store(1, SeqCst);
            }
            group.commit(&mut client, 1, b"state")
        })
    });
    let group = Group::open(&mut observer, "job", "", None).unwrap();
    wait_until("the stage is committed", || group.committed(&mut observer).unwrap().0 == 1);
    observer.sync().unwrap();
    lab.cut_power_and_start();
    let error = first.join().unwrap().unwrap_err();
    assert!(error.may_have_happened(), "{error:?}");
    drop(release);
    second.join().unwrap().unwrap_err();
}

#[test]
fn a_member_that_joins_only_after_a_power_cut_learns_of_it() {
    let mut lab = Lab::start(true);
    let (mut client, _) = lab.client();
    let mut group = Group::new(&mut client, "job", "", &Plan::new(4)).unwrap();
    client.sync().unwrap();
    lab.cut_power_and_start();
    assert!(!has_lost(group.join(&mut client)));
}

#[test]
fn a_checkpoint_from_before_the_clients_own_cluster_has_none_of_its_changes() {
    let mut lab = Lab::start(true);
    let going_back = lab.checkpoint();
    // Logs that end before a checkpoint do not come back by themselves.
    lab.run("sync");
    lab.cut_power_and_start();
    let [(mut writer, table), (mut dropper, _)] = [(); 2].map(|()| lab.client());
    assert_eq!(writer.update(job(&table, 0)).unwrap(), Outcome::Committed);
    dropper.drop_table(&table).and_then(|()| dropper.sync()).unwrap();
    lab.cut_power_and_start();
    lab.run(&going_back);
    assert_eq!([writer, dropper].map(|mut it| has_lost(it.tables())), [true; 2]);
}
