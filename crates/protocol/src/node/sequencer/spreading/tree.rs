//! In a very large cluster most members get each cut from the [head](crate::node::branch) of their *branch*.
//!
//! This only saves the sequencer messages. A member of which no head gives good news in time is asked directly, until it
//! has caught up. So no promise and no time bound depends on a head.

use crate::Time;
use crate::model::ids::{CutNumber, MemberIndex};
use crate::model::metadata::Cut;
use crate::node::context::{Role, Shared, purpose};
use crate::timing::MARGIN;
use crate::wire::message::{self, CutMessage, Request};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;
use farline_verbs::sizes::TREE_MIN;
use std::collections::VecDeque;
use std::time::Duration;

/// A head has so many times as long as they usually take, and no longer than this.
const PATIENCE_RATIO: u32 = 3;
const PATIENCE_MAX: Duration = Duration::from_millis(150);

/// A cut that a head has yet to report on.
#[derive(Debug)]
struct Errand {
    serial: u32,
    position: usize,
    sent: Time,
    members: Vec<MemberIndex>,
}

#[derive(Debug)]
struct Branch {
    members: Vec<MemberIndex>,
    /// It stays while it has errands, so that the cuts reach each member in order.
    head: MemberIndex,
    successor: Option<MemberIndex>,
    errands: VecDeque<Errand>,
}

/// What has become of the cut at this `position` in the epoch.
#[derive(Debug)]
pub struct Report {
    pub position: usize,
    pub applied: Vec<MemberIndex>,
    /// These are now to be asked directly.
    pub left: Vec<MemberIndex>,
}

#[derive(Debug)]
pub struct Tree {
    branches: Vec<Branch>,
    usual: Duration,
}

impl Tree {
    /// The witnesses are in no branch, since they have enough to do.
    pub fn new(role: &Role) -> Tree {
        let mut members = Vec::from_iter(role.map.active());
        let is_worth_it = members.len() >= TREE_MIN && role.map.makes_cuts();
        members.retain(|member| is_worth_it && !role.map.witnesses().contains(member));
        let branch = |members: &[MemberIndex]| Branch {
            members: members.to_vec(),
            head: members[0],
            successor: None,
            errands: VecDeque::new(),
        };
        let branches = members.chunks(members.len().isqrt().max(1)).map(branch).collect();
        Tree { branches, usual: PATIENCE_MAX / PATIENCE_RATIO }
    }

    /// Sends the heads a cut that may be applied, for the members that have all earlier ones or are getting those from the
    /// same head. Returns these.
    pub fn spread(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        outbox: &mut Outbox,
        (position, cut, closed): (usize, &Cut, CutNumber),
        has_caught_up: impl Fn(MemberIndex) -> bool,
    ) -> Vec<MemberIndex> {
        let mut all = Vec::new();
        for (index, Branch { members, head, successor, errands }) in self.branches.iter_mut().enumerate() {
            let last = errands.back().filter(|last| last.position + 1 == position);
            let follows = |member: &MemberIndex| last.is_some_and(|last| last.members.contains(member));
            let members =
                Vec::from_iter(members.iter().copied().filter(|it| has_caught_up(*it) || follows(it)));
            let Some(&any) = members.first() else { continue };
            if errands.is_empty() {
                *head = successor
                    .take()
                    .into_iter()
                    .chain([*head])
                    .find(|it| members.contains(it))
                    .unwrap_or(any);
            }
            let serial = shared.serials.take(purpose::SPREAD);
            let request = Request::Spread(CutMessage::new(&role.map, cut.clone(), closed), members.clone());
            outbox.priority_rpc(
                role.peer(*head),
                tags::tag(purpose::SPREAD, serial, index),
                &message::encode(&request),
            );
            all.extend(&members);
            errands.push_back(Errand { serial, position, sent: shared.now, members });
        }
        all
    }

    /// Takes a head's answer, which names the members that have `applied` its cut, the quickest first.
    pub fn on_response(&mut self, now: Time, label: Label, applied: &[MemberIndex]) -> Option<Report> {
        let branch = self.branches.get_mut(label.part)?;
        let index = branch.errands.iter().position(|errand| errand.serial == label.serial)?;
        let Errand { position, sent, members, .. } = branch.errands.remove(index)?;
        if applied.is_empty() {
            branch.depose_head();
        } else {
            branch.successor =
                applied.iter().copied().find(|&it| it != branch.head && now - sent > self.usual * 3 / 2);
            self.usual = (15 * self.usual + (now - sent)) / 16;
        }
        let (applied, left): (_, Vec<_>) = members.into_iter().partition(|member| applied.contains(member));
        branch.errands.iter_mut().for_each(|errand| errand.members.retain(|member| !left.contains(member)));
        Some(Report { position, applied, left })
    }

    /// Gives up on the heads that are overdue, and returns the members that are now to be asked directly.
    pub fn take_overdue(&mut self, shared: &mut Shared) -> Vec<MemberIndex> {
        let (patience, mut left) = ((PATIENCE_RATIO * self.usual + MARGIN).min(PATIENCE_MAX), Vec::new());
        for branch in &mut self.branches {
            if branch.errands.front().is_some_and(|oldest| shared.is_due(oldest.sent + patience)) {
                left.extend(branch.errands.drain(..).flat_map(|errand| errand.members));
                branch.depose_head();
                self.usual = (15 * self.usual + patience) / 16;
            }
        }
        left
    }
}

impl Branch {
    fn depose_head(&mut self) {
        self.successor = self.members.iter().copied().cycle().skip_while(|&it| it != self.head).nth(1);
    }
}
