//! An operator goes on without a shard's last complete replica. Every record is then exactly right, or lost.

use std::collections::BTreeSet;
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;

use farline::{Client, CommitStep, Comparison, Error, Options, Update};
use farline_admin::local::{LocalCluster, Plan};
use farline_admin::{Admin, Fate};
use farline_protocol::map::{Base, Cause, Map, Member, Position};
use farline_protocol::model::ids::{MemberIndex, ShardId};
use farline_protocol::model::table::Shape;
use farline_protocol::wire::layout;
use rustix::process::Signal;

use crate::common::wire::Wire;
use crate::common::{PATIENCE, assert_serves, cluster_with, connect, fail, json};
use crate::common::{map, signal, stop, succeed, wait_until};
use crate::rig::{cause, farline, kill, pids, stop_every_replica, wait_until_whole};
use crate::tally::{LARGE, Tally, patient_client, patient_options};
use crate::throttle::{Throttle, cluster_behind};

/// Of a table of [`LARGE`] records.
const SHARD_BYTES: u64 = 2 << 20;

impl Tally {
    /// An export is refused, unless it is of the surviving records, which then come with their ids.
    fn check_export(&self, cluster: &LocalCluster, lost: &BTreeSet<u64>) {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("tally.csv");
        fail(farline(cluster).args(["export", "tally"]).arg(&file), "is lost");
        succeed(farline(cluster).args(["export", "--surviving", "tally"]).arg(&file));
        let text = std::fs::read_to_string(file).unwrap();
        let without_rest =
            |line: &str| [0, 1, 3].map(|column| line.split(',').nth(column).unwrap()).join(",");
        let kept = (0..self.table.record_count()).filter(|id| !lost.contains(id));
        let rows = kept.map(|id| format!("{id},{},{}", !id, self.totals[id as usize]));
        let expected: Vec<_> = ["id,label,total".to_owned()].into_iter().chain(rows).collect();
        assert_eq!(text.lines().map(without_rest).collect::<Vec<_>>(), expected);
    }

    fn shape(&self, cluster: &LocalCluster, member: &Member) -> Shape {
        Wire::to(&cluster.name().parse().unwrap()).shape(member.address, self.table.name())
    }

    /// The records whose shards have no complete replica but on `gone`.
    fn stranded(&self, cluster: &LocalCluster, map: &Map, gone: &[Member]) -> BTreeSet<u64> {
        let is_left = |member: MemberIndex| !gone.contains(&map.members[member.index()]);
        let shards: BTreeSet<_> =
            map.shard_ids().filter(|&shard| !map.complete_replicas(shard).any(is_left)).collect();
        let living = map.active().find(|&member| is_left(member)).unwrap();
        let shape = self.shape(cluster, &map.members[living.index()]);
        (0..shape.record_count).filter(|&id| shards.contains(&shape.place(id).shard())).collect()
    }
}

#[track_caller]
pub fn wait_until_missed(cluster: &LocalCluster, members: usize) {
    wait_until("the others miss them", || {
        farline_admin::shortfall(cluster.name()).is_ok_and(|shortfall| shortfall.missing.len() == members)
    });
}

pub fn give_up(cluster: &LocalCluster, gone: &[Member], flags: &[&str]) -> serde_json::Value {
    wait_until_missed(cluster, gone.len());
    json(order_to_give_up(cluster, gone).args(flags))
}

pub fn order_to_give_up(cluster: &LocalCluster, gone: &[Member]) -> Command {
    let mut command = farline(cluster);
    command.args(["salvage", "--give-up"]).args(gone.iter().map(|member| member.address.to_string()));
    command.current_dir(cluster.name());
    command
}

/// What `status` and `verify` say of the lost records of the tally, as text and as JSON.
#[track_caller]
fn assert_reported(cluster: &LocalCluster, count: usize) {
    let counts = if count > 0 { serde_json::json!({"tally": count}) } else { serde_json::json!({}) };
    for command in ["status", "verify"] {
        assert_eq!(json(farline(cluster).arg(command))["lost_records"], counts, "{command}");
        let text = succeed(farline(cluster).arg(command));
        let line = text.lines().find(|line| line.contains("lost")).map(str::to_owned);
        assert_eq!(line, (count > 0).then(|| format!("tally: {count} records are lost")), "{text}");
    }
}

