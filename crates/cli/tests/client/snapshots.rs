//! Several reads, or an export, from one state while updates go on; and what happens when it is too old.

use farline::{Client, Error, Outcome, Schema, Snapshot, Type, Update};
use farline_admin::local::{LocalCluster, Plan};
use farline_transport::Disorder;

use crate::common::bank::Bank;
use crate::common::{
    Sandbox, cluster, cluster_with, connect, fail, has_stepped_aside_since, map, wait_until,
};

/// Several times what [`forgetful_cluster`] can keep, and more than an export has in flight.
const MANY_ACCOUNTS: u64 = 80_000;

/// Each node keeps 2,048 versions for snapshots, and 512 for other reads.
fn forgetful_cluster() -> LocalCluster {
    cluster_with(Plan { disorder: Disorder::Harsh, history_bytes: Some(256 << 10), ..Plan::default() })
}

fn of_a_read(client: &mut Client, bank: &Bank) -> Snapshot {
    client.read(&bank.table, &[0]).unwrap().snapshot()
}

/// Each way of getting a snapshot.
const WAYS: [fn(&mut Client, &Bank) -> Snapshot; 3] = [
    of_a_read,
    |client, _| client.snapshot().unwrap(),
    |client, bank| client.snapshot_of(&bank.table).unwrap(),
];

/// Runs `round` to its end with each of the [`WAYS`]. The free snapshot of a read may end with its map, and then that
/// round begins again. No other error is allowed.
fn for_each_way(
    cluster: &LocalCluster,
    mut round: impl FnMut(fn(&mut Client, &Bank) -> Snapshot) -> farline::Result<()>,
) {
    let [free, pinned @ ..] = WAYS;
    wait_until("a free snapshot has lasted", || {
        let before = map(cluster.name());
        match round(free) {
            Ok(()) => true,
            Err(Error::SnapshotTooOld) if has_stepped_aside_since(cluster.name(), &before) => false,
            Err(error) => panic!("{error}"),
        }
    });
    pinned.into_iter().for_each(|take| round(take).unwrap());
}

#[test]
fn reads_of_one_snapshot_fit_together_while_updates_go_on() {
    const ACCOUNTS: u64 = 200;
    const PIECE: u64 = 50;
    let cluster = cluster(Disorder::Harsh);
    let mut clients = [connect(&cluster), connect(&cluster)];
    let bank = Bank::open(&mut clients[0], "accounts", ACCOUNTS);
    bank.under_load(&cluster, 3, |await_transfers| {
        for_each_way(&cluster, |take| {
            let (snapshot, mut pieces) = (Some(take(&mut clients[0], &bank)), Vec::new());
            for piece in 0..ACCOUNTS / PIECE {
                await_transfers();
                let (client, first) = (&mut clients[piece as usize % 2], piece * PIECE);
                pieces.extend(bank.balances(client, snapshot, first..first + PIECE)?);
            }
            bank.assert_conserved(&pieces);
            assert_eq!(bank.balances(&mut clients[0], snapshot, 0..ACCOUNTS)?, pieces);
            assert_ne!(bank.balances(&mut clients[0], None, 0..ACCOUNTS).unwrap(), pieces);
            Ok(())
        });
    });
}

#[test]
fn a_snapshot_has_what_was_acknowledged_before_it_and_nothing_later_even_in_a_new_table() {
    let cluster = cluster(Disorder::Harsh);
    let (mut writer, mut reader) = (connect(&cluster), connect(&cluster));
    let bank = Bank::open(&mut writer, "accounts", 20);
    let mut rounds = 100..;
    for_each_way(&cluster, |take| {
        let round = rounds.next().unwrap();
        bank.fill(&mut writer, round);
        let snapshot = Some(take(&mut reader, &bank));
        bank.fill(&mut writer, -1);
        let later = Bank::open(&mut writer, &format!("later-{round}"), 20);
        assert_eq!(bank.balances(&mut reader, snapshot, 0..20)?, [round; 20]);
        let of_later = later.balances(&mut reader, snapshot, 0..20);
        assert!(matches!(of_later, Err(Error::SnapshotTooOld)), "{of_later:?}");
        assert_eq!(later.balances(&mut reader, None, 0..20).unwrap(), [Bank::OPENING_BALANCE; 20]);
        Ok(())
    });
}

