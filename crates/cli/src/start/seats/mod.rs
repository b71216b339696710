//! Which change of etcd's members one supervisor should make next. This has no sockets and no clock.
//!
//! The aim is five votes, spread over as many machines as there are. The way there follows four rules:
//!
//! - A member joins as a learner, of which etcd allows one at a time, and gets its vote once it serves. So machines that
//!   start together take turns, and one that fails on its way in costs no quorum.
//! - A voter that serves is removed only after its successor has a vote, or if none is to be expected, and only while all
//!   the others serve.
//! - A voter that has gone is removed first, which can only make the quorum easier to reach.
//! - A removal is entered in the ledger before it is made, by compare-and-swap, and any supervisor finishes it before
//!   another voter that serves is removed. So removals take turns, without a lock that could be lost.

pub mod notes;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use farline_config::{EtcdMember, Roll, SEATS, Service, spare_machines};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Nothing falls to this supervisor.
    Rest,
    /// It is to have a vote, but must wait its turn.
    Wait,
    Join,
    Promote(EtcdMember),
    Remove(EtcdMember),
    /// Its member has been removed, and the others have served a read since. So its data is of no more use.
    Forget,
}

/// The supervisor that decides.
pub struct Own<'a> {
    /// Its member's address, if it has one.
    pub peer: SocketAddr,
    pub machine: &'a str,
    /// Whether it has a member's process or data.
    pub has_member: bool,
    /// Whether that member will never serve again.
    pub is_broken: bool,
    /// Whether its node has been drained.
    pub is_leaving: bool,
    /// One whose members keep failing lets others go first.
    pub may_join: bool,
}

/// What it knows of the others.
pub struct Scene<'a> {
    pub roll: &'a Roll,
    /// The ids of the members that serve.
    pub serving: BTreeSet<u64>,
    /// The machine of each supervisor that has no vote, and can be expected to ask for one.
    pub expected: &'a [String],
    /// The nodes that are being drained, and still serve. That may last, so their members make way only for a successor.
    pub draining: &'a [SocketAddr],
}

/// Those of `machines`, by index, that should have a vote. Where it makes no difference, the earlier have it.
fn strongest(machines: &[String]) -> Vec<usize> {
    let mut counts = BTreeMap::<&str, usize>::new();
    let mut ranked = Vec::from_iter(machines.iter().enumerate().map(|(index, machine)| {
        (*counts.entry(machine).and_modify(|earlier| *earlier += 1).or_default(), index)
    }));
    ranked.sort_unstable();
    ranked.truncate(SEATS);
    let spare =
        |chosen: &[(usize, usize)]| spare_machines(chosen.len(), chosen.iter().map(|it| &*machines[it.1]));
    // Four votes on three machines would depend on the one that has two.
    let one_each = &ranked[..counts.len().min(SEATS)];
    let chosen = if spare(one_each) > spare(&ranked) { one_each } else { &ranked };
    chosen.iter().map(|it| it.1).collect()
}