pub fn replenish(cluster: &mut LocalCluster, members: usize) {
    (map(cluster.name()).active().count()..members).for_each(|_| _ = cluster.add_node().unwrap());
}

/// Sees to it that all of `dead` are, and returns how many records the command says are lost.
fn lose_the_last(cluster: &LocalCluster, throttle: &Throttle, dead: &[Member]) -> usize {
    kill(&dead.iter().map(|member| member.pid).collect::<Vec<_>>());
    throttle.set(false);
    give_up(cluster, dead, &[])["lost_records"]["tally"].as_u64().unwrap() as usize
}

/// A cluster that is rebuilding slowly on three machines, after two of its founders have died.
struct Rebuilding {
    cluster: LocalCluster,
    throttle: Throttle,
    client: Client,
    tally: Tally,
    /// A founder that has the last complete replica of some shards. Of three founders it is the sequencer.
    last: Member,
    /// That one, and the two that have died. Those stay members until their shards have been copied.
    dead: Vec<Member>,
    stranded: BTreeSet<u64>,
}

impl Rebuilding {
    /// Returns once another member has some of the shards of `last`, and updates have changed them since.
    fn catch(founders: usize) -> Rebuilding {
        let (plan, throttle) = (Plan { nodes: founders, ..Plan::default() }, Throttle::default());
        let mut cluster = cluster_behind(&vec![throttle.clone(); founders], plan);
        let mut client = connect(&cluster);
        client.set_timeout(PATIENCE);
        let mut tally = Tally::create(&mut client, LARGE);
        let whole = wait_until_whole(cluster.name(), founders);
        let (pids, mut dead) = (pids(&whole), whole.members);
        dead.retain(|member| pids[founders - 3..].contains(&member.pid));
        throttle.set(true);
        kill(&pids[founders - 2..]);
        (founders - 2..3).for_each(|_| _ = cluster.add_node().unwrap());
        // A throttle still accepts connections, so the two count as lost only when they have been silent for long.
        wait_until("updates go on without the two, whose shards are being copied", || {
            let map = map(cluster.name());
            let mut killed =
                map.indexes().filter(|it| pids[founders - 2..].contains(&map.members[it.index()].pid));
            map.takes_updates() && killed.all(|member| map.cause(member) == Some(Cause::Lost))
        });

        let map = map(cluster.name());
        let last = map.members.iter().find(|member| member.pid == pids[founders - 3]).unwrap().clone();
        let heir = map.active().find(|member| map.members[member.index()] != last).unwrap();
        let sent = map
            .shards_of(heir)
            .filter(|&shard| !map.complete_replicas(shard).any(|member| member == heir))
            .count() as u64;
        wait_until("more than a shard has been streamed", || {
            let nodes = client.status().unwrap().nodes;
            let node = nodes.iter().find(|node| node.address == map.members[heir.index()].address).unwrap();
            node.activity.epoch >= Some(map.epoch.0)
                && node.activity.rebuild_left_bytes < (sent - 1) * SHARD_BYTES
        });
        (0..4096).for_each(|number| tally.submit(&mut client, number));
        assert_eq!(tally.settle(&mut client, 4096), 0);
        let stranded = tally.stranded(&cluster, &map, &dead);
        Rebuilding { cluster, throttle, client, tally, last, dead, stranded }
    }

    fn lose_the_last(&mut self) -> usize {
        lose_the_last(&self.cluster, &self.throttle, &self.dead)
    }

    /// Returns the lost records. Some others of the same shards are kept, with what changed after their READ.
    #[track_caller]
    fn check_partial(&mut self, reported: usize) -> BTreeSet<u64> {
        let lost = self.tally.check(&mut self.client);
        assert!(!lost.is_empty(), "the rebuild was not caught midway");
        assert!(lost.len() == reported && lost.is_subset(&self.stranded));
        assert!(self.stranded.difference(&lost).any(|&id| id < 4096), "no partial replica was used");
        let updated: BTreeSet<_> = (0..4096).flat_map(|number| self.tally.pair(number)).collect();
        assert!(
            self.stranded.difference(&lost).any(|id| !updated.contains(id)),
            "only what spares had was kept"
        );
        assert_eq!(lost.intersection(&updated).count(), 0, "updates that spares held are lost");
        lost
    }
}

