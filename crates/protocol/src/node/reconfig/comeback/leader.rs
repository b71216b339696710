//! The node that looks for a way back, and begins a round when it has found one.

use super::findings::{Findings, list};
use super::muster::{ADDRESSES_MAX, Muster};
use super::round::{Round, Setback};
use crate::Time;
use crate::map::Configuration;
use crate::node::context::Shared;
use crate::node::reconfig::store::ConfigStore;
use crate::timing::{LEADER_PATIENCE, POLL_INTERVAL, SILENCE_LIMIT};
use crate::wire::comeback::{Order, Phase, Prospect};
use farline_verbs::Outbox;

pub const FINDING: &str = "the nodes are finding each other";
/// The pause after a round that has failed doubles so many times. Each round uses up the numbers of two histories.
const DOUBLINGS_MAX: u32 = 6;

#[derive(Debug, Default)]
pub struct Leader {
    pub muster: Muster,
    pub prospect: Prospect,
    /// An operator's, and when it was last repeated.
    order: Option<(Time, Order)>,
    round: Option<Round>,
    /// How many rounds have failed, why the last did, whether that is lasting, and when the next may begin.
    failures: u32,
    setback: Option<(String, bool, Time)>,
    shard_count_min: u16,
    next_look: Time,
}

impl Leader {
    pub fn is_in_round(&self) -> bool {
        self.round.is_some()
    }

    pub fn announce(&self, stored: &Configuration, outbox: &mut Outbox) {
        self.round.iter().for_each(|round| round.announce(stored, outbox));
    }

    pub fn take_order(&mut self, now: Time, order: Order) {
        if self.order.as_ref().is_none_or(|(_, last)| *last != order) {
            // A round that waits for a disk which hangs must give way to an order that names that.
            self.round.iter_mut().for_each(|round| round.hear_of(&order));
            (self.prospect.refusal, self.setback, self.next_look) = (None, None, now);
        }
        self.order = Some((now, order));
    }

    pub fn drive(&mut self, shared: &mut Shared, store: &mut ConfigStore, outbox: &mut Outbox) {
        let now = shared.now;
        if let Some(round) = &mut self.round {
            match round.drive(shared, store, &mut self.muster) {
                Ok(reason) => {
                    self.prospect = {
                        let recovery_loses = round.loses.clone();
                        Prospect { phase: Phase::Recovering, reason, recovery_loses, ..Prospect::default() }
                    }
                }
                Err(Setback { reason, shard_count, is_lasting }) => {
                    tracing::warn!("the recovery must begin again, since {reason}");
                    round.dismiss(&mut self.muster);
                    let pause = SILENCE_LIMIT * (1 << self.failures.min(DOUBLINGS_MAX));
                    (self.round, self.setback, self.failures) =
                        (None, Some((reason, is_lasting, now + pause)), self.failures + 1);
                    (self.shard_count_min, self.next_look) = (shard_count.max(self.shard_count_min), now);
                }
            }
        }
        if self.round.is_none() && now >= self.next_look && !store.is_asked() {
            self.next_look = now + POLL_INTERVAL / 2;
            self.gather(shared, store);
            let prospect = self.look(shared, store);
            if prospect.phase == Phase::Waiting
                && !prospect.is_without_logs
                && prospect.reason != self.prospect.reason
            {
                tracing::warn!(
                    "the cluster does not come back from its disks yet, since {}",
                    prospect.reason
                );
            }
            self.prospect = prospect;
        }
        self.prospect.is_without_logs |= shared.feed.is_none() && self.prospect.phase != Phase::Waiting;
        store.poll_promptly(shared, POLL_INTERVAL);
        self.muster.drive(shared, outbox, &self.prospect);
    }

    /// Finds the nodes, and lets a rival leader find this one.
    fn gather(&mut self, shared: &mut Shared, store: &mut ConfigStore) {
        let (known, me) = (&store.known, shared.me.address);
        let mut addresses = known.addresses();
        addresses.extend(known.founders.iter().map(|it| it.address).chain(known.returning.iter().copied()));
        if !addresses.contains(&me) && known.other_build.is_none() && store.can_swap(shared.now) {
            let earlier = &known.returning[known.returning.len().saturating_sub(ADDRESSES_MAX / 2)..];
            store.swap(shared, Configuration { returning: [earlier, &[me]].concat(), ..known.clone() });
        }
        let receipts = self.muster.present().filter_map(|it| it.stock.as_ref()?.receipt.as_ref());
        let newest = receipts.max_by_key(|receipt| receipt.number);
        addresses.extend(
            newest.iter().flat_map(|it| it.roll.disks().iter().chain(it.former.disks())).map(|it| it.address),
        );
        self.muster.add(shared.clock.now, [me].into_iter().chain(addresses));
    }

    fn look(&mut self, shared: &mut Shared, store: &mut ConfigStore) -> Prospect {
        let (now, stored) = (shared.now, store.known.clone());
        self.order.take_if(|(moment, it)| now >= *moment + LEADER_PATIENCE || it.outage != stored.outage());
        self.setback.take_if(|(.., until)| now >= *until);
        let order = self.order.as_ref().map(|(_, order)| order);
        let findings = Findings::new(&stored, self.muster.present().collect(), self.shard_count_min);
        let reading = |reason: String| Prospect { reason, ..Prospect::default() };
        if let Some(node) = findings.living().find(|it| it.life.is_some_and(|life| life.may_go_on)) {
            return reading(format!("the node at {} may yet find a way to go on", node.member.address));
        }
        let mut unread = findings.unread();
        unread.retain(|address| order.is_none_or(|order| !order.without.contains(address)));
        if !unread.is_empty() {
            return reading(format!("the nodes at {} are reading their disks", list(&unread)));
        } else if let Some((reason, true, _)) = &self.setback {
            let refusal = order.map(|_| reason.clone());
            return Prospect { refusal, recovery_loses: None, ..findings.prospect(reason.clone()) };
        } else if let Some((reason, ..)) = &self.setback {
            return reading(format!("the last try has failed, since {reason}"));
        } else if !store.has_settled() || now < store.proposal_seen_at + SILENCE_LIMIT {
            // C10: members that live may yet put a later map back. A rival's round is left the time to show itself too.
            return reading(FINDING.into());
        }
        match findings.verdict(order) {
            // Only if every member is accounted for can a further node make no difference.
            verdict if !self.muster.is_complete() && (verdict.is_err() || order.is_some()) => {
                reading(FINDING.into())
            }
            Ok(verdict) if store.can_swap(now) => {
                let round =
                    Round::begin(shared, store, &findings, &verdict, order.cloned(), self.shard_count_min);
                self.round = Some(round);
                Prospect { phase: Phase::Recovering, ..reading("a recovery begins".into()) }
            }
            Ok(_) => reading("it waits for the configuration store".into()),
            Err(reason) if order.is_none() => findings.prospect(reason),
            Err(refusal) => {
                let reason = findings.verdict(None).err().unwrap_or_default();
                Prospect { refusal: Some(refusal), ..findings.prospect(reason) }
            }
        }
    }
}