impl Scene<'_> {
    pub fn next_step(&self, own: &Own) -> Step {
        let is_another_alone =
            matches!(Vec::from_iter(self.roll.voters())[..], [only] if only.peer != own.peer);
        match self.wanted_step(own) {
            // The first machine's disk must show that its member has company, before that is so.
            Step::Promote(_) if is_another_alone => Step::Wait,
            step => step,
        }
    }

    fn wanted_step(&self, own: &Own) -> Step {
        match self.roll.members.iter().find(|it| it.peer == own.peer) {
            // One that has forgotten its votes must come back as another.
            Some(member) if !own.has_member || own.is_broken => self.removal(member).unwrap_or(Step::Wait),
            Some(member) => {
                let awaits_vote = member.is_learner && self.would_seat(&[own.machine.into()]);
                self.duty().unwrap_or(if awaits_vote { Step::Wait } else { Step::Rest })
            }
            None if own.has_member => Step::Forget,
            None if own.may_join && !own.is_leaving => self.way_in(own.machine.into()),
            None => Step::Rest,
        }
    }

    /// The voter that is asked to remove `member`, and takes over the lead from it.
    pub fn heir(&self, member: &EtcdMember) -> Option<&EtcdMember> {
        self.roll.voters().filter(|&it| it != member && self.serves(it)).max_by_key(|it| self.stays(it))
    }

    /// What any supervisor with a member sees to.
    fn duty(&self) -> Option<Step> {
        let dismissed = Vec::from_iter(self.roll.members.iter().filter(|it| self.roll.seat(it).is_dismissed));
        (dismissed.iter().find_map(|it| self.removal(it)))
            .or_else(|| self.see_to_learner())
            .or_else(|| self.gone().filter(|_| self.is_better_without_gone()).and_then(|it| self.removal(it)))
            .or_else(|| self.surplus().filter(|_| dismissed.is_empty()).and_then(|it| self.removal(it)))
    }

    fn see_to_learner(&self) -> Option<Step> {
        let learner = self.learner()?;
        let is_wanted = self.would_seat(&[self.roll.machine(learner)]);
        if !self.stays(learner) || (!is_wanted && self.seated_with(&[]).len() == SEATS) {
            return self.removal(learner);
        }
        self.promotion(learner).filter(|_| is_wanted)
    }

    fn way_in(&self, machine: String) -> Step {
        let is_wanted = self.would_seat(std::slice::from_ref(&machine));
        let step = match self.learner().map(|it| (it, self.roll.machine(it))) {
            None if is_wanted => match self.gone() {
                Some(gone) => self.removal(gone),
                None => (!self.is_overfull()).then_some(Step::Join),
            },
            // A fourth vote on three machines is of use only with a fifth. So it waits for that as a learner.
            None if self.seated_with(&[]).len() < SEATS => Some(Step::Join),
            Some((learner, its)) if is_wanted => self.removal(learner).filter(|_| !self.would_seat(&[its])),
            Some((learner, its)) if self.would_seat(&[its.clone(), machine]) => self.promotion(learner),
            _ => Some(Step::Rest),
        };
        step.unwrap_or(Step::Wait)
    }

    /// Otherwise those that have gone keep their seats until a successor comes, since they may return.
    fn is_better_without_gone(&self) -> bool {
        self.is_overfull()
            || self.unwanted().next().is_some()
            || self.spare_among(|it| !self.is_gone(it)) > self.spare_among(|_| true)
    }

    /// The voter to remove next though it has not gone, if its time has come.
    fn surplus(&self) -> Option<&EtcdMember> {
        let unwanted = Vec::from_iter(self.unwanted());
        let staying = self.staying_voters().count();
        let awaits_successor = self.seated_with(self.expected).iter().any(|&index| index >= staying);
        let can_shrink = !awaits_successor && self.spare_among(|it| !unwanted.contains(&it)) > 0;
        let least_needed = |&member: &&EtcdMember| (self.spare_among(|it| it != member), !self.stays(member));
        let may_go =
            |it: &&EtcdMember| self.is_overfull() || (can_shrink && !self.draining.contains(&it.node()));
        unwanted.iter().copied().filter(may_go).max_by_key(least_needed)
    }

    /// The voters that have not gone, but are leaving or are not among the strongest.
    fn unwanted(&self) -> impl Iterator<Item = &EtcdMember> {
        let staying = Vec::from_iter(self.staying_voters());
        let wanted = Vec::from_iter(self.seated_with(&[]).into_iter().map(|index| staying[index]));
        self.roll.voters().filter(move |it| !wanted.contains(it) && !self.is_gone(it))
    }

    /// Every removal passes through here.
    fn removal(&self, member: &EtcdMember) -> Option<Step> {
        let others = Vec::from_iter(self.roll.voters().filter(|&it| it != member));
        let serving = others.iter().filter(|it| self.serves(it)).count();
        let takes_a_vote = !member.is_learner && self.serves(member);
        let is_safe = serving > others.len() / 2 && (!takes_a_vote || serving == others.len());
        is_safe.then(|| Step::Remove(member.clone()))
    }

    fn promotion(&self, learner: &EtcdMember) -> Option<Step> {
        (self.serves(learner) && self.stays(learner) && !self.is_overfull())
            .then(|| Step::Promote(learner.clone()))
    }

    /// The [`strongest`] of the voters that stay, followed by members on these machines.
    fn seated_with(&self, newcomers: &[String]) -> Vec<usize> {
        let machines = self.staying_voters().map(|it| self.roll.machine(it)).chain(newcomers.iter().cloned());
        strongest(&Vec::from_iter(machines))
    }

    /// Whether members on these machines would all deserve a vote.
    fn would_seat(&self, newcomers: &[String]) -> bool {
        let staying = self.staying_voters().count();
        self.seated_with(newcomers).iter().filter(|&&index| index >= staying).count() == newcomers.len()
    }

    /// How many machines etcd could lose if it had only these of its voters.
    fn spare_among(&self, is_kept: impl Fn(&EtcdMember) -> bool) -> usize {
        let kept = Vec::from_iter(self.roll.voters().filter(|it| is_kept(it)));
        let machines =
            Vec::from_iter(kept.iter().filter(|it| self.serves(it)).map(|it| self.roll.machine(it)));
        spare_machines(kept.len(), machines.iter().map(String::as_str))
    }

    fn staying_voters(&self) -> impl Iterator<Item = &EtcdMember> {
        self.roll.voters().filter(|it| self.stays(it))
    }

    fn learner(&self) -> Option<&EtcdMember> {
        self.roll.members.iter().find(|it| it.is_learner)
    }

    fn gone(&self) -> Option<&EtcdMember> {
        self.roll.voters().find(|it| self.is_gone(it))
    }

    fn is_overfull(&self) -> bool {
        self.roll.voters().count() > SEATS
    }

    fn stays(&self, member: &EtcdMember) -> bool {
        let seat = self.roll.seat(member);
        !seat.is_leaving && !seat.is_dismissed && !self.is_gone(member)
    }

    fn is_gone(&self, member: &EtcdMember) -> bool {
        self.roll.seat(member).service == Service::Gone && !self.serves(member)
    }

    fn serves(&self, member: &EtcdMember) -> bool {
        self.serving.contains(&member.id)
    }
}