/// So many of a shard's replicas crash, an update is acknowledged, and the others crash before it has been rebuilt.
fn crash_the_replicas_around_an_update(before: usize) {
    const UPDATES: u64 = 512;
    let throttle = Throttle::default();
    let cluster = cluster_behind(&vec![throttle.clone(); 6], Plan { nodes: 6, ..Plan::default() });
    let mut client = patient_client(&cluster);
    let mut tally = Tally::create(&mut client, LARGE);
    let whole = wait_until_whole(cluster.name(), 6);
    // Shards are copied in rising order.
    let replicas = whole.shards.last().unwrap().serving().iter().map(|it| whole.members[it.index()].id);
    let replicas: Vec<_> = replicas.collect();
    let dead: Vec<_> = whole.members.iter().filter(|member| replicas.contains(&member.id)).cloned().collect();
    throttle.set(true);
    kill(&dead[..before].iter().map(|member| member.pid).collect::<Vec<_>>());
    (0..UPDATES).for_each(|number| tally.submit(&mut client, number));
    assert_eq!(tally.settle(&mut client, UPDATES as usize), 0);

    kill(&dead[before..].iter().map(|member| member.pid).collect::<Vec<_>>());
    throttle.set(false);
    give_up(&cluster, &dead, &["--confirm-ended"]);
    let lost = tally.check(&mut client);
    let updated: BTreeSet<_> = (0..UPDATES).flat_map(|number| tally.pair(number)).collect();
    assert!(!lost.is_empty(), "the rebuild was not caught midway");
    assert_eq!(lost.intersection(&updated).count(), 0, "updates that a spare held are lost");
}

#[test]
fn an_update_that_two_replicas_and_a_spare_hold_survives_the_two() {
    crash_the_replicas_around_an_update(1);
}

#[test]
fn an_update_that_one_replica_and_two_spares_hold_survives_the_one() {
    crash_the_replicas_around_an_update(2);
}

/// Five nodes are full, so the shards of the first to crash get spares, and hardly any a new replica.
#[test]
fn a_new_node_stands_in_if_no_member_has_room_for_the_rescued_records() {
    const UPDATES: u64 = 2048;
    // Each has 77 at first, of 128 shards of 128 KiB.
    const SHARDS_EACH: usize = 80;
    let plan = Plan { memory_bytes: Some(SHARDS_EACH as u64 * (128 << 10)), ..Plan::default() };
    let mut cluster = cluster_with(plan);
    let dead = wait_until_whole(cluster.name(), 5).members[..3].to_vec();
    let mut client = patient_client(&cluster);
    let mut tally = Tally::create(&mut client, LARGE / 8);
    kill(&[dead[0].pid]);
    wait_until("the others are full", || {
        let map = map(cluster.name());
        let is_full = |member| map.shards_of(member).count() == SHARDS_EACH;
        map.active().filter(|&member| is_full(member)).count() == 4 && !map.is_rebuilding()
    });
    (0..UPDATES).for_each(|number| tally.submit(&mut client, number));
    assert_eq!(tally.settle(&mut client, UPDATES as usize), 0);
    kill(&[dead[1].pid, dead[2].pid]);
    wait_until_missed(&cluster, 3);

    let before = map(cluster.name());
    fail(order_to_give_up(&cluster, &dead).arg("--confirm-ended"), "no node has room");
    assert_eq!(map(cluster.name()), before);
    cluster.add_node().unwrap();
    wait_until("the new node has applied, and the salvage goes through", || {
        order_to_give_up(&cluster, &dead).arg("--confirm-ended").output().unwrap().status.success()
    });
    let after = map(cluster.name());
    assert!(after.indexes().all(|member| after.shards_of(member).count() <= SHARDS_EACH), "{after:?}");
    let lost = tally.check(&mut client);
    assert!((0..UPDATES).flat_map(|number| tally.pair(number)).all(|id| !lost.contains(&id)));
}

