//! Learns the values of a field in bulk, wherever many are being looked up one by one.
//!
//! A batch waits for the slowest of its lookups, and among millions of counters nearly every batch has a new one for minutes on end. So a
//! replica lists the values that are not zero, some rows at a time. A counter of those rows that has no entry is then zero, and needs no lookup.
//!
//! The lookups in a shard pay for the stock that is taken of it. So a program that tests few counters causes little of that, however large its table.
//!
//! B4: all this holds only while every change reaches an entry that is kept. So it starts over whenever a blind batch has changed a counter that
//! has none, and it ends when the table of values is full.

use super::lookups::{self, Lookup};
use super::values::Values;
use crate::HashMap;
use crate::model::ids::ShardId;
use crate::model::table::Shape;
use crate::model::update::Span;
use crate::node::context::{Role, Shared, purpose};
use crate::wire::message::{self, Request};
use crate::wire::stocktaking::{STOCK_ROWS_MAX, StockList, StockQuestion};
use crate::wire::tags;
use farline_verbs::{LINE_BYTES, Outbox};
use std::collections::VecDeque;

/// One lookup pays for so many rows to be gone through, or for so many values to be brought.
const ROWS_PER_LOOKUP: u64 = 1024;
const VALUES_PER_LOOKUP: usize = 32;
/// There is at most one question under way for so many active members.
const MEMBERS_PER_QUESTION: usize = 2;

/// One field in one shard. The field is named by the key of its counter on line 0.
type Shelf = (u64, ShardId);

#[derive(Debug, Default)]
struct Progress {
    /// So many rows, from the first on, are known.
    rows: u64,
    /// The lookups that have yet to be spent.
    credit: i64,
    /// Whether its next question has been paid for, and has not ended.
    is_due: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Errand {
    shelf: Shelf,
    shape: Shape,
    span: Span,
    from: u64,
}

#[derive(Debug, Default)]
pub struct Stocktaking {
    shelves: HashMap<Shelf, Progress>,
    pub due: VecDeque<Errand>,
    /// By the serials of their calls.
    sent: HashMap<u32, Errand>,
}

impl Stocktaking {
    /// Whether a counter that has no entry is known to be zero. If not, its lookup counts towards the next question.
    pub fn vouches_for(&mut self, shape: Shape, &Lookup { key, place, span, .. }: &Lookup) -> bool {
        let shelf = (key - place.offset / LINE_BYTES, place.shard);
        let progress = self.shelves.entry(shelf).or_default();
        if progress.rows > 0 && shape.shard_and_row(place.offset).1 < progress.rows {
            return true;
        }
        let price = shape.rows().saturating_sub(progress.rows).min(STOCK_ROWS_MAX).div_ceil(ROWS_PER_LOOKUP);
        progress.credit += 1;
        if !progress.is_due && progress.credit >= price as i64 {
            (progress.is_due, progress.credit) = (true, progress.credit - price as i64);
            self.due.push_back(Errand { shelf, shape, span, from: progress.rows });
        }
        false
    }

    /// Every serving replica must have applied all that has changed a counter with no entry.
    pub fn drive(&mut self, shared: &mut Shared, role: &Role, outbox: &mut Outbox) {
        while let Some(errand) =
            self.due.pop_front_if(|_| self.sent.len() * MEMBERS_PER_QUESTION < role.map.active().count())
        {
            let Errand { shelf: (_, shard), shape, span, from } = errand;
            // The sequencer's own thread has the most to do.
            let replicas = lookups::quickest_first(shared, role.map.placement(shard).serving());
            let member = replicas.into_iter().find(|&it| it != role.me).unwrap_or(role.me);
            let map = (role.map.cluster, role.map.epoch);
            let question = Request::Stock(StockQuestion { map, table: shape.table, span, shard, from });
            let serial = shared.serials.take(purpose::STOCK);
            outbox.priority_rpc(
                role.peer(member),
                tags::tag(purpose::STOCK, serial, 0),
                &message::encode(&question),
            );
            self.sent.insert(serial, errand);
        }
    }

    /// For a later epoch.
    pub fn ask_afresh(&mut self) {
        let mut sent = Vec::from_iter(self.sent.drain());
        sent.sort_unstable_by_key(|&(serial, _)| serial);
        self.due.extend(sent.into_iter().map(|(_, errand)| errand));
    }

    pub fn on_response(&mut self, values: &mut Values, serial: u32, stock: Option<StockList>) {
        if let Some(errand) = self.sent.remove(&serial) {
            self.take(values, errand, stock.unwrap_or_default());
        }
    }

    /// Further lookups lead to the next question, also if this one has failed.
    pub fn take(
        &mut self,
        values: &mut Values,
        errand: Errand,
        StockList { rows, values: listed }: StockList,
    ) {
        let Errand { shelf: shelf @ (field, shard), shape, from, .. } = errand;
        // Any rows that the table has gained since are left for the next question.
        let rows = u64::from(rows).min(shape.rows().saturating_sub(from));
        let within = listed.iter().filter(|&&(distance, _)| u64::from(distance) < rows);
        let key = |distance: u32| field + shape.offset_of(shard, from + u64::from(distance)) / LINE_BYTES;
        let found = Vec::from_iter(within.map(|&(distance, value)| (key(distance), value)));
        for (index, &(key, value)) in found.iter().enumerate() {
            values.prefetch_if_due(index, found[index..].iter().map(|it| it.0));
            values.offer(key, value);
        }
        if let Some(progress) = self.shelves.get_mut(&shelf) {
            (progress.rows, progress.is_due) = (from + rows, false);
            progress.credit -= (listed.len() / VALUES_PER_LOOKUP) as i64;
        }
    }
}
