//! Has the other active members apply the cuts, and keeps track of how far each has come.
//!
//! A member is sent each cut at once, however many it has yet to apply. After a failure it is sent only the first of
//! those, until it has applied that. Cuts go by their position in the epoch, since a map with no cuts repeats one number.

use super::tree::{Report, Tree};
use crate::Time;
use crate::model::activity::{Lag, Waits};
use crate::model::ids::{CutNumber, MemberIndex};
use crate::model::metadata::Cut;
use crate::node::context::{Role, Shared, purpose};
use crate::timing::RETRY_INTERVAL;
use crate::wire::message::{self, CutMessage, Request};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;
use std::collections::VecDeque;
use std::time::Duration;

#[derive(Debug)]
struct Unsettled {
    cut: Cut,
    serial: u32,
    /// The request to apply it, once that has been needed.
    message: Option<Vec<u64>>,
    /// When all were asked, by the failure detector's clock.
    committed_at: Time,
    head_start: Option<HeadStart>,
    /// How many have yet to say that they have applied it.
    lagging: usize,
}

/// The request that has gone to the last witness ahead of the others. It is timed as if it had gone with them.
#[derive(Clone, Copy, Debug)]
struct HeadStart {
    witness: MemberIndex,
    asked_at: Time,
    took: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Progress {
    /// How many cuts it has applied, and how many it has been asked to.
    applied: usize,
    asked: usize,
    /// How many it must have applied to end the exchange that is being timed.
    timed: usize,
    is_failing: bool,
    /// Whether it is in `Applying::due`.
    is_due: bool,
}

#[derive(Debug)]
pub struct Applying {
    unsettled: VecDeque<Unsettled>,
    /// How many cuts have settled, and how many may be applied.
    settled: usize,
    committed: usize,
    /// The last cut that has closed. Each request tells of that.
    pub closed: CutNumber,
    /// How many members are active, besides this one.
    others: usize,
    /// By member.
    progress: Vec<Progress>,
    lags: Vec<Waits>,
    /// The members that may have something to be sent, and when.
    due: Vec<(MemberIndex, Time)>,
    tree: Tree,
}

impl Applying {
    pub fn new(role: &Role) -> Applying {
        Applying {
            unsettled: VecDeque::new(),
            settled: 0,
            committed: 0,
            closed: role.map.began,
            others: role.map.active().count() - 1,
            progress: vec![Progress::default(); role.map.members.len()],
            lags: vec![Waits::default(); role.map.members.len()],
            due: Vec::new(),
            tree: Tree::new(role),
        }
    }

    /// How many cuts have yet to settle.
    pub fn len(&self) -> usize {
        self.unsettled.len()
    }

    /// One of those, and how many members have yet to apply it.
    pub fn get(&self, index: usize) -> Option<(&Cut, usize)> {
        self.unsettled.get(index).map(|it| (&it.cut, it.lagging))
    }

    pub fn cuts_behind(&self, member: MemberIndex) -> usize {
        self.committed.saturating_sub(self.progress[member.index()].applied)
    }

    /// How many of the first so many unsettled `cuts` a member has yet to apply.
    pub fn lacks_of(&self, member: MemberIndex, cuts: usize) -> usize {
        (self.settled + cuts).saturating_sub(self.progress[member.index()].applied)
    }

    pub fn lags(&self, role: &Role) -> Vec<Lag> {
        let lag = |index: MemberIndex| {
            let (member, cuts) = (&role.map.members[index.index()], self.lags[index.index()].clone());
            Lag { address: member.address, machine: member.machine.clone(), cuts }
        };
        role.map.active().filter(|&member| member != role.me).map(lag).collect()
    }

    /// Takes a cut that may not be applied yet.
    pub fn add(&mut self, shared: &mut Shared, cut: Cut) {
        let (serial, lagging) = (shared.serials.take(purpose::CUT), self.others);
        self.unsettled.push_back(Unsettled {
            cut,
            serial,
            message: None,
            committed_at: Time::ZERO,
            head_start: None,
            lagging,
        });
    }

    /// Has everybody apply it.
    pub fn commit(&mut self, shared: &mut Shared, role: &Role, outbox: &mut Outbox) {
        let Unsettled { cut, committed_at, head_start, .. } =
            &mut self.unsettled[self.committed - self.settled];
        let has_caught_up = |member: MemberIndex| self.progress[member.index()].applied == self.committed;
        for member in
            self.tree.spread(shared, role, outbox, (self.committed, cut, self.closed), has_caught_up)
        {
            self.progress[member.index()].asked = self.committed + 1;
        }
        *committed_at = shared.clock.now;
        self.committed += 1;
        let gauges = &mut shared.cut_delays.gauges;
        role.map.active().for_each(|member| gauges[member.index()].ask(shared.clock.now));
        self.progress.iter_mut().filter(|it| it.timed <= it.applied).for_each(|it| it.timed = self.committed);
        if let Some(HeadStart { witness, took: Some(took), .. }) = *head_start {
            gauges[witness.index()].respond_after(took);
        }
        role.map
            .active()
            .filter(|&member| member != role.me)
            .for_each(|member| self.plan(member, shared.now));
    }

