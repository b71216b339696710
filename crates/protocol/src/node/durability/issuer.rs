//! The sequencer's part: it issues one receipt at a time (P6, P8), finds when that is in force (P7), and what it proves (P9).

use super::changes::Changes;
use super::survey::Survey;
use crate::Time;
use crate::model::ids::{CutNumber, Epoch};
use crate::model::receipt::{Claim, Issue, Receipt, ReceiptNumber};
use crate::timing::{FLOOR_STEPS, RECEIPT_INTERVAL, SILENCE_LIMIT};
use crate::wire::disks::Tidings;
use farline_verbs::rules::Rule;
use std::time::Duration;

/// It ends with its epoch.
#[derive(Debug)]
pub struct Issuer {
    pub epoch: Epoch,
    /// The last receipt that it has seen in the metadata, and since when.
    last: Option<(ReceiptNumber, Time)>,
    /// Whether it has issued one more.
    is_issuing: bool,
    is_last_in_force: bool,
    /// The first receipt in force whose cut is not yet `durable`.
    unpublished: Option<(ReceiptNumber, CutNumber)>,
    /// P9: the last cut that `sync` has asked for, and the last that it may be told of.
    pub asked: Option<CutNumber>,
    pub proven: Option<CutNumber>,
    /// A receipt in force that too few disks have synced, and the cut that it proves once they have.
    pub proving: Option<(ReceiptNumber, CutNumber)>,
    /// Since when the last receipt's cut has not been covered.
    uncovered_since: Option<Time>,
    next_look: Time,
    next_sending: Time,
}

impl Issuer {
    pub fn new(epoch: Epoch) -> Issuer {
        Issuer {
            epoch,
            last: None,
            is_issuing: false,
            is_last_in_force: false,
            unpublished: None,
            asked: None,
            proven: None,
            proving: None,
            uncovered_since: None,
            next_look: Time::ZERO,
            next_sending: Time::ZERO,
        }
    }

    /// For how long the last receipt has been waiting to come into force.
    pub fn waited(&self, now: Time) -> Duration {
        self.last.filter(|_| !self.is_last_in_force).map_or(Duration::ZERO, |(_, since)| now - since)
    }

