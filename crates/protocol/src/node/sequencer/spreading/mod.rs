//! Takes a cut to the members, and says when they have applied it.
//!
//! Every active member is sent a cut twice: first to store and plan it, and then, once the witnesses have stored it (C2),
//! to apply it and respond. Before either, the spares get the records that it changes (C8), and a cut that is too large
//! for the configuration store is shown to all. `head_start` saves a slow witness a trip.

mod head_start;

use crate::Time;
use crate::map::COPIES;
use crate::model::ids::MemberIndex;
use crate::model::metadata::Cut;
use crate::node::applier::Applier;
use crate::node::context::{Role, Shared, purpose};
use crate::timing::RETRY_INTERVAL;
use crate::wire::message::{self, CutMessage, Request, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;
use farline_verbs::rules::Rule;
use smallvec::SmallVec;
use std::time::Duration;

/// What the members are being asked to do with a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    FetchImages,
    Preview,
    Store,
    Apply,
}

#[derive(Debug)]
pub struct Spreading {
    cut: Cut,
    serial: u32,
    message: Vec<u64>,
    phase: Phase,
    /// The members to which `message` has yet to be sent, and when.
    unsent: Vec<(MemberIndex, Time)>,
    /// How many of them have yet to say that they have done it.
    undone: usize,
    /// The witnesses that have yet to say that they have stored it.
    storing: SmallVec<[MemberIndex; COPIES]>,
    head_start: Option<HeadStart>,
}

/// The request to apply a cut that has gone to the last witness ahead of the others.
#[derive(Clone, Copy, Debug)]
struct HeadStart {
    member: MemberIndex,
    /// The serial of all the requests to apply this cut.
    serial: u32,
    asked_at: Time,
    /// Whether it was done, and how long that took.
    response: Option<(bool, Duration)>,
}

impl Spreading {
    pub fn new(shared: &mut Shared, role: &Role, cut: Cut) -> Spreading {
        let mut spreading = Spreading {
            cut,
            serial: 0,
            message: Vec::new(),
            phase: Phase::FetchImages,
            unsent: Vec::new(),
            undone: 0,
            storing: SmallVec::new(),
            head_start: None,
        };
        // C8: once a single witness has the cut, it may become the last of its epoch, and be acknowledged.
        if !role.spares.is_empty() && !spreading.cut.advances.is_empty() && Rule::C8.holds() {
            spreading.fetch_images(shared, role);
        }
        spreading
    }

    /// The cut, once it can no longer be lost.
    pub fn being_applied(&self) -> Option<&Cut> {
        (self.phase == Phase::Apply).then_some(&self.cut)
    }

    /// R5: whether every active member has applied the cut.
    pub fn is_applied(&self, applier: &Applier) -> bool {
        let others_have = if Rule::R5.holds() { self.undone == 0 } else { self.unsent.is_empty() };
        self.phase == Phase::Apply && applier.metadata.cut == self.cut.number && others_have
    }

    pub fn into_cut(self) -> Cut {
        self.cut
    }

