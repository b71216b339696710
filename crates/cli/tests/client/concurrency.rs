//! Reads and updates are atomic while clients race and the agents are at their most disorderly.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;

use farline::{Client, Comparison, Completion, Field, Outcome, Schema, Type, Update};
use farline_admin::local::LocalCluster;
use farline_transport::Disorder;

use crate::common::bank::Bank;
use crate::common::{cluster, complete, connect, export, wait_until};

const WRITERS: u64 = 3;
const READERS: u64 = 2;
const ROUNDS: u64 = 100;

/// Each writer calls `write` for `ROUNDS` rounds, and readers call `read` until they are all done.
fn race(cluster: &LocalCluster, write: impl Fn(&mut Client) + Sync, read: impl Fn(&mut Client) + Sync) {
    let writing = AtomicBool::new(true);
    let reader = || {
        let mut client = connect(cluster);
        while writing.load(Ordering::Relaxed) {
            read(&mut client);
        }
        read(&mut client);
    };
    let writer = || {
        let mut client = connect(cluster);
        (0..ROUNDS).for_each(|_| write(&mut client));
    };
    thread::scope(|scope| {
        (0..READERS).for_each(|_| drop(scope.spawn(reader)));
        let writers: Vec<_> = (0..WRITERS).map(|_| scope.spawn(writer)).collect();
        let results: Vec<_> = writers.into_iter().map(|writer| writer.join()).collect();
        writing.store(false, Ordering::Relaxed);
        assert!(results.iter().all(Result::is_ok), "a writer failed");
    });
}

/// Every update adds one to every word of a record, so its words are all equal in any committed state.
/// A record of several lines is raced for until the readers have caught many tears, so that without
/// the check on stamps some would get through.
fn records_are_read_whole(words: usize) {
    const ONE_LINE_WORDS: usize = 5;
    let tears_wanted = if words > ONE_LINE_WORDS { 30 } else { 0 };
    let record_count = (32_768 / words as u64).min(512);
    let updates_at_once = record_count as usize / 4;
    let cluster = cluster(Disorder::Harsh);
    let mut client = connect(&cluster);
    let names: Vec<String> = (0..words).map(|word| format!("word{word}")).collect();
    let schema = names.iter().fold(Schema::new(), |schema, name| schema.plain(name, Type::U64));
    let table = client.create_table("words", &schema, record_count).unwrap();
    let fields: Vec<Field<u64>> = names.iter().map(|name| table.field(name).unwrap()).collect();
    let acknowledged: Vec<AtomicU64> = (0..record_count).map(|_| AtomicU64::new(0)).collect();
    let counts = || acknowledged.iter().map(|count| count.load(Ordering::SeqCst)).collect::<Vec<_>>();
    let tears = AtomicU64::new(0);

    let write = |client: &mut Client| {
        for id in fastrand::choose_multiple(0..record_count, updates_at_once) {
            let mut update = Update::new();
            fields.iter().for_each(|&field| _ = update.add(id, field, 1));
            client.submit_update(id, update).unwrap();
        }
        for completion in complete(client, updates_at_once) {
            let Completion::Update { tag, result: Ok(Outcome::Committed) } = completion else {
                panic!("{completion:?}")
            };
            acknowledged[tag as usize].fetch_add(1, Ordering::SeqCst);
        }
    };
    let read = |client: &mut Client| {
        let (least, tears_before) = (counts(), client.counters().torn_reads);
        (0..record_count).for_each(|id| client.submit_read(id, [table.record(id)]).unwrap());
        for completion in complete(client, record_count as usize) {
            let Completion::Read { tag, result: Ok(records) } = completion else { panic!("{completion:?}") };
            let (found, least) = (records.words(0), least[tag as usize]);
            assert!(found.len() == words && found.iter().all(|&word| word == found[0]), "torn: {found:?}");
            assert!(found[0] >= least, "stale: {} after {least} were acknowledged", found[0]);
        }
        tears.fetch_add(client.counters().torn_reads - tears_before, Ordering::Relaxed);
    };
    wait_until("the readers have caught enough tears", || {
        race(&cluster, write, read);
        tears.load(Ordering::Relaxed) >= tears_wanted
    });
    let expected = counts().into_iter().flat_map(|count| count.to_le_bytes().repeat(words));
    assert!(export(&mut client, &table).into_iter().eq(expected), "an update was lost or doubled");
}

#[test]
fn records_of_one_word_are_read_whole() {
    records_are_read_whole(1);
}

#[test]
fn records_of_one_line_are_read_whole() {
    records_are_read_whole(5);
}

#[test]
fn records_of_two_lines_are_read_whole() {
    records_are_read_whole(12);
}

#[test]
fn records_of_three_lines_are_read_whole() {
    records_are_read_whole(17);
}

