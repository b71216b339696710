//! When a transaction that keeps losing queues for a *turn*, in which no other writer changes what it reads.

use crate::reserving::PARTING_PATIENCE;
use crate::{Client, Error, Handover, Outcome, Result, Update};
use farline_protocol::Time;
use farline_protocol::model::table::Place;
use farline_protocol::model::update::{Action, Step};
use farline_protocol::timing::TURN_MAX;
use farline_protocol::wire::forwarding::Errand;
use std::collections::{HashMap, HashSet};
use std::time::Duration;

/// One loss may be bad luck, and a turn costs more than a try.
const LOSSES_BEFORE_TURN: u32 = 2;
/// One that loses even in its turn leaves the records to the others for so many times as long as that can have lasted.
const OTHERS_SHARE: u32 = 3;

/// A turn for which a transaction has waited so many times as long as it lasted has come after several others.
const CROWDED_RATIO: u32 = 2;

/// The records at which a client's last transaction has met a queue. The next one would almost surely lose there too, and its tries
/// would take cuts from those whose turn it is.
#[derive(Debug, Default)]
pub(crate) struct Crowded {
    places: HashSet<Place>,
    /// That queue may have gone by then.
    until: Time,
}

/// How one transaction has fared so far.
#[derive(Debug, Default)]
pub(crate) struct Contest {
    pub losses: u32,
    /// The records at which it has yet to ask for a turn.
    wanted: Option<Update>,
    /// Since when it has had a turn, or has been asking for one.
    turn: Option<Time>,
    /// How long it has waited for that.
    waited: Duration,
    next_turn: Time,
    run_began: Time,
    /// Whether its last run would have outlasted one. That would keep the others waiting in vain.
    is_too_slow: bool,
}

impl Contest {
    /// Waits for the transaction's turn, if it is time for one.
    pub fn await_turn(&mut self, client: &mut Client, handover: Handover) -> Result<()> {
        if let Some(wanted) = self.wanted.take() {
            let asked = *self.turn.insert(client.connection.now());
            _ = client.run_errand(Errand::AwaitTurn, Some(handover), &wanted)?;
            self.waited = *self.turn.insert(client.connection.now()) - asked;
        }
        Ok(())
    }

    pub fn begin_run(&mut self, now: Time) {
        self.run_began = now;
    }

    /// Whether the next run does not begin with that.
    pub fn is_left_to_chance(&self) -> bool {
        self.wanted.is_none()
    }

    /// Returns whether the update has committed. If not, the transaction must run again.
    pub fn commit(&mut self, client: &mut Client, handover: Handover, update: &Update) -> Result<bool> {
        let errand = if self.turn.is_some() { Errand::UpdateInTurn } else { Errand::Update };
        self.is_too_slow = client.connection.now() - self.run_began >= TURN_MAX;
        let tested = || update.steps.iter().filter(|step| step.change().is_none()).map(|step| step.place);
        let Crowded { places, until } = std::mem::take(&mut client.crowded);
        if self.run_began < until && !self.is_too_slow && tested().any(|place| places.contains(&place)) {
            self.wanted = Some(records_of(update));
            return Ok(false);
        }
        let has_committed = client.run_errand(errand, Some(handover), update)? == Outcome::Committed;
        let (turn, now) = (self.turn.take(), client.connection.now());
        if !has_committed {
            self.losses += 1;
            // However long the transaction was delayed, as by a failover, the records were the others' once its turn had ended.
            let after_others_share = |began: Time| began + (1 + OTHERS_SHARE) * (now - began).min(TURN_MAX);
            self.next_turn = turn.map_or(self.next_turn, after_others_share);
            self.wanted = (self.losses >= LOSSES_BEFORE_TURN && !self.is_too_slow && now >= self.next_turn)
                .then(|| records_of(update));
        } else if turn.is_some_and(|began| self.waited > CROWDED_RATIO * (now - began)) {
            client.crowded = Crowded { places: tested().collect(), until: now + self.waited };
        }
        Ok(has_committed)
    }

    /// Whichever step meets the deadline, it is the losses that have taken the time.
    pub fn explain(&self, error: Error) -> Error {
        let (Error::TimedOut(last), losses @ 1..) = (&error, self.losses) else { return error };
        let mut reason =
            format!("other updates kept changing what the transaction read, so it lost {losses} of its runs");
        if self.is_too_slow {
            reason +=
                &format!(", and it needs longer than the {TURN_MAX:?} for which they can be kept waiting");
        }
        Error::TimedOut(if last.is_empty() { reason } else { format!("{reason}; at the end, {last}") })
    }

    /// Gives back a turn, or a place in the queue, that no commit has used.
    pub fn leave(&self, client: &mut Client) {
        if self.turn.is_some() {
            let deadline = client.connection.deadline_of(PARTING_PATIENCE, Duration::ZERO);
            _ = client.until(deadline).run_errand(Errand::LeaveTurn, None, &Update::new());
        }
    }
}

/// One step for each record that `update` locks or tests. Where a bounded counter is tested, it is that step.
fn records_of(update: &Update) -> Update {
    let (mut wanted, mut positions) = (Update::new(), HashMap::new());
    let is_bound = |step: &Step| matches!(step.action, Action::Bound(..));
    for step in update.steps.iter().filter(|step| step.needs_lock() || is_bound(step)) {
        let position = *positions.entry(step.place).or_insert(wanted.steps.len());
        if position == wanted.steps.len() {
            wanted.steps.push(*step);
        } else if is_bound(step) {
            wanted.steps[position] = *step;
        }
    }
    wanted
}

impl Client {
    fn run_errand(&mut self, errand: Errand, handover: Option<Handover>, update: &Update) -> Result<Outcome> {
        let token = self.awaited_token();
        self.start_errand(errand, token, handover, update)?;
        self.await_update(token)
    }
}
