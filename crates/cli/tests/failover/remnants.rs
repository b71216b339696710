//! A salvage destroys nothing that a survivor still has: it writes it to a file, which can be loaded again.

use std::collections::BTreeSet;
use std::fs;

use farline::{Schema, Type};
use farline_admin::local::{LocalCluster, Plan};
use farline_protocol::map::Member;
use rustix::process::Signal;

use crate::common::{cluster_with, export, fail, map, signal, stop, succeed, wait_until};
use crate::rig::{farline, kill, wait_until_whole};
use crate::salvage::{give_up, order_to_give_up, wait_until_missed};
use crate::tally::{LARGE, Tally, patient_client};
use crate::throttle::{Throttle, cluster_behind};

/// Gives up `gone`, and returns the file that is left of the tally with the ids in it.
fn salvage(cluster: &LocalCluster, gone: &[Member]) -> (String, BTreeSet<u64>) {
    let kept = &give_up(cluster, gone, &["--confirm-ended"])["perhaps_old"][0];
    tally_in(kept["file"].as_str().unwrap().to_owned(), kept["records"].as_u64().unwrap() as usize)
}

/// Has a salvage be refused, since only a node that trails is left. Returns the file of the `table`, and how many records it is said to have.
fn write_what_is_left(cluster: &LocalCluster, gone: &[Member], table: &str) -> (String, usize) {
    let output = order_to_give_up(cluster, gone).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(1) && map(cluster.name()).losses.is_empty(), "{said}");
    let line = said.lines().find_map(|it| it.strip_prefix(table)?.strip_prefix(": ")).expect(&said);
    let (count, file) = line.split_once(" records are kept, perhaps old, in ").unwrap();
    (file.into(), count.parse().unwrap())
}

/// Takes the way on that such a refusal names.
fn begin_anew(cluster: &mut LocalCluster) {
    (0..3).for_each(|_| _ = cluster.add_node().unwrap());
    succeed(farline(cluster).args(["restore", "--force", "--empty", "--confirm-ended"]));
}

fn tally_in(file: String, count: usize) -> (String, BTreeSet<u64>) {
    assert!(file.ends_with("/tally.perhaps-old.csv"), "{file}");
    let text = fs::read_to_string(&file).unwrap();
    assert_eq!(text.lines().next(), Some("id,label,rest,total"));
    let ids =
        BTreeSet::from_iter(text.lines().skip(1).map(|row| row.split(',').next().unwrap().parse().unwrap()));
    assert!(count == ids.len() && ids.len() == text.lines().count() - 1);
    (file, ids)
}

/// Makes a new table of that file and of the records that survive, and returns its bytes.
fn mend(cluster: &LocalCluster, tally: &Tally, file: &str) -> Vec<u8> {
    let mut client = patient_client(cluster);
    let mended = client.create_table("mended", tally.table.schema(), tally.table.record_count()).unwrap();
    let surviving = format!("{}/surviving.npy", cluster.name());
    succeed(farline(cluster).args(["export", "--surviving", "tally", &surviving]));
    fail(farline(cluster).args(["load", "--by-id", "tally", file]), "load into a new table");
    [file, &surviving]
        .into_iter()
        .for_each(|it| _ = succeed(farline(cluster).args(["load", "--by-id", "mended", it])));
    export(&mut client, &mended)
}

#[test]
fn all_that_a_trailing_replica_has_is_written_first_or_else_nothing_is_given_up() {
    let mut cluster = cluster_with(Plan { nodes: 4, ..Plan::default() });
    let mut client = patient_client(&cluster);
    // Each shard takes several responses, and some of its records were never written.
    let mut tally = Tally::create(&mut client, 600_001);
    client.create_table("un/written", tally.table.schema(), 64).unwrap();
    let (before, whole) = (export(&mut client, &tally.table), wait_until_whole(cluster.name(), 4));
    let (survivor, mut gone) = (whole.indexes().last().unwrap(), whole.members.clone());
    let pid = gone.pop().unwrap().pid;
    stop(pid);
    wait_until("it trails", || !map(cluster.name()).is_active(survivor));
    (0..100).for_each(|number| tally.submit(&mut client, number));
    assert_eq!(tally.settle(&mut client, 100), 0);
    kill(&gone.iter().map(|member| member.pid).collect::<Vec<_>>());
    signal(pid, Signal::CONT);
    wait_until_missed(&cluster, 3);

    let nowhere = ["--confirm-ended", "--keep-in", "/dev/null"];
    fail(order_to_give_up(&cluster, &gone).args(nowhere), "nothing was given up");
    assert!(map(cluster.name()).losses.is_empty());

    let (file, count) = write_what_is_left(&cluster, &gone, "tally");
    let (file, ids) = tally_in(file, count);
    let (shape, shards) = (tally.table.shape(), BTreeSet::from_iter(whole.shards_of(survivor)));
    assert!(ids.iter().copied().eq((0..600_001).filter(|&id| shards.contains(&shape.place(id).shard()))));
    let folder = fs::read_dir(std::path::Path::new(&file).parent().unwrap()).unwrap();
    let unwritten = folder
        .map(|it| it.unwrap().path())
        .find(|it| *it != *file && it.extension().unwrap() == "csv")
        .unwrap();
    assert_eq!(fs::read_to_string(unwritten).unwrap().lines().count(), 1 + shards.len());

    begin_anew(&mut cluster);
    let mut client = patient_client(&cluster);
    let mended = client.create_table("mended", tally.table.schema(), tally.table.record_count()).unwrap();
    succeed(farline(&cluster).args(["load", "--by-id", "mended", &file]));
    let mended = export(&mut client, &mended);
    let record = |id: u64| 96 * id as usize..96 * (id as usize + 1);
    assert!(ids.iter().all(|&id| mended[record(id)] == before[record(id)]));
}