#[test]
fn records_of_four_kibibytes_are_read_whole() {
    records_are_read_whole(512);
}

const ACCOUNTS: u64 = 12;

#[test]
fn a_set_across_tables_comes_from_one_state() {
    let cluster = cluster(Disorder::Harsh);
    let mut client = connect(&cluster);
    let banks = [("small", 8), ("large", 200)]
        .map(|(name, padding_bytes)| Bank::open_padded(&mut client, name, ACCOUNTS, padding_bytes));
    let accounts: Vec<_> =
        (0..ACCOUNTS).flat_map(|id| banks.each_ref().map(|bank| (&bank.table, id, bank.balance))).collect();
    let committed = AtomicU64::new(0);

    let transfer = |client: &mut Client| {
        let [(_, from, from_balance), (_, to, to_balance)] =
            [(); 2].map(|()| *fastrand::choice(&accounts).unwrap());
        let (amount, mut update) = (fastrand::i64(1..=Bank::OPENING_BALANCE), Update::new());
        update.require(from, from_balance, Comparison::GreaterOrEqual, amount);
        update.add(from, from_balance, -amount).add(to, to_balance, amount);
        committed
            .fetch_add(u64::from(client.update(update).unwrap() == Outcome::Committed), Ordering::Relaxed);
    };
    race(&cluster, transfer, |client| {
        let records = client.read_set(accounts.iter().map(|&(table, id, _)| table.record(id))).unwrap();
        let balances: Vec<_> = accounts
            .iter()
            .enumerate()
            .map(|(index, &(_, _, balance))| records.get(index, balance))
            .collect();
        assert_eq!(balances.iter().sum::<i64>(), 2 * ACCOUNTS as i64 * Bank::OPENING_BALANCE, "{balances:?}");
        assert!(balances.iter().all(|&balance| balance >= 0), "{balances:?}");
    });
    assert!(committed.into_inner() > 0);
}

#[test]
fn transactions_conserve_a_total_that_exports_see_whole() {
    let cluster = cluster(Disorder::Harsh);
    let bank = Bank::open(&mut connect(&cluster), "accounts", ACCOUNTS);
    let balance = bank.balance;
    let transfer = |client: &mut Client| {
        let from = fastrand::u64(..ACCOUNTS);
        let to = (from + fastrand::u64(1..ACCOUNTS)) % ACCOUNTS;
        let halve = client.transact(|transaction| {
            let (source, target) = (transaction.get(from, balance)?, transaction.get(to, balance)?);
            transaction.set(from, balance, source - source / 2);
            transaction.set(to, balance, target + source / 2);
            Ok(())
        });
        halve.unwrap();
    };
    race(&cluster, transfer, |client| bank.assert_conserved(&bank.balances_in(&export(client, &bank.table))));
}

#[test]
fn transactions_on_one_record_each_take_a_different_ticket() {
    let cluster = cluster(Disorder::Harsh);
    let table =
        connect(&cluster).create_table("tickets", &Schema::new().plain("next", Type::U64), 1).unwrap();
    let (id, next) = (0, table.field::<u64>("next").unwrap());
    let tickets = Mutex::new(Vec::new());
    let take = |client: &mut Client| {
        let ticket = client.transact(|transaction| {
            let ticket = transaction.get(id, next)?;
            transaction.set(id, next, ticket + 1);
            Ok(ticket)
        });
        tickets.lock().unwrap().push(ticket.unwrap());
    };
    race(&cluster, take, |client| {
        assert!(client.read(&table, &[id]).unwrap().get(0, next) <= WRITERS * ROUNDS)
    });
    let mut tickets = tickets.into_inner().unwrap();
    tickets.sort_unstable();
    assert_eq!(tickets, (0..WRITERS * ROUNDS).collect::<Vec<_>>());
}

/// Each transaction reads every record and writes one, so it is safe only if what it merely read is checked.
#[test]
fn transactions_do_not_skew() {
    let cluster = cluster(Disorder::Harsh);
    let table = connect(&cluster).create_table("flags", &Schema::new().plain("up", Type::U8), 4).unwrap();
    let (ids, up) = ([0, 1, 2, 3], table.field::<u8>("up").unwrap());
    let toggle = |client: &mut Client| {
        let own = fastrand::choice(ids).unwrap();
        let raise_if_none_is_up = client.transact(|transaction| {
            let raised = ids.iter().map(|&id| transaction.get(id, up)).sum::<Result<u8, _>>()?;
            transaction.set(own, up, u8::from(raised == 0));
            Ok(raised)
        });
        assert!(raise_if_none_is_up.unwrap() <= 1);
    };
    race(&cluster, toggle, |client| {
        let records = client.read(&table, &ids).unwrap();
        assert!((0..ids.len()).map(|index| records.get(index, up)).sum::<u8>() <= 1);
    });
}