/// The reads race with the very updates that overwrite the versions which they follow.
#[test]
fn a_snapshot_gives_its_own_records_until_it_says_that_it_is_too_old() {
    const ACCOUNTS: u64 = 20_000;
    const PIECE: u64 = 1000;
    let cluster = forgetful_cluster();
    let mut client = connect(&cluster);
    let bank = Bank::open(&mut client, "accounts", ACCOUNTS);
    for take in WAYS.repeat(3) {
        let snapshot = Some(take(&mut client, &bank));
        let truth = bank.balances(&mut client, snapshot, 0..PIECE).unwrap();
        bank.under_load(&cluster, 2, |_| {
            wait_until("it is too old", || match bank.balances(&mut client, snapshot, 0..PIECE) {
                Ok(balances) => {
                    assert!(balances == truth, "these records are not the snapshot's");
                    false
                }
                Err(Error::SnapshotTooOld) => true,
                Err(other) => panic!("{other}"),
            })
        });
    }
    bank.assert_conserved(&bank.balances(&mut client, None, 0..ACCOUNTS).unwrap());
}

#[test]
fn a_pinned_snapshot_outlasts_changes_to_few_records_and_to_tables_that_it_does_not_pin() {
    const FEW: u64 = 500;
    let cluster = forgetful_cluster();
    let mut client = connect(&cluster);
    let (few, many) = (Bank::open(&mut client, "few", FEW), Bank::open(&mut client, "many", MANY_ACCOUNTS));
    let (brief, kept) = (of_a_read(&mut client, &few), client.snapshot_of(&few.table).unwrap());
    (0..50).for_each(|round| few.fill(&mut client, 100 + round));
    many.fill(&mut client, 1);
    assert_eq!(few.balances(&mut client, Some(kept), 0..FEW).unwrap(), [Bank::OPENING_BALANCE; FEW as usize]);
    assert!(matches!(few.balances(&mut client, Some(brief), 0..FEW), Err(Error::SnapshotTooOld)));
    assert!(matches!(many.balances(&mut client, Some(kept), 0..FEW), Err(Error::SnapshotTooOld)));

    let of_all = client.snapshot().unwrap();
    let later = Bank::open(&mut client, "later", MANY_ACCOUNTS);
    few.fill(&mut client, 1);
    assert_eq!(few.balances(&mut client, Some(of_all), 0..FEW).unwrap(), [149; FEW as usize]);
    assert!(matches!(later.balances(&mut client, Some(of_all), 0..FEW), Err(Error::SnapshotTooOld)));
}

#[test]
fn a_transaction_that_outlives_its_state_is_run_again() {
    let cluster = forgetful_cluster();
    let (mut client, mut other) = (connect(&cluster), connect(&cluster));
    let (bank, mut runs) = (Bank::open(&mut client, "accounts", MANY_ACCOUNTS), 0);
    let pair = client.transact(|transaction| {
        let first = transaction.get(0, bank.balance)?;
        runs += 1;
        if runs == 1 {
            bank.fill(&mut other, 77);
        }
        Ok([first, transaction.get(1, bank.balance)?])
    });
    assert_eq!((pair.unwrap(), runs), ([77, 77], 2));
}

