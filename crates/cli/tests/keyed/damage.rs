//! A keyed table that has lost records in a salvage says so, can be mended, and never comes back as though it were whole.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

use farline::{Client, Schema, Table, Type};
use farline_admin::Admin;
use farline_admin::local::{LocalCluster, Plan};
use farline_keyed::KeyedTable;
use farline_transport::Disorder;
use rustix::process::Signal;
use serde_json::Value;

use super::calls::assert_invalid;
use super::common::{self, Sandbox, fail, succeed};
use super::wholeness::{assert_indivisible, four};
use super::{bytes, commands, contents, listing, numbers};

/// Each key is seven times its id, and its value is one more. Returns the ids of the keys that are left.
fn surviving(farline: &dyn Fn(&str) -> Command, name: &str) -> BTreeSet<u64> {
    let text = succeed(&mut farline(&format!("export --surviving {name} -")));
    let id = |line: &str| {
        let [key, value] = <[&str; 2]>::try_from(Vec::from_iter(line.split(','))).unwrap();
        let key: u64 = key.parse().unwrap();
        assert_eq!((key % 7, value.parse()), (0, Ok(key + 1)));
        key / 7
    };
    text.lines().skip(1).map(id).collect()
}

/// The restored copy `name` serves nothing but its surviving keys, which the manual's steps put in a new table.
fn assert_mendable(client: &mut Client, farline: &dyn Fn(&str) -> Command, name: &str, count: usize) {
    let schema = Schema::new().plain("value", Type::U64);
    assert_invalid(KeyedTable::open(client, name), "export --surviving");
    assert_invalid(KeyedTable::open_or_create(client, name, Type::U64, &schema), "export --surviving");
    for command in ["get NAME --keys 7", "export NAME -", "load NAME absent.csv", "table rename NAME other"] {
        fail(&mut farline(&command.replace("NAME", name)), "export --surviving");
    }
    succeed(&mut farline("table create mended --key u64 value:u64"));
    succeed(&mut farline(&format!("export --surviving {name} surviving.npy")));
    succeed(&mut farline("load mended surviving.npy"));
    let before = listing(client).len();
    succeed(&mut farline(&format!("table drop {name}")));
    succeed(&mut farline("table rename mended accounts"));
    assert_eq!(listing(client).len(), before - 4);
    let mended = KeyedTable::open(client, "accounts").unwrap();
    let rows = contents(client, &mended);
    assert!(rows.len() == count && rows.iter().all(|&(key, _, value)| value == key + 1));
}

/// Gives up three nodes that have all of some shard, which is that of the first record of `table` or else another.
fn salvage(cluster: &LocalCluster, farline: &dyn Fn(&str) -> Command, table: &Table, is_lost: bool) -> Value {
    let map = common::calm_map(cluster.name());
    let holders = |shard| BTreeSet::from_iter(map.complete_replicas(shard));
    let own = holders(table.shape().place(0).shard());
    let victims = map.shard_ids().map(holders).find(|it| (*it == own) == is_lost).unwrap();
    let victims = Vec::from_iter(victims.iter().map(|it| &map.members[it.index()]));
    victims.iter().for_each(|it| common::signal(it.pid, Signal::STOP));
    victims.iter().for_each(|it| common::signal(it.pid, Signal::KILL));
    common::wait_until("the others miss them", || {
        farline_admin::shortfall(cluster.name()).is_ok_and(|shortfall| shortfall.missing.len() == 3)
    });
    let addresses = victims.iter().map(|it| it.address.to_string());
    common::json(farline("salvage --confirm-ended --give-up").args(addresses))
}