/// Six nodes are full, and so is the log of one that has become a spare. Two more crashes leave it one of three.
#[test]
fn a_salvage_does_not_say_that_updates_go_on_while_some_shards_have_no_room_for_them() {
    // Each has 64, of 128 shards of 256 KiB.
    let (memory_bytes, log_bytes) = (Some(64 * (256 << 10)), Some(1 << 20));
    let plan = Plan { nodes: 6, memory_bytes, log_bytes, ..Plan::default() };
    let cluster = cluster_with(plan);
    let mut client = patient_client(&cluster);
    let tally = Tally::create(&mut client, LARGE / 4);
    let first = wait_until_whole(cluster.name(), 6);
    let shard = first.placement(ShardId(0));
    let dead = Vec::from_iter(shard.holders.iter().map(|member| first.members[member.index()].clone()));
    let (stranded, shape) =
        (tally.stranded(&cluster, &first, &dead), tally.shape(&cluster, &first.members[0]));
    kill(&[dead[0].pid]);
    let mut second = first;
    wait_until("it is lost", || {
        second = map(cluster.name());
        cause(&second, dead[0].pid) == Some(Cause::Lost) && second.active().count() == 5
    });

    // Nothing is changed that the salvage would need room to rescue.
    let fills_a_survivor = |id: &u64| {
        let spares = second.placement(shape.place(*id).shard()).spares();
        spares.iter().any(|spare| !dead.contains(&second.members[spare.index()])) && !stranded.contains(id)
    };
    for id in (0..shape.record_count).filter(fills_a_survivor) {
        let mut update = Update::new();
        update.add(id, tally.total, 1);
        client.submit_update(id, update).unwrap();
    }
    wait_until("some shards are closed", || {
        client.poll(Duration::from_millis(50));
        while client.next_completion().is_some() {}
        map(cluster.name()).has_closed_shards()
    });
    kill(&[dead[1].pid, dead[2].pid]);

    let report = give_up(&cluster, &dead, &["--confirm-ended"]);
    assert!(map(cluster.name()).has_closed_shards());
    assert_eq!(report["takes_updates"], false);
}

#[test]
fn a_salvage_does_not_say_that_updates_go_on_while_a_replica_is_catching_up() {
    let throttle = Throttle::default();
    let mut cluster = cluster_behind(&vec![throttle.clone(); 5], Plan { nodes: 5, ..Plan::default() });
    let mut client = patient_client(&cluster);
    let table = Tally::create(&mut client, 4096).table;
    let whole = wait_until_whole(cluster.name(), 5);
    let other = whole.indexes().find(|it| !whole.witnesses().contains(it)).unwrap();
    let gone = whole.indexes().filter(|it| ![whole.sequencer(), other].contains(it));
    let gone = Vec::from_iter(gone.map(|it| whole.members[it.index()].clone()));
    let trailing = &whole.members[other.index()];
    stop(trailing.pid);
    wait_until("it trails", || cause(&map(cluster.name()), trailing.pid).is_some());
    client.load(&table, 0, &vec![b'w'; 96 * 4096]).unwrap();
    kill(&Vec::from_iter(gone.iter().map(|member| member.pid)));
    // No response gets through that has any of the log.
    let censor = throttle.censor("wwwwwwww");
    signal(trailing.pid, Signal::CONT);
    // They are to be the new witnesses. One that is catching up would hold every answer up.
    (0..2).for_each(|_| _ = cluster.add_node_at(throttle.site()).unwrap());

    wait_until_missed(&cluster, gone.len());
    let (name, mut order) = (cluster.name(), order_to_give_up(&cluster, &gone));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            wait_until("the salvage has opened its map", || !map(name).losses.is_empty());
            std::thread::sleep(Duration::from_secs(2));
            censor.spares_new_links.store(true, std::sync::atomic::Ordering::SeqCst);
        });
        let report = json(order.arg("--confirm-ended"));
        let salvaged = map(cluster.name());
        let member = salvaged.index_of(trailing.id).unwrap();
        let copies = Wire::to(&cluster.name().parse().unwrap()).inventory(trailing.address, &salvaged).copies;
        let is_awaited = copies.iter().any(|copy| salvaged.placement(copy.shard).serving() == [member]);
        assert!(censor.has_struck.load(std::sync::atomic::Ordering::SeqCst));
        assert!(!is_awaited || report["takes_updates"] == false);
    });
}

