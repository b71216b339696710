//! The orders that were carried out last. A client that missed its answer asks again, perhaps of another
//! sequencer, and by then others may have undone what the order did.

use crate::model::ids::{CutNumber, OrderId};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// How many are remembered.
pub const ORDERS_MAX: usize = 4096;

/// The latest orders that changed something.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentOrders {
    /// Each with its cut, oldest first.
    orders: VecDeque<(CutNumber, OrderId)>,
    /// The cut of the last one that had to make room.
    forgotten: CutNumber,
}

impl RecentOrders {
    /// Notes that `cut` carries an order out.
    pub fn insert(&mut self, cut: CutNumber, order: OrderId) {
        if self.orders.len() >= ORDERS_MAX {
            self.forgotten = self.orders.pop_front().map_or(self.forgotten, |(cut, _)| cut);
        }
        self.orders.push_back((cut, order));
    }

    /// Whether an order has been carried out, or `None` if that is no longer known. It was first sent after the
    /// cut `sent_after`, if it was sent before at all.
    pub fn has(&self, order: OrderId, sent_after: Option<CutNumber>) -> Option<bool> {
        let is_here = self.orders.iter().any(|&(_, known)| known == order);
        (is_here || sent_after.is_none_or(|cut| cut >= self.forgotten)).then_some(is_here)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_that_has_been_forgotten_is_not_taken_for_a_new_one() {
        let mut orders = RecentOrders::default();
        (1..=ORDERS_MAX as u64 + 1).for_each(|number| orders.insert(CutNumber(number), OrderId(number)));
        assert_eq!(orders.has(OrderId(1), Some(CutNumber(0))), None);
        assert_eq!(orders.has(OrderId(2), Some(CutNumber(0))), Some(true));
        assert_eq!(orders.has(OrderId(0), Some(CutNumber(1))), Some(false));
        assert_eq!(orders.has(OrderId(0), None), Some(false));
    }
}