#[test]
fn an_export_under_load_is_one_state() {
    let cluster = cluster(Disorder::Harsh);
    let (mut client, mut other) = (connect(&cluster), connect(&cluster));
    let bank = Bank::open(&mut client, "accounts", MANY_ACCOUNTS);
    bank.under_load(&cluster, 3, |await_transfers| {
        let mut balances = Vec::new();
        let export = client.export(&bank.table, |_, bytes| {
            balances.extend(bank.balances_in(bytes));
            // Random transfers could cancel out. These, from the first piece to the last, cannot.
            let mut update = Update::new();
            update.add(0, bank.balance, -1_000_000).add(MANY_ACCOUNTS - 1, bank.balance, 1_000_000);
            assert_eq!(other.update(update).unwrap(), Outcome::Committed);
            await_transfers();
            Ok(())
        });
        export.unwrap();
        bank.assert_conserved(&balances);
    });
}

#[test]
fn an_export_that_is_outrun_fails_before_it_hands_over_a_newer_record() {
    let cluster = forgetful_cluster();
    let (mut client, mut other) = (connect(&cluster), connect(&cluster));
    let bank = Bank::open(&mut client, "accounts", MANY_ACCOUNTS);
    let export = client.export(&bank.table, |first_id, bytes| {
        assert!(bank.balances_in(bytes).iter().all(|&balance| balance == Bank::OPENING_BALANCE));
        if first_id == 0 {
            bank.fill(&mut other, 1);
        }
        Ok(())
    });
    assert!(matches!(export, Err(Error::SnapshotTooOld)), "{export:?}");
}

#[test]
fn a_snapshot_outlasts_any_number_of_exports() {
    let cluster = forgetful_cluster();
    let mut client = connect(&cluster);
    let bank = Bank::open(&mut client, "accounts", 200);
    let snapshots = [client.snapshot().unwrap(), client.snapshot_of(&bank.table).unwrap()];
    for balance in 0..100 {
        bank.fill(&mut client, balance);
        client.export(&bank.table, |_, _| Ok(())).unwrap();
    }
    for snapshot in snapshots {
        let records = client.read_at(snapshot, (0..200).map(|id| bank.table.record(id))).unwrap();
        assert!((0..200).all(|index| records.get(index, bank.balance) == Bank::OPENING_BALANCE));
    }
}

#[test]
fn a_history_of_an_absurd_size_is_refused() {
    let sandbox = Sandbox::new();
    for size in ["1KiB", "1TiB"] {
        fail(
            &mut sandbox.farline(&format!("up --cluster cluster --history {size}")),
            "history takes from 256 KiB",
        );
    }
}

#[test]
fn an_export_is_not_charged_for_the_time_that_its_sink_takes() {
    const PIECE: u64 = 1 << 14;
    let cluster = cluster(Disorder::Mild);
    let (mut client, mut other) = (connect(&cluster), connect(&cluster));
    let table = client.create_table("slow", &Schema::new().plain("value", Type::U64), 6 * PIECE).unwrap();
    let value = table.field::<u64>("value").unwrap();
    let export = client.export(&table, |first_id, bytes| {
        assert!(bytes.iter().all(|&byte| byte == 0));
        // Each pin adds a link to the way back. The last piece is half way there when the one before has arrived.
        for turn in 1..=if first_id == 0 { 60 } else { 0 } {
            let mut update = Update::new();
            update.set(5 * PIECE, value, turn);
            if turn <= 30 {
                update.set(4 * PIECE, value, turn);
            }
            other.update(update).and_then(|_| other.snapshot()).unwrap();
        }
        if first_id == 4 * PIECE {
            std::thread::sleep(std::time::Duration::from_millis(1400));
        }
        Ok(())
    });
    export.unwrap();
}

#[test]
fn the_time_that_an_exports_sink_takes_is_not_taken_from_the_timeout_of_its_reads() {
    let cluster = cluster(Disorder::Mild);
    let mut client = connect(&cluster);
    let table = client.create_table("slow", &Schema::new().plain("value", Type::U64), 5 << 14).unwrap();
    client.set_timeout(std::time::Duration::from_secs(3));
    let export = client.export(&table, |first_id, _| {
        // The last piece has been asked for by then, but not sent.
        if first_id == 1 << 14 {
            std::thread::sleep(std::time::Duration::from_millis(3100));
        }
        Ok(())
    });
    export.unwrap();
}