#[test]
fn a_partial_replica_keeps_what_it_has_and_the_rest_stays_lost_through_rebuilds_and_failovers() {
    let mut scene = Rebuilding::catch(4);
    let reported = scene.lose_the_last();
    let lost = scene.check_partial(reported);

    let Rebuilding { cluster, client, tally, .. } = &mut scene;
    replenish(cluster, 4);
    wait_until_whole(cluster.name(), 4);
    (0..4096).for_each(|number| tally.submit(client, number));
    let doomed = (0..4096).filter(|&number| tally.pair(number).iter().any(|id| lost.contains(id))).count();
    assert_eq!(tally.settle(client, 4096), doomed);
    assert_eq!(client.verify(|_| {}).unwrap().differences, []);

    // These are the two that were left, so only copies of copies remain.
    kill(&map(cluster.name()).members[..2].iter().map(|member| member.pid).collect::<Vec<_>>());
    assert_eq!(tally.check(client), lost);
}

#[test]
fn the_sequencer_may_be_the_last_complete_replica_of_every_shard() {
    let mut scene = Rebuilding::catch(3);
    let reported = scene.lose_the_last();
    scene.check_partial(reported);
}

#[test]
fn a_partial_replica_that_may_have_missed_the_last_cut_serves_nothing_stale() {
    let mut scene = Rebuilding::catch(4);
    // The batch is in its inboxes and goes in a cut, which the last complete replica never applies.
    let (victim, (spring, sprung)) = (scene.last.pid, mpsc::channel());
    let mut spring = Some(spring);
    let trap = move |step| {
        if let Some(spring) = spring.take_if(|_| step == CommitStep::Ready) {
            stop(victim);
            spring.send(()).unwrap();
        }
    };
    let options = Options { on_commit_step: Some(Box::new(trap)), ..patient_options() };
    let mut writer = Client::connect_with(scene.cluster.name(), options).unwrap();
    (0..4096).for_each(|number| scene.tally.submit(&mut writer, number));
    wait_until("the batch is ready", || {
        writer.poll(Duration::from_millis(200));
        sprung.try_recv().is_ok()
    });
    scene.lose_the_last();
    let Rebuilding { cluster, client, tally, stranded, .. } = &mut scene;
    replenish(cluster, 3);
    assert!(tally.settle(&mut writer, 4096) < 4096);
    let lost = tally.check(client);
    assert!(!lost.is_empty() && lost.is_subset(stranded));
}

/// The records of which some member other than the `dead` has made a copy by now.
fn copied(cluster: &LocalCluster, dead: &[Member]) -> BTreeSet<u64> {
    let (map, mut wire) = (map(cluster.name()), Wire::to(&cluster.name().parse().unwrap()));
    let living: Vec<_> = map.members.iter().filter(|member| !dead.contains(member)).collect();
    let shape = wire.shape(living[0].address, "tally");
    let copies: Vec<_> =
        living.iter().flat_map(|member| wire.inventory(member.address, &map).copies).collect();
    let is_copied = |&id: &u64| {
        let place = shape.place(id);
        let slot = Position { shard: place.shard(), table: shape.table, offset: place.offset() };
        copies.iter().filter(|copy| copy.shard == slot.shard).any(|copy| match copy.base {
            Base::Complete => true,
            Base::Partial { reached, .. } => slot < reached,
        })
    };
    (0..shape.record_count).filter(is_copied).collect()
}

