//! Keeps out the copies of an order that the network has held back.
//!
//! An order is taken only with a ticket, which is good once, in one epoch, and for a short while. A client that
//! sends its order again gets a new ticket first, which voids the last. So once it has its answer, or has been
//! gone for that while, nothing that it sent can still happen.

use crate::Time;
use crate::model::ids::{CutNumber, Epoch, OrderId};
use crate::timing::TICKET_LIFETIME;
use crate::wire::message::{Fence, Response, Ticket};
use std::collections::BTreeMap;

/// The most tickets that are out at a time.
const UNUSED_MAX: usize = 4096;

#[derive(Debug, Default)]
pub struct Tickets {
    /// Each order's good ticket, and when it runs out.
    unused: BTreeMap<OrderId, (Ticket, Time)>,
    issued: u64,
}

impl Tickets {
    /// Uses up the order's ticket. If that was good, it returns until when the order may be carried out.
    pub fn punch(&mut self, now: Time, fence: Fence) -> Option<Time> {
        let (ticket, end) = self.unused.remove(&fence.order)?;
        (Some(ticket) == fence.ticket && now < end).then_some(end)
    }

    pub fn issue(&mut self, now: Time, order: OrderId, epoch: Epoch, closed: CutNumber) -> Response {
        self.unused.retain(|_, (_, end)| now < *end);
        if self.unused.len() >= UNUSED_MAX {
            return Response::Busy(format!("the sequencer expects {UNUSED_MAX} orders already"));
        }
        let ticket = Ticket { epoch, number: self.issued, closed };
        self.issued += 1;
        self.unused.insert(order, (ticket, now + TICKET_LIFETIME));
        Response::Ticket(ticket)
    }
}