    /// Asks the last witness that has yet to store the open cut to apply it. It stores the cut first, and then all three
    /// have (C2). So a witness that is far away costs each cut one trip, and not two.
    pub fn give_head_start(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        outbox: &mut Outbox,
        witness: MemberIndex,
    ) {
        let Progress { asked, is_failing, .. } = self.progress[witness.index()];
        if asked == self.committed && !is_failing {
            self.unsettled[self.committed - self.settled].head_start =
                Some(HeadStart { witness, asked_at: shared.clock.now, took: None });
            self.send(role, outbox, witness, self.committed + 1);
        }
    }

    /// The oldest cut, if everybody has applied it.
    pub fn take_applied(&mut self) -> Option<Cut> {
        let Unsettled { cut, .. } = self.unsettled.pop_front_if(|it| it.lagging == 0)?;
        self.settled += 1;
        Some(cut)
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, is_done: impl Fn() -> bool) {
        let Some(index) = self.unsettled.iter().rposition(|it| it.serial == label.serial) else { return };
        let member = MemberIndex(label.part as u16);
        if is_done() {
            self.note_applied(shared, member, self.settled + index);
        } else if self.progress[label.part].applied <= self.settled + index {
            self.progress[label.part].is_failing = true;
            self.ask_again(member, shared.now + RETRY_INTERVAL);
        }
    }

    /// Takes the answer of a branch's head.
    pub fn on_report(&mut self, shared: &mut Shared, label: Label, applied: &[MemberIndex]) {
        if let Some(Report { position, applied, left }) = self.tree.on_response(shared.now, label, applied) {
            applied.into_iter().for_each(|member| self.note_applied(shared, member, position));
            left.into_iter().for_each(|member| self.ask_again(member, shared.now));
        }
    }

    fn ask_again(&mut self, member: MemberIndex, moment: Time) {
        let progress = &mut self.progress[member.index()];
        progress.asked = progress.applied;
        self.plan(member, moment);
    }

    fn note_applied(&mut self, shared: &mut Shared, member: MemberIndex, position: usize) {
        let progress = &mut self.progress[member.index()];
        if position < progress.applied {
            return;
        }
        let (first, index) = (progress.applied - self.settled, position - self.settled);
        // It applies them in order.
        for (position, it) in (progress.applied..).zip(self.unsettled.range_mut(first..=index)) {
            it.lagging -= 1;
            let asked_at = it.head_start.filter(|it| it.witness == member).map(|it| it.asked_at);
            if let Some(asked_at) = asked_at.or((position < self.committed).then_some(it.committed_at)) {
                self.lags[member.index()].note(shared.clock.now - asked_at);
            }
        }
        progress.applied = self.settled + index + 1;
        progress.asked = progress.asked.max(progress.applied);
        let was_failing = std::mem::take(&mut progress.is_failing);
        if progress.applied >= progress.timed {
            self.time(shared, member, index);
        }
        if was_failing {
            self.plan(member, shared.now);
        }
    }

    /// Notes how long a member has taken over the unsettled cut at `index`. It is timed over one whole cut after another, so
    /// one that lags steadily does not pass for prompt, and the cuts that have queued behind one hiccup count only once.
    fn time(&mut self, shared: &mut Shared, member: MemberIndex, index: usize) {
        let (gauge, progress) =
            (&mut shared.cut_delays.gauges[member.index()], &mut self.progress[member.index()]);
        match self.unsettled[index].head_start.as_mut().filter(|it| it.witness == member) {
            Some(HeadStart { asked_at, took, .. }) => {
                gauge.respond_after(*took.insert(shared.clock.now - *asked_at))
            }
            None => gauge.respond(shared.clock.now),
        }
        if progress.applied < self.committed {
            progress.timed = self.committed;
            gauge.ask(self.unsettled[self.committed - self.settled - 1].committed_at);
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, role: &Role, outbox: &mut Outbox) {
        self.tree.take_overdue(shared).into_iter().for_each(|member| self.ask_again(member, shared.now));
        let mut due = std::mem::take(&mut self.due);
        for (member, _) in due.extract_if(.., |&mut (_, moment)| shared.is_due(moment)) {
            let Progress { applied, is_failing, is_due, .. } = &mut self.progress[member.index()];
            *is_due = false;
            let end = if *is_failing { self.committed.min(*applied + 1) } else { self.committed };
            self.send(role, outbox, member, end);
        }
        self.due = due;
    }

    fn plan(&mut self, member: MemberIndex, moment: Time) {
        if !std::mem::replace(&mut self.progress[member.index()].is_due, true) {
            self.due.push((member, moment));
        }
    }

    /// Asks a member to apply the cuts before `end`, unless it has been asked.
    fn send(&mut self, role: &Role, outbox: &mut Outbox, member: MemberIndex, end: usize) {
        let asked = &mut self.progress[member.index()].asked;
        while *asked < end {
            let Unsettled { cut, serial, message, .. } = &mut self.unsettled[*asked - self.settled];
            let encode =
                || message::encode(&Request::Apply(CutMessage::new(&role.map, cut.clone(), self.closed)));
            let tag = tags::tag(purpose::CUT, *serial, member.index());
            outbox.priority_rpc(role.peer(member), tag, message.get_or_insert_with(encode));
            *asked += 1;
        }
    }
}