    /// What the cut waits for, in an operator's words.
    pub fn holdup(&self) -> String {
        if self.phase == Phase::Store && self.undone == 0 {
            "fewer than three machines are left, and the configuration store does not confirm their map"
                .into()
        } else {
            format!("cut {} has not been applied by every active member", self.cut.number)
        }
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, words: Option<&[u64]>) {
        let is_done = || matches!(words.map(message::decode), Some(Ok(Response::Done)));
        self.note_head_start(shared, label, is_done);
        if (self.purpose(), self.serial) != (label.purpose, label.serial) {
            return;
        }
        if is_done() {
            self.undone -= 1;
            self.storing.retain(|member| member.index() != label.part);
            shared.cut_delays.gauges[label.part].respond(shared.clock.now);
        } else {
            self.unsent.push((MemberIndex(label.part as u16), shared.now + RETRY_INTERVAL));
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, role: &Role, applier: &mut Applier, outbox: &mut Outbox) {
        if self.phase == Phase::FetchImages && self.undone == 0 {
            self.preview(shared, role);
        }
        let is_new = self.phase == Phase::Preview && self.undone == 0;
        if is_new {
            self.store(shared, role, applier);
        }
        // C2: nobody applies a cut until it can no longer be lost.
        let is_stored = self.undone == 0 || !Rule::C2.holds();
        if self.phase == Phase::Store
            && is_stored
            && !(role.map.reads_ask_store() && shared.vouchers.are_awaited())
        {
            self.commit(shared, role, applier);
        }
        let purpose = self.purpose();
        for (member, _) in self.unsent.extract_if(.., |&mut (_, moment)| shared.is_due(moment)) {
            outbox.priority_rpc(
                role.peer(member),
                tags::tag(purpose, self.serial, member.index()),
                &self.message,
            );
        }
        self.give_head_start(shared, role, outbox);
        if is_new && self.phase == Phase::Store {
            // The others can plan the cut meanwhile. Nothing depends on that, so their responses are ignored.
            let serial = shared.serials.take(purpose);
            for member in role.map.active().filter(|member| !role.map.witnesses().contains(member)) {
                outbox.priority_rpc(
                    role.peer(member),
                    tags::tag(purpose, serial, member.index()),
                    &self.message,
                );
            }
        }
    }

    fn purpose(&self) -> u8 {
        if self.phase == Phase::Apply { purpose::CUT } else { purpose::STORE }
    }

    /// Has the cut sent to those of `members` that are not this node.
    fn send(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        request: fn(CutMessage) -> Request,
        members: impl Iterator<Item = MemberIndex>,
    ) {
        let (cluster, epoch) = (role.map.cluster, role.map.epoch);
        let request = request(CutMessage { cluster, epoch, cut: self.cut.clone() });
        self.ask(shared, &request, members.filter(|&member| member != role.me));
    }

    fn ask(&mut self, shared: &mut Shared, request: &Request, members: impl Iterator<Item = MemberIndex>) {
        self.message = message::encode(request);
        self.serial = shared.serials.take(self.purpose());
        self.unsent.clear();
        self.unsent.extend(members.map(|member| (member, shared.now)));
        self.undone = self.unsent.len();
    }

    /// Has the spares get the records that the cut changes. This node asks itself like any other.
    fn fetch_images(&mut self, shared: &mut Shared, role: &Role) {
        let cut = Cut { number: self.cut.number, advances: self.cut.advances.clone(), events: Vec::new() };
        let (cluster, epoch) = (role.map.cluster, role.map.epoch);
        self.ask(
            shared,
            &Request::FetchImages(CutMessage { cluster, epoch, cut }),
            role.spares.iter().copied(),
        );
    }

    /// Has every active member keep the cut's events, if the configuration store could not.
    fn preview(&mut self, shared: &mut Shared, role: &Role) {
        self.phase = Phase::Preview;
        if role.map.makes_cuts() && !self.cut.fits_in_store() {
            self.send(shared, role, Request::Preview, role.map.active());
        }
    }

    /// Has the witnesses store the cut. One that only repeats the last may need the configuration store's word instead (C9).
    fn store(&mut self, shared: &mut Shared, role: &Role, applier: &mut Applier) {
        self.phase = Phase::Store;
        if role.map.makes_cuts() {
            self.send(shared, role, Request::Store, role.map.witnesses().iter().copied());
            self.storing.extend(self.unsent.iter().map(|&(member, _)| member));
            assert!(applier.store(role, self.cut.clone()), "the sequencer's own cut follows from its last");
        } else if role.map.reads_ask_store() && Rule::C9.holds() {
            shared.vouchers.asked += 1;
            shared.wake = shared.now;
        }
    }

    /// Has every active member apply the cut.
    fn commit(&mut self, shared: &mut Shared, role: &Role, applier: &mut Applier) {
        self.phase = Phase::Apply;
        self.send(shared, role, Request::Apply, role.map.active());
        role.map.active().for_each(|member| shared.cut_delays.gauges[member.index()].ask(shared.clock.now));
        self.count_head_start(shared);
        // This node has the most to do, so it should not also wait for its own agent.
        if role.map.makes_cuts() {
            applier.commit(self.cut.number);
        } else {
            applier.repeat_last_cut(shared, role, &self.cut);
        }
        shared.wake = shared.now;
    }
}