    /// For how long the members' disks have lacked the last receipt's cut.
    pub fn uncovered_for(&self, now: Time) -> Duration {
        self.uncovered_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// Whether to send the last receipt to all that lack it. The active members have it from its cut, and their disks
    /// are nearly always enough.
    pub fn take_turn_to_send(&mut self, now: Time) -> bool {
        let is_awaited = !self.is_last_in_force || self.unpublished.is_some() || self.proving.is_some();
        let is_due = is_awaited && now >= self.next_sending;
        if is_due {
            self.next_sending = now + SILENCE_LIMIT;
        }
        is_due
    }

    /// Finds how far the `last` receipt has come, and puts that in the `tidings`.
    pub fn confirm(&mut self, now: Time, survey: &Survey, last: &Receipt, tidings: &mut Tidings) {
        if self.last.is_none_or(|(number, _)| number != last.number) {
            (self.last, self.is_issuing, self.is_last_in_force) = (Some((last.number, now)), false, false);
            if self.proving.is_none() {
                self.next_sending = now + SILENCE_LIMIT;
            }
        }
        if !self.is_last_in_force {
            let holders = survey.holders_of(last.number..=last.number);
            self.is_last_in_force =
                last.has_majorities(|disk| holders.contains_key(&disk)) || !Rule::P7.holds();
        }
        if self.is_last_in_force {
            tidings.claim = Some(last.claim);
            let cut =
                last.claim.cut.filter(|&cut| Some(cut) > tidings.durable && !last.names_earlier_history());
            self.unpublished = self.unpublished.or(cut.map(|cut| (last.number, cut)));
        }
        // A majority of three disks is two, and any two may be lost.
        let is_on_three =
            |&mut (number, _): &mut _| survey.is_on_three_machines(number..=last.number) || !Rule::P7.holds();
        tidings.durable = tidings.durable.max(self.unpublished.take_if(is_on_three).map(|(_, cut)| cut));
    }

    /// P9: only a fresh write shows that a disk still works. So the `last` receipt proves a cut only if it was made after
    /// that, and if the `claim` in force is covered by disks which have synced it.
    pub fn prove(&mut self, survey: &Survey, last: &Receipt, changes: &Changes, claim: Option<Claim>) {
        if self.proving.is_none() && self.asked > self.proven && self.is_last_in_force {
            // The cuts between its own and its carrier are as safe, if they have changed nothing.
            let made_after = CutNumber(last.number.carrier.0.saturating_sub(1));
            let cut = last.claim.cut.filter(|_| !last.names_earlier_history());
            let cut = cut.map(|cut| if cut >= changes.latest { made_after.max(cut) } else { cut });
            self.proving = cut.filter(|&cut| Some(cut) > self.proven).map(|cut| (last.number, cut));
        }
        let is_covered = |&mut (number, _): &mut _| {
            claim.and_then(|it| it.cut).is_some_and(|cut| survey.coverage(Some(number)).covers(cut))
                || !Rule::P9.holds()
        };
        self.proven = self.proven.max(self.proving.take_if(is_covered).map(|(_, cut)| cut));
    }

    /// The next receipt, if one is due and would say anything new. It also raises the cut that is `wanted`.
    pub fn issue(
        &mut self,
        (now, floor_lag): (Time, Duration),
        survey: &Survey,
        last: Option<&Receipt>,
        changes: &Changes,
        wanted: &mut CutNumber,
    ) -> Option<Issue> {
        if self.is_issuing || now < self.next_look {
            return None;
        }
        let roll = survey.roll(last).filter(|roll| last.is_none_or(|last| last.roll != *roll));
        // Only other disks could help a receipt that is not in force.
        if roll.is_none() && !self.is_last_in_force {
            return None;
        }
        self.next_look = now + RECEIPT_INTERVAL;
        let (coverage, old) = (survey.coverage(None), last.map(|last| last.claim).unwrap_or_default());
        *wanted = coverage.latest_beginning().min(survey.closed).max(*wanted);
        // With nothing changed, the disks that had its cut may still be replaced one by one.
        let is_uncovered = old.cut.is_some_and(|cut| !coverage.covers(cut));
        self.uncovered_since = is_uncovered.then(|| self.uncovered_since.unwrap_or(now));
        let is_outdated =
            is_uncovered || self.proving.is_some() || old.cut.is_none_or(|cut| cut < changes.latest);
        let covered = is_outdated.then(|| coverage.highest(survey.closed)).flatten();
        let cut = covered.filter(|&cut| cut >= old.floor).max(old.cut);
        // P8: a disk that is short of room cannot wait for the clock.
        let for_room = survey.members().filter_map(|(_, node)| survey.synced(node)?.floor).max();
        let for_room = for_room.unwrap_or_default().min(changes.latest).min(survey.closed);
        let floor = old.floor.max(cut.unwrap_or_default()).max(changes.aged.min(survey.closed)).max(for_room);
        let is_step_due = self.last.is_none_or(|(_, since)| now >= since + floor_lag / FLOOR_STEPS);
        let is_floor_due = for_room > old.floor || (floor > old.floor && is_step_due);
        // Until the former roll is the same, the loss of most of that would stop both `durable` and a recovery.
        let is_roll_changing = roll.is_some() || last.is_some_and(|last| last.former != last.roll);
        // Where anything has changed, a later cut calls for one soon enough.
        let is_asked_for =
            cut >= Some(changes.latest) && last.is_some_and(|it| self.asked >= Some(it.number.carrier));
        self.is_issuing = is_roll_changing || cut > old.cut || is_floor_due || is_asked_for;
        let (map, is_last_in_force) = (survey.map, self.is_last_in_force);
        let map = (map.cluster, map.history, map.epoch);
        self.is_issuing.then_some(Issue { map, claim: Claim { cut, floor }, roll, is_last_in_force })
    }
}