/// An update is held by two replicas and a spare. The spare is replaced, and its successor crashes with the replicas.
#[test]
fn an_update_that_only_a_former_spare_has_is_in_the_file() {
    const UPDATES: u64 = 512;
    let throttle = Throttle::default();
    let cluster =
        cluster_behind(&vec![throttle.clone(); 8], Plan { nodes: 8, waits_for_all: true, ..Plan::default() });
    let mut client = patient_client(&cluster);
    let mut tally = Tally::create(&mut client, LARGE);
    let whole = wait_until_whole(cluster.name(), 8);
    // Shards are copied in rising order.
    let shard = whole.shard_ids().last().unwrap();
    let holders = || {
        let map = map(cluster.name());
        Vec::from_iter(map.placement(shard).holders.iter().map(|it| map.members[it.index()].clone()))
    };
    let mut gone = holders();
    throttle.set(true);
    kill(&[gone[0].pid]);
    (0..UPDATES).for_each(|number| tally.submit(&mut client, number));
    assert_eq!(tally.settle(&mut client, UPDATES as usize), 0);
    let former = holders().into_iter().find(|it| !gone.contains(it)).unwrap();
    stop(former.pid);
    wait_until("it has been replaced", || !holders().contains(&former));
    let updated = (0..UPDATES).flat_map(|number| tally.pair(number));
    let updated = BTreeSet::from_iter(updated.filter(|&id| tally.table.shape().place(id).shard() == shard));
    let totals = tally.totals.clone();
    let is_other = |number: &u64| tally.pair(*number).iter().all(|id| !updated.contains(id));
    let later = Vec::from_iter((UPDATES..2 * UPDATES).filter(is_other));
    later.iter().for_each(|&number| tally.submit(&mut client, number));
    assert_eq!(tally.settle(&mut client, later.len()), 0);
    gone.extend(holders().into_iter().find(|it| !gone.contains(it)));
    kill(&gone[1..].iter().map(|member| member.pid).collect::<Vec<_>>());
    signal(former.pid, Signal::CONT);
    throttle.set(false);

    wait_until_missed(&cluster, gone.len());
    let nowhere = ["--confirm-ended", "--keep-in", "/dev/null"];
    fail(order_to_give_up(&cluster, &gone).args(nowhere), "nothing was given up");
    assert!(map(cluster.name()).losses.is_empty());

    let (file, ids) = salvage(&cluster, &gone);
    let lost = BTreeSet::from_iter(client.lost_ids(&tally.table).unwrap());
    assert!(ids.is_subset(&lost), "it has records that are still served");
    assert!(updated.iter().any(|id| lost.contains(id)), "the rebuild was not caught midway");
    let mended = mend(&cluster, &tally, &file);
    for id in updated.into_iter().map(|id| id as usize) {
        assert_eq!(mended[96 * id + 88..][..8], totals[id].to_le_bytes(), "record {id}");
    }
}

#[test]
fn the_file_keeps_every_bit_and_is_refused_if_it_has_changed() {
    const RECORDS: u64 = 256;
    let mut cluster = cluster_with(Plan { nodes: 4, ..Plan::default() });
    let mut client = patient_client(&cluster);
    let schema =
        Schema::new().plain("double", Type::F64).plain("single", Type::F32).plain("usual", Type::F32);
    let table = client.create_table("floats", &schema, RECORDS).unwrap();
    let record = |id: u64| [(id % 2) << 63 | 0x7ff0 << 48 | id, 0x7fc0_0000_ff80_0000 | id];
    let bytes = Vec::from_iter((0..RECORDS).flat_map(record).flat_map(u64::to_le_bytes));
    client.load(&table, 0, &bytes).unwrap();
    let whole = wait_until_whole(cluster.name(), 4);
    let (survivor, mut gone) = (whole.indexes().last().unwrap(), whole.members.clone());
    let pid = gone.pop().unwrap().pid;
    stop(pid);
    wait_until("it trails", || !map(cluster.name()).is_active(survivor));
    client.load(&table, 0, &bytes).unwrap();
    kill(&Vec::from_iter(gone.iter().map(|member| member.pid)));
    signal(pid, Signal::CONT);
    wait_until_missed(&cluster, 3);
    let (file, kept) = &write_what_is_left(&cluster, &gone, "floats");

    begin_anew(&mut cluster);
    let mut client = patient_client(&cluster);
    let mended = client.create_table("mended", &schema, RECORDS).unwrap();
    let load = ["load", "--by-id", "mended", file];
    succeed(farline(&cluster).args(load));
    let loaded = export(&mut client, &mended);
    let exact = loaded.chunks(16).zip(bytes.chunks(16)).filter(|(one, other)| one == other).count();
    assert!(exact > 100 && *kept == exact, "{exact} records are exact, of {kept}");

    let text = fs::read_to_string(file).unwrap();
    let without_last_row = &text[..=text.trim_end().rfind('\n').unwrap()];
    for damaged in [&text.replacen("ff80", "ff81", 1), without_last_row] {
        fs::write(file, damaged).unwrap();
        fail(farline(&cluster).args(load), "not as the salvage wrote it");
    }
    assert_eq!(export(&mut client, &mended), loaded);

    // As earlier releases wrote it.
    fs::remove_file(format!("{file}.b3")).unwrap();
    fs::write(file, "id,double,single,usual\n0,1.5,NaN,NaN\n").unwrap();
    succeed(farline(&cluster).args(load));
    assert_eq!(export(&mut client, &mended)[..8], 1.5f64.to_le_bytes());
}