fn lose_a_shard(is_the_heads: bool) {
    let (sandbox, cluster) = (Sandbox::new(), common::cluster_with(Plan { nodes: 7, ..Plan::default() }));
    let (farline, client) = (commands(&sandbox, &cluster), &mut common::connect(&cluster));
    let keys = Vec::from_iter((0..2000_u64).map(|id| 7 * id));
    let values = Vec::from_iter(keys.iter().map(|key| key + 1));
    numbers(client, "accounts").insert(client, &keys, Some(&bytes(&values))).unwrap();

    let report = salvage(&cluster, &farline, &client.open_table("accounts").unwrap(), is_the_heads);

    let lost = succeed(&mut farline("table lost accounts"));
    let lost = BTreeSet::from_iter(lost.lines().map(|line| line.parse::<u64>().unwrap()));
    assert!(!lost.is_empty());
    assert_eq!(report["lost_records"]["accounts"], lost.len());
    fail(&mut farline("export accounts -"), "is lost");
    let left = surviving(&farline, "accounts");
    assert_eq!(left, (0..2000).filter(|id| !lost.contains(id)).collect());

    let client = &mut common::connect(&cluster);
    let checkpoint = client.checkpoint(|_| ()).unwrap().name;
    let copy = "damaged-in-salvage-accounts";
    succeed(&mut farline(&format!("restore --force --checkpoint {checkpoint}")));
    assert!(listing(client).iter().all(|(name, _)| name.starts_with(copy)), "{:?}", listing(client));
    assert_eq!(surviving(&farline, copy), left);
    assert_indivisible(client, &farline, copy, &checkpoint);
    assert_mendable(client, &farline, copy, left.len());
}

#[test]
fn a_table_whose_head_has_survived_a_salvage_is_damaged_as_a_whole() {
    lose_a_shard(false);
}

#[test]
fn a_table_that_has_lost_its_head_in_a_salvage_can_be_mended_too() {
    lose_a_shard(true);
}

#[test]
fn a_runs_own_table_is_damaged_with_those_of_its_group() {
    let (sandbox, cluster) = (Sandbox::new(), common::cluster_with(Plan { nodes: 7, ..Plan::default() }));
    let (farline, client) = (commands(&sandbox, &cluster), &mut common::connect(&cluster));
    let schema = Schema::new().plain("value", Type::U64);
    let [run, ..] = [(1, "job-a/run", 1), (2, "job-a-0123456789abcdef/board", 2000), (3, "job-b/run", 1)]
        .map(|(owner, name, count)| client.create_table_for(owner, name, &schema, count).unwrap());
    salvage(&cluster, &farline, &run, false);
    let client = &mut common::connect(&cluster);
    let checkpoint = client.checkpoint(|_| ()).unwrap().name;
    succeed(&mut farline(&format!("restore --force --checkpoint {checkpoint}")));
    let are_copies = listing(client).into_iter().map(|(name, _)| farline_admin::is_damaged_copy(&name));
    assert_eq!(Vec::from_iter(are_copies), [true, true, false]);
}

/// `damaged/make.py` says how the checkpoint was made.
#[test]
fn the_tables_that_an_earlier_release_saved_have_the_same_protection() {
    let (sandbox, cluster) = (Sandbox::new(), common::cluster(Disorder::Mild));
    let (farline, client) = (commands(&sandbox, &cluster), &mut common::connect(&cluster));
    let kept = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/keyed/damaged/data");
    succeed(farline("restore --checkpoint 1799600915849-7395e679e56b1e4e-1-137 --from").arg(kept));
    let checkpoint = client.checkpoint(|_| ()).unwrap().name;

    // That release left the parts' names as they were when it renamed a table, and the head's when a salvage spared it.
    assert!(four(client, "whole")[1].name().starts_with("fresh/"));
    assert!(four(client, "accounts")[1].name().starts_with("damaged-in-salvage-accounts/"));
    ["whole", "accounts"].iter().for_each(|name| assert_indivisible(client, &farline, name, &checkpoint));
    succeed(&mut farline("table rename whole renamed"));
    assert!(four(client, "renamed").iter().all(|table| table.name().starts_with("renamed")));
    let whole = KeyedTable::open(client, "renamed").unwrap();
    assert_eq!(contents(client, &whole), Vec::from_iter((0..300).map(|id| (7 * id, id, 7 * id + 1))));
    assert_mendable(client, &farline, "accounts", 292);
}
