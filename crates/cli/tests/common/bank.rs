//! Accounts whose total never changes, and a load of conditional transfers between them.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;

use farline::{Client, Comparison, Completion, Field, Outcome, Schema, Snapshot, Table, Type, Update};
use farline_admin::local::LocalCluster;

use super::{SetOnDrop, complete, connect, wait_until};

/// A table whose records each end in a balance.
pub struct Bank {
    pub table: Table,
    pub balance: Field<i64>,
}

/// One transfer. It follows from its number, so that anybody can check what it did.
pub struct Transfer {
    pub from: u64,
    pub to: u64,
    pub amount: i64,
}

impl Bank {
    pub const OPENING_BALANCE: i64 = 10;

    /// With records of 96 bytes, which take two lines.
    pub fn open(client: &mut Client, name: &str, accounts: u64) -> Bank {
        Bank::open_padded(client, name, accounts, 88)
    }

    pub fn open_padded(client: &mut Client, name: &str, accounts: u64, padding_bytes: u16) -> Bank {
        let schema = Schema::new().plain("padding", Type::Bytes(padding_bytes)).plain("balance", Type::I64);
        let bank = Bank::in_table(client.create_table(name, &schema, accounts).unwrap());
        bank.fill(client, Self::OPENING_BALANCE);
        bank
    }

    pub fn in_table(table: Table) -> Bank {
        Bank { balance: table.field("balance").unwrap(), table }
    }

    /// Overwrites every account.
    pub fn fill(&self, client: &mut Client, balance: i64) {
        let record = [vec![0; self.table.record_bytes() - 8], balance.to_le_bytes().into()].concat();
        client.load(&self.table, 0, &record.repeat(self.table.record_count() as usize)).unwrap();
    }

    pub fn transfer(&self, number: u64) -> Transfer {
        let (mut random, accounts) = (fastrand::Rng::with_seed(number), self.table.record_count());
        let from = random.u64(..accounts);
        let to = (from + random.u64(1..accounts)) % accounts;
        Transfer { from, to, amount: random.i64(1..=Self::OPENING_BALANCE) }
    }

    /// That transfer, on condition that its source holds enough.
    pub fn update(&self, number: u64) -> Update {
        let (Transfer { from, to, amount }, mut update) = (self.transfer(number), Update::new());
        update.require(from, self.balance, Comparison::GreaterOrEqual, amount);
        update.add(from, self.balance, -amount).add(to, self.balance, amount);
        update
    }

    /// From `at`, or else the latest.
    pub fn balances(
        &self,
        client: &mut Client,
        at: Option<Snapshot>,
        ids: Range<u64>,
    ) -> farline::Result<Vec<i64>> {
        let ids = ids.map(|id| self.table.record(id));
        let records = match at {
            Some(snapshot) => client.read_at(snapshot, ids)?,
            None => client.read_set(ids)?,
        };
        Ok((0..records.len()).map(|index| records.get(index, self.balance)).collect())
    }

    /// From records as an export gives them.
    pub fn balances_in(&self, bytes: &[u8]) -> Vec<i64> {
        let balance = |record: &[u8]| i64::from_le_bytes(*record.last_chunk().unwrap());
        bytes.chunks(self.table.record_bytes()).map(balance).collect()
    }

    #[track_caller]
    pub fn assert_conserved(&self, balances: &[i64]) {
        assert_eq!(balances.iter().sum::<i64>(), self.table.record_count() as i64 * Self::OPENING_BALANCE);
        assert!(balances.iter().all(|&balance| balance >= 0), "an account is overdrawn");
    }

    /// Runs `body` while `writers` clients keep transferring. It is given a function that waits until
    /// many more transfers have committed.
    pub fn under_load(&self, cluster: &LocalCluster, writers: usize, body: impl FnOnce(&dyn Fn())) {
        const WINDOW: usize = 64;
        let (is_over, committed) = (AtomicBool::new(false), AtomicU64::new(0));
        let write = || {
            let mut client = connect(cluster);
            while !is_over.load(SeqCst) {
                while client.in_flight() < WINDOW {
                    client.submit_update(0, self.update(fastrand::u64(..))).unwrap();
                }
                for completion in complete(&mut client, 1) {
                    let Completion::Update { result, .. } = completion else { panic!("{completion:?}") };
                    committed.fetch_add(u64::from(result.unwrap() == Outcome::Committed), SeqCst);
                }
            }
        };
        let await_transfers = || {
            let goal = committed.load(SeqCst) + 2 * (writers * WINDOW) as u64;
            wait_until("more transfers have committed", || committed.load(SeqCst) >= goal);
        };
        thread::scope(|scope| {
            let _end = SetOnDrop(&is_over);
            (0..writers).for_each(|_| drop(scope.spawn(write)));
            await_transfers();
            body(&await_transfers);
        });
    }
}
