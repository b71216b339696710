//! The arbiter's question to a replica for all the values of one bounded field in some rows of a shard, and the answer.

use crate::model::ids::{Epoch, ShardId, TableId};
use crate::model::slot;
use crate::model::table::Shape;
use crate::model::update::Span;
use farline_verbs::Region;
use serde::{Deserialize, Serialize};

/// One answer covers at most so many rows, and has at most so many values. Either takes its node's thread a few milliseconds.
pub const STOCK_ROWS_MAX: u64 = 256 << 10;
/// See [`STOCK_ROWS_MAX`].
pub const STOCK_VALUES_MAX: usize = 4 << 10;
const PREFETCH_AHEAD_ROWS: u64 = 16;

/// What the arbiter asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StockQuestion {
    /// The cluster and the epoch.
    pub map: (u64, Epoch),
    /// The field's table.
    pub table: TableId,
    /// The field's bytes.
    pub span: Span,
    /// A shard of which the member has a serving replica.
    pub shard: ShardId,
    /// The first row.
    pub from: u64,
}

/// The answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StockList {
    /// How many rows it covers.
    pub rows: u32,
    /// The values that are not zero, each with its row's distance from the first.
    pub values: Vec<(u32, u64)>,
}

impl StockQuestion {
    /// Answers from the table's `region`, unless no sequencer could have asked this.
    pub(crate) fn answer(self, shape: Shape, region: &Region) -> Option<StockList> {
        let StockQuestion { span, shard, from, .. } = self;
        let (mut stock, slot_bytes) = (StockList::default(), shape.slot_bytes());
        let within =
            span.lies_within(shape.record_words()).then(|| 8 * slot::position(span.word()) as u64)?;
        let slots = shape.runs(shard, from).flat_map(|run| run.step_by(slot_bytes as usize));
        for offset in slots.take(STOCK_ROWS_MAX as usize) {
            region.prefetch(offset + within + PREFETCH_AHEAD_ROWS * slot_bytes);
            let value = span.get_in(region.load(offset + within));
            stock.values.extend((value != 0).then_some((stock.rows, value)));
            stock.rows += 1;
            if stock.values.len() == STOCK_VALUES_MAX {
                break;
            }
        }
        Some(stock)
    }
}
