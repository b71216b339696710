//! Has the other active members apply one cut, and keeps track of those that have yet to.

use super::tree::Tree;
use crate::Time;
use crate::model::ids::MemberIndex;
use crate::model::metadata::Cut;
use crate::node::context::{Role, Shared, purpose};
use crate::timing::RETRY_INTERVAL;
use crate::wire::message::{self, CutMessage, Request};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;
use std::time::Duration;

/// The request that has gone to the last witness ahead of the others. It is timed as if it had gone with them.
#[derive(Clone, Copy, Debug)]
struct HeadStart {
    witness: MemberIndex,
    asked_at: Time,
    took: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    Unasked,
    /// It is in `Applying::due`.
    Due,
    Asked,
    Applied,
}

#[derive(Debug)]
pub struct Applying {
    pub cut: Cut,
    /// How many members have yet to say that they have applied it.
    pub awaited: usize,
    serial: u32,
    /// The request to apply it, once that has been needed.
    message: Option<Vec<u64>>,
    head_start: Option<HeadStart>,
    /// By member.
    progress: Vec<Progress>,
    /// The members that are to be asked, and when.
    due: Vec<(MemberIndex, Time)>,
}

impl Applying {
    /// Takes a cut that may not be applied yet.
    pub fn new(shared: &mut Shared, role: &Role, cut: Cut) -> Applying {
        Applying {
            cut,
            awaited: role.map.active().count() - 1,
            serial: shared.serials.take(purpose::CUT),
            message: None,
            head_start: None,
            progress: vec![Progress::Unasked; role.map.members.len()],
            due: Vec::new(),
        }
    }

    /// Has everybody apply it.
    pub fn commit(&mut self, shared: &mut Shared, role: &Role, tree: &mut Tree, outbox: &mut Outbox) {
        for member in tree.spread(shared, role, outbox, &self.cut) {
            self.progress[member.index()] = Progress::Asked;
        }
        let gauges = &mut shared.cut_delays.gauges;
        role.map.active().for_each(|member| gauges[member.index()].ask(shared.clock.now));
        if let Some(HeadStart { witness, took: Some(took), .. }) = self.head_start {
            gauges[witness.index()].respond_after(took);
        }
        for member in role.map.active().filter(|&member| member != role.me) {
            if self.progress[member.index()] == Progress::Unasked {
                self.send(role, outbox, member);
            }
        }
    }

    /// Asks the last witness that has yet to store the cut to apply it. It stores the cut first, and then all three
    /// have (C2). So a witness that is far away costs each cut one trip, and not two.
    pub fn give_head_start(
        &mut self,
        shared: &Shared,
        role: &Role,
        outbox: &mut Outbox,
        witness: MemberIndex,
    ) {
        if self.head_start.is_none() {
            self.head_start = Some(HeadStart { witness, asked_at: shared.clock.now, took: None });
            self.send(role, outbox, witness);
        }
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, is_done: impl Fn() -> bool) {
        if label.serial != self.serial {
            return;
        }
        let member = MemberIndex(label.part as u16);
        if is_done() {
            self.note_applied(shared, member);
        } else {
            self.ask_again(member, shared.now + RETRY_INTERVAL);
        }
    }

    pub fn ask_again(&mut self, member: MemberIndex, moment: Time) {
        if self.progress[member.index()] == Progress::Asked {
            self.progress[member.index()] = Progress::Due;
            self.due.push((member, moment));
        }
    }

    pub fn note_applied(&mut self, shared: &mut Shared, member: MemberIndex) {
        if std::mem::replace(&mut self.progress[member.index()], Progress::Applied) == Progress::Applied {
            return;
        }
        self.awaited -= 1;
        let gauge = &mut shared.cut_delays.gauges[member.index()];
        match self.head_start.as_mut().filter(|it| it.witness == member) {
            Some(HeadStart { asked_at, took, .. }) => {
                gauge.respond_after(*took.insert(shared.clock.now - *asked_at))
            }
            None => gauge.respond(shared.clock.now),
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, role: &Role, outbox: &mut Outbox) {
        let mut due = std::mem::take(&mut self.due);
        for (member, _) in due.extract_if(.., |&mut (_, moment)| shared.is_due(moment)) {
            if self.progress[member.index()] == Progress::Due {
                self.send(role, outbox, member);
            }
        }
        self.due = due;
    }

    fn send(&mut self, role: &Role, outbox: &mut Outbox, member: MemberIndex) {
        let encode = || message::encode(&Request::Apply(CutMessage::new(&role.map, self.cut.clone())));
        let tag = tags::tag(purpose::CUT, self.serial, member.index());
        outbox.priority_rpc(role.peer(member), tag, self.message.get_or_insert_with(encode));
        self.progress[member.index()] = Progress::Asked;
    }
}