fn crash_for_the_third_time_under_load(founders: usize) {
    let mut scene = Rebuilding::catch(founders);
    let Rebuilding { cluster, throttle, client, tally, dead, .. } = &mut scene;
    let (mut saved, mut reported) = (BTreeSet::new(), 0);
    tally.under_load(&mut patient_client(cluster), || {
        saved = copied(cluster, dead);
        reported = lose_the_last(cluster, throttle, dead);
        replenish(cluster, 3);
        wait_until_whole(cluster.name(), 3);
    });
    assert_eq!(client.verify(|_| {}).unwrap().differences, []);
    let lost = scene.check_partial(reported);
    println!("of {} records at risk, {} were kept", scene.stranded.len(), scene.stranded.len() - lost.len());
    assert!(!saved.is_disjoint(&scene.stranded), "nothing had been copied");
    assert_eq!(lost.intersection(&saved).count(), 0, "records that had been copied are lost");
}

#[test]
fn after_a_third_crash_under_load_every_record_that_had_been_copied_is_kept() {
    crash_for_the_third_time_under_load(4);
}

#[test]
fn after_the_sequencer_crashes_third_under_load_every_record_that_had_been_copied_is_kept() {
    crash_for_the_third_time_under_load(3);
}

#[test]
fn a_salvage_just_after_the_crashes_waits_for_the_members_to_notice_them() {
    let cluster = cluster_with(Plan::default());
    Tally::create(&mut patient_client(&cluster), 1000);
    let before = stop_every_replica(cluster.name(), 5, ShardId(0));
    kill(&crate::rig::serving_pids(&before, ShardId(0)));
    assert_eq!(farline_admin::shortfall(cluster.name()).unwrap().missing.len(), 3);
}

