//! Asks the active members whether they have addresses for new tables, before those are put in a cut.
//!
//! Every member reserves addresses for the whole of a table as it applies the cut, and waits if it cannot. A limit on
//! address space is usually the same everywhere, so they would all wait together.

use crate::Time;
use crate::model::ids::{MemberIndex, OrderId};
use crate::model::metadata::Metadata;
use crate::node::context::{Role, RpcId, SPARE_ADDRESS_BYTES, Shared, purpose};
use crate::timing::RETRY_INTERVAL;
use crate::wire::message::{self, Rejection, Request, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::{Outbox, Region};

/// The members are asked whenever the tables grow past a multiple of this, or this node is short itself. They keep far
/// more to spare.
const UNASKED_BYTES: u64 = 16 << 20;

/// For whom the members are asked. An order stays the same when it comes back with a new ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caller {
    Order(OrderId),
    Rpc(RpcId),
}

/// One question is under way at a time.
#[derive(Debug, Default)]
pub struct AddressSpace(Option<Question>);

#[derive(Debug)]
struct Question {
    caller: Caller,
    bytes: u64,
    serial: u32,
    /// The members to which it has yet to be sent, and when.
    unsent: Vec<(MemberIndex, Time)>,
    unanswered: usize,
    refusal: Option<Rejection>,
}

impl AddressSpace {
    /// Whether all have room for `bytes` beside the tables of `metadata`. `false` means that this is not known yet.
    pub fn has_room(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        metadata: &Metadata,
        caller: Caller,
        bytes: u64,
    ) -> Result<bool, Rejection> {
        let reserved_bytes: u64 = metadata.tables.values().map(|entry| entry.shape.reserved_bytes()).sum();
        if bytes < UNASKED_BYTES - reserved_bytes % UNASKED_BYTES
            && (bytes == 0 || Region::would_fit(SPARE_ADDRESS_BYTES))
        {
            return Ok(true);
        }
        // An answer serves once, since the room is then taken. To a later caller it would be stale.
        let answered = self.0.take_if(|question| question.unanswered == 0);
        if let Some(question) =
            answered.filter(|question| (question.caller, question.bytes) == (caller, bytes))
        {
            return question.refusal.map_or(Ok(true), Err);
        }
        self.0.get_or_insert_with(|| {
            let unsent: Vec<_> = role.map.active().map(|member| (member, shared.now)).collect();
            let serial = shared.serials.take(purpose::ADDRESS_SPACE);
            Question { caller, bytes, serial, unanswered: unsent.len(), unsent, refusal: None }
        });
        Ok(false)
    }

    pub fn on_response(&mut self, shared: &Shared, label: Label, words: Option<&[u64]>) {
        let Some(question) = self.0.as_mut().filter(|question| question.serial == label.serial) else {
            return;
        };
        match words.map(message::decode) {
            Some(Ok(Response::Done)) => {}
            Some(Ok(Response::Rejected(refusal))) => question.refusal = Some(refusal),
            _ => return question.unsent.push((MemberIndex(label.part as u16), shared.now + RETRY_INTERVAL)),
        }
        question.unanswered -= 1;
    }

    pub fn drive(&mut self, shared: &mut Shared, role: &Role, outbox: &mut Outbox) {
        let Some(Question { bytes, serial, unsent, .. }) = &mut self.0 else { return };
        for (member, _) in unsent.extract_if(.., |&mut (_, moment)| shared.is_due(moment)) {
            let tag = tags::tag(purpose::ADDRESS_SPACE, *serial, member.index());
            outbox.priority_rpc(role.peer(member), tag, &message::encode(&Request::AddressSpace(*bytes)));
        }
    }
}
