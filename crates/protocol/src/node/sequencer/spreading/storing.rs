//! Makes a cut safe from loss, so that it may be applied.
//!
//! A cut that is too large for the configuration store is shown to every active member, and then the witnesses store it (C2).
//! Of five witnesses, this node and any two others are enough (E8). Those take cuts in order, so they have all earlier ones too.

use crate::Time;
use crate::map::COPIES;
use crate::model::ids::{CutNumber, MemberIndex};
use crate::model::metadata::Cut;
use crate::node::applier::Applier;
use crate::node::context::{Role, Shared, purpose};
use crate::timing::RETRY_INTERVAL;
use crate::wire::message::{self, CutMessage, Request};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;
use farline_verbs::rules::Rule;
use smallvec::SmallVec;

/// What the members are being asked to do with the cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Preview,
    Store,
}

#[derive(Debug, Default)]
pub struct Storing {
    phase: Phase,
    /// The last cut that had closed when this one was made.
    closed: CutNumber,
    serial: u32,
    message: Vec<u64>,
    /// The members to which `message` has yet to be sent, and when.
    unsent: Vec<(MemberIndex, Time)>,
    /// How many more of them must say that they have done it.
    undone: usize,
    /// The witnesses that have yet to say that they have stored it.
    witnesses: SmallVec<[MemberIndex; COPIES + 1]>,
}

impl Storing {
    pub fn new(shared: &mut Shared, role: &Role, cut: &Cut, closed: CutNumber) -> Storing {
        let mut storing = Storing { closed, ..Storing::default() };
        if role.map.makes_cuts() && role.lagging_max == 0 && !cut.fits_in_store() {
            let others = role.map.active().filter(|&member| member != role.me);
            storing.ask(shared, Request::Preview(CutMessage::new(&role.map, cut.clone(), closed)), others);
        }
        storing
    }

    /// The witness without which the cut is not stored, if there is just one.
    pub fn last_witness(&self) -> Option<MemberIndex> {
        self.witnesses.first().copied().filter(|_| self.witnesses.len() == 1)
    }

    pub fn awaits_only_the_store(&self) -> bool {
        self.phase == Phase::Store && self.undone == 0
    }

    pub fn on_response(&mut self, shared: &Shared, label: Label, is_done: impl Fn() -> bool) {
        if label.serial != self.serial || self.undone == 0 {
            return;
        }
        if is_done() {
            self.undone -= 1;
            self.witnesses.retain(|member| member.index() != label.part);
        } else {
            self.unsent.push((MemberIndex(label.part as u16), shared.now + RETRY_INTERVAL));
        }
    }

    /// Returns whether the cut can no longer be lost. In a small cluster, the members that `keep_up` are sent it
    /// together with the witnesses, unless there is little to plan.
    pub fn drive(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        applier: &mut Applier,
        outbox: &mut Outbox,
        cut: &Cut,
        keeps_up: impl Fn(MemberIndex) -> bool,
    ) -> bool {
        let is_new = self.phase == Phase::Preview && self.undone == 0;
        if is_new {
            self.store(shared, role, applier, cut);
        }
        // C2: nobody applies a cut until it can no longer be lost.
        let is_stored = self.phase == Phase::Store && (self.undone == 0 || !Rule::C2.holds());
        if is_stored && !(role.map.reads_ask_store() && shared.vouchers.are_awaited()) {
            return true;
        }
        let mut send = |serial, member: MemberIndex| {
            outbox.priority_rpc(
                role.peer(member),
                tags::tag(purpose::STORE, serial, member.index()),
                &self.message,
            );
        };
        for (member, _) in self.unsent.extract_if(.., |&mut (_, moment)| shared.is_due(moment)) {
            send(self.serial, member);
        }
        if is_new && role.map.makes_cuts() && !role.is_large && applier.are_cuts_large() {
            // The others can plan the cut meanwhile. Nothing depends on that, so their responses are ignored.
            let serial = shared.serials.take(purpose::STORE);
            let others = role.map.active().filter(|member| !role.map.witnesses().contains(member));
            others.filter(|&member| keeps_up(member)).for_each(|member| send(serial, member));
        }
        false
    }

    fn ask(&mut self, shared: &mut Shared, request: Request, members: impl Iterator<Item = MemberIndex>) {
        self.message = message::encode(&request);
        self.serial = shared.serials.take(purpose::STORE);
        self.unsent.clear();
        self.unsent.extend(members.map(|member| (member, shared.now)));
        self.undone = self.unsent.len();
    }

    /// Has the witnesses store the cut. One that only repeats the last may need the configuration store's word instead (C9).
    fn store(&mut self, shared: &mut Shared, role: &Role, applier: &mut Applier, cut: &Cut) {
        self.phase = Phase::Store;
        if role.map.makes_cuts() {
            self.witnesses.extend(role.map.witnesses().iter().copied().filter(|&member| member != role.me));
            let others = self.witnesses.clone().into_iter();
            self.ask(shared, Request::Store(CutMessage::new(&role.map, cut.clone(), self.closed)), others);
            self.undone -=
                role.map.spare_witnesses() + usize::from(role.lagging_max > 0 && !Rule::E8.holds());
            assert!(applier.store(role, cut.clone()), "the sequencer's own cut follows from its last");
        } else if role.map.reads_ask_store() && Rule::C9.holds() {
            shared.vouchers.asked += 1;
            shared.wake = shared.now;
        }
    }
}