#[test]
fn only_an_operator_gives_shards_up_and_nothing_then_takes_their_records_for_zeros() {
    let mut cluster = cluster_with(Plan::default());
    let (mut client, mut reader) = (patient_client(&cluster), connect(&cluster));
    let mut tally = Tally::create(&mut client, 1000);
    reader.open_table("tally").unwrap();
    client.checkpoint(|_| {}).unwrap();
    let saved_totals = tally.totals.clone();
    let any = map(cluster.name()).members[0].address.to_string();
    fail(farline(&cluster).arg("salvage"), "nothing to salvage");
    fail(farline(&cluster).args(["salvage", "--give-up", &any]), "nothing to salvage");

    (0..100).for_each(|number| tally.submit(&mut client, number));
    assert_eq!(tally.settle(&mut client, 100), 0);
    let before = stop_every_replica(cluster.name(), 5, ShardId(0));
    let gone: Vec<_> = before
        .placement(ShardId(0))
        .serving()
        .iter()
        .map(|member| before.members[member.index()].clone())
        .collect();
    let stranded = tally.stranded(&cluster, &before, &gone);
    let (kept, lost) = ((0..).find(|id| !stranded.contains(id)).unwrap(), *stranded.first().unwrap());
    let first = gone[0].address.to_string();
    (100..1100).for_each(|number| tally.submit(&mut client, number));
    wait_until("the others miss them", || farline_admin::shortfall(cluster.name()).is_ok());
    let preview = succeed(farline(&cluster).arg("salvage"));
    assert!(preview.contains("shard 0: all its records") && preview.contains("if only cut off"), "{preview}");
    fail(farline(&cluster).args(["salvage", "--give-up", &first]), "the missing members are");
    fail(&mut order_to_give_up(&cluster, &gone), "make sure that they have ended");
    let addresses: Vec<_> = gone.iter().map(|member| member.address).collect();
    assert!(matches!(
        farline_admin::salvage(cluster.name(), &addresses, Fate::Unknown),
        Err(Error::Invalid(_))
    ));
    assert_eq!(map(cluster.name()), before);

    // The operator is wrong. Both clients still have the old map, and those nodes come back with their bytes.
    let report = give_up(&cluster, &gone, &["--confirm-ended"]);
    assert_eq!(
        report,
        serde_json::json!({"lost_records": {"tally": stranded.len()}, "takes_updates": false})
    );
    gone.iter().for_each(|member| signal(member.pid, Signal::CONT));
    wait_until_whole(cluster.name(), 5);
    assert!(matches!(reader.read(&tally.table, &[kept, lost]), Err(Error::Lost { id, .. }) if id == lost));
    assert!(tally.settle(&mut client, 1000) > 0);

    let (mut tests, mut overwrites) = (Update::new(), Update::new());
    tests.add(kept, tally.total, 1).require(lost, tally.label, Comparison::Equal, 0);
    overwrites.add(kept, tally.total, 1).set(lost, tally.label, 1);
    for error in [
        client.split(&overwrites).unwrap_err(),
        client.update(tests).unwrap_err(),
        client.update(overwrites).unwrap_err(),
        client.load(&tally.table, 0, &[0; 96 * 1000]).unwrap_err(),
        client.export(&tally.table, |_, _| panic!("a part was exported")).unwrap_err(),
        client.transact(|transaction| transaction.get(lost, tally.label)).unwrap_err(),
    ] {
        assert!(
            error.to_string().starts_with(&format!("record {lost} of table \"tally\" is lost")),
            "{error}"
        );
    }
    assert_eq!(tally.check(&mut client), stranded);
    assert_eq!(json(farline(&cluster).args(["table", "lost", "tally"])), serde_json::json!(stranded));
    tally.check_export(&cluster, &stranded);
    let kept_label = client.read(&tally.table, &[kept]).unwrap().get(0, tally.label);
    let whole = farline_admin::checkpoints(cluster.name(), &[]).unwrap().checkpoints.remove(0).name;
    succeed(farline(&cluster).args(["table", "create", "healthy", "--records", "9", "label:u64"]));
    succeed(farline(&cluster).args(["update", "healthy", "7.label=42"]));
    (0..2).for_each(|_| _ = succeed(farline(&cluster).args(["checkpoint", "--keep", "1"])));
    assert_serves(cluster.name());

    // Partial replicas may have taken different images, so the slot of a lost record holds anything.
    let (after, mut wire) = (map(cluster.name()), Wire::to(&cluster.name().parse().unwrap()));
    let shape = wire.shape(after.members[0].address, "tally");
    let (place, region) = (shape.place(lost), layout::table_region(shape.table));
    wire.request(
        after.members[after.primary(place.shard()).index()].address,
        after.member_key(),
        |request| {
            request.write(region, place.offset(), &[1; 16]).flush(region);
        },
    );
    assert_eq!(client.verify(|_| {}).unwrap().differences, []);
    assert_reported(&cluster, stranded.len());

    // What is left is saved, and comes back only by choice, and under a name that does not pass for the whole table's.
    crate::common::fail_midway(farline(&cluster).arg("stop"), "table \"tally\" has lost records");
    fail(farline(&cluster).args(["restore", "--force"]), "say which checkpoint");
    let damaged = farline_admin::checkpoints(cluster.name(), &[]).unwrap().checkpoints.remove(0).name;
    let restored = json(farline(&cluster).args(["restore", "--force", "--checkpoint", &damaged]));
    assert_eq!(restored["tables"], serde_json::json!(["damaged-in-salvage-tally", "healthy"]));
    assert!(succeed(farline(&cluster).args(["get", "healthy", "7"])).contains("label=42"));
    let copy = client.open_table("damaged-in-salvage-tally").unwrap();
    assert_eq!(client.read(&copy, &[kept]).unwrap().get(0, copy.field::<u64>("label").unwrap()), kept_label);
    succeed(farline(&cluster).args(["checkpoint", "--keep", "1"]));

    // Those checkpoints have left the one before alone, and a restore drops the table.
    succeed(farline(&cluster).args(["restore", "--force", "--checkpoint", &whole]));
    let table = client.open_table("tally").unwrap();
    let (label, total) = (table.field("label").unwrap(), table.field("total").unwrap());
    assert_eq!(Tally { table, label, total, totals: saved_totals }.check(&mut client), BTreeSet::new());
    client.checkpoint(|_| {}).unwrap();
    assert_reported(&cluster, 0);
    cluster.add_node().unwrap();
    wait_until("the map forgets the loss", || map(cluster.name()).losses.is_empty());
}

#[test]
fn a_salvage_from_a_node_that_trails_writes_what_that_has_and_names_a_way_on_that_works() {
    let mut cluster = cluster_with(Plan::default());
    let mut client = patient_client(&cluster);
    let mut tally = Tally::create(&mut client, 1000);
    let whole = wait_until_whole(cluster.name(), 5);
    let (shards, mut gone) = (BTreeSet::from_iter(whole.shards_of(MemberIndex(4))), whole.members);
    let survivor = gone.pop().unwrap().pid;
    stop(survivor);
    (0..100).for_each(|number| tally.submit(&mut client, number));
    assert_eq!(tally.settle(&mut client, 100), 0);
    kill(&gone.iter().map(|member| member.pid).collect::<Vec<_>>());
    signal(survivor, Signal::CONT);

    wait_until_missed(&cluster, 4);
    let preview = succeed(farline(&cluster).arg("salvage"));
    assert!(preview.contains("no salvage is possible"), "{preview}");
    let (before, folder) = (map(cluster.name()), tempfile::tempdir().unwrap());
    let way_on = "farline restore --force --empty";
    fail(order_to_give_up(&cluster, &gone).arg("--keep-in").arg(folder.path()), way_on);
    assert_eq!(map(cluster.name()), before);

    let kept = std::fs::read_dir(folder.path()).unwrap().next().unwrap().unwrap().path();
    let file = kept.join("tally.perhaps-old.csv");
    let rows = std::fs::read_to_string(&file).unwrap();
    let rows = Vec::from_iter(rows.lines().skip(1).map(|row| row.split(',').map(str::parse::<u64>)));
    let ids = BTreeSet::from_iter(rows.into_iter().map(|mut row| {
        let id = row.next().unwrap().unwrap();
        assert_eq!(row.next(), Some(Ok(!id)));
        id
    }));
    let held = (0..1000).filter(|&id| shards.contains(&tally.table.shape().place(id).shard()));
    assert_eq!(ids, BTreeSet::from_iter(held));

    (0..4).for_each(|_| _ = cluster.add_node().unwrap());
    succeed(farline(&cluster).args(way_on.split(' ').skip(1)).arg("--confirm-ended"));
    connect(&cluster).create_table("tally", tally.table.schema(), 1000).unwrap();
    succeed(farline(&cluster).args(["load", "--by-id", "tally"]).arg(file));
    assert_serves(cluster.name());
}

#[test]
fn the_checkpoint_from_before_a_second_loss_stays_and_later_ones_do_not_pile_up() {
    let mut cluster = cluster_with(Plan::default());
    Tally::create(&mut patient_client(&cluster), 1000);
    let (mut lost, mut taken) = (0, Vec::new());
    for checkpoints in [1, 2] {
        let before = wait_until_whole(cluster.name(), 5);
        let shard = before.shard_ids().find(|&it| before.losses.iter().all(|loss| loss.from.shard != it));
        let holders = before.complete_replicas(shard.unwrap());
        let gone = Vec::from_iter(holders.map(|it| before.members[it.index()].clone()));
        kill(&Vec::from_iter(gone.iter().map(|member| member.pid)));
        let count = give_up(&cluster, &gone, &["--confirm-ended"])["lost_records"]["tally"].as_u64().unwrap();
        assert!(count > std::mem::replace(&mut lost, count));
        replenish(&mut cluster, 5);
        for _ in 0..checkpoints {
            wait_until("every member has saved its part", || {
                wait_until_whole(cluster.name(), 5);
                let report = json(farline(&cluster).args(["checkpoint", "--keep", "1"]));
                let is_full = report["short_shards"] == 0 && report["absent"] == serde_json::json!([]);
                taken.extend(is_full.then(|| report["name"].as_str().unwrap().to_owned()));
                is_full
            });
        }
    }
    let kept = farline_admin::checkpoints(cluster.name(), &[]).unwrap().checkpoints;
    let are_kept = taken.iter().map(|name| kept.iter().any(|it| it.name == *name));
    assert_eq!(Vec::from_iter(are_kept), [true, false, true]);
}
