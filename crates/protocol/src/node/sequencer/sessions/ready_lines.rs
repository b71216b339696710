//! Reads the writers' ready lines: which batches are ready, and how long ago each writer is known to have run.

use super::Sessions;
use super::petitions::{self, Taken};
use crate::model::activity::Statistics;
use crate::model::bounded::TAKEN_RULING_BYTES_MAX;
use crate::model::ids::{BatchNumber, WriterId};
use crate::model::metadata::{Advance, Event};
use crate::model::stages::StageTimes;
use crate::node::arbiter::Obstacle;
use crate::node::context::Shared;
use crate::node::live_clock::LiveClock;
use crate::node::sequencer::draft::Draft;
use crate::timing::{ASSURANCE_MAX, PATIENCE, READY_AGE_MAX};
use crate::wire::heartbeat::Heartbeat;
use crate::wire::inbox::Session;
use crate::wire::layout::control;
use farline_verbs::rules::Rule;

impl Sessions {
    /// Includes every batch that is ready, and returns the writers that have been silent for too long.
    pub(super) fn take_ready_lines(&mut self, shared: &mut Shared, draft: &mut Draft) -> Vec<WriterId> {
        let (now, totals) = (shared.now, &mut shared.totals);
        // R13: a line that is read later may bring an update that began over 2 s after another's writer had stopped.
        let has_stood_still = || LiveClock::read(shared.live_clock.as_ref(), now) >= now + ASSURANCE_MAX;
        let (mut silent, mut advances, mut learnt) = (Vec::new(), Vec::new(), Vec::new());
        self.room.begin_cut(self.writers.len());
        let has_shared_room = petitions::has_shared_room(draft.metadata);
        // R13: no lock keeps a change of a counter from overtaking the combiner's.
        let would_overtake = self.leaves_out_an_overdue_update(now, draft) && Rule::R13.holds();
        for (&writer_id, watched) in &mut self.writers {
            if watched.awaits_welcome(now) {
                continue;
            }
            let line @ [incarnation, ready, outcomes_taken, heartbeat, ..] =
                self.control.read_line(control::ready(writer_id));
            let told @ Heartbeat { ready_bytes, .. } = Heartbeat::from_line(line);
            let is_own = incarnation == watched.incarnation.0;
            if is_own {
                watched.hear(now, told);
            }
            // Its writer may have stopped long ago. If not, the next line will say the same, with a newer reading.
            let is_old = now > watched.counted_from() + READY_AGE_MAX;
            let is_news = is_own && !is_old && heartbeat != watched.heartbeat;
            if is_news {
                (watched.heartbeat, watched.heard) = (heartbeat, self.running.max(watched.heard));
            }
            if self.running >= watched.heard + PATIENCE
                || (is_old && draft.combiner.has_undecided(watched.incarnation))
            {
                silent.push(writer_id);
                continue;
            }
            if !(is_news || (watched.is_put_off && !is_old)) {
                continue;
            }
            if !self.room.may_name(writer_id) {
                watched.is_put_off = true;
                continue;
            }
            // It knows its new incarnation only from the answer that brought the account of the last.
            learnt.extend(watched.previous.take());
            let reported = BatchNumber(ready.saturating_sub(told.unreported.into()));
            let taken_bytes = draft.metadata.sessions[&writer_id].1.ruling_bytes(reported);
            if is_own && taken_bytes > if has_shared_room { TAKEN_RULING_BYTES_MAX } else { 0 } {
                draft.record(Event::RulingsTaken(writer_id, reported));
            }
            let (writer, session_outcome) = (
                Session { writer_id, incarnation: watched.incarnation },
                &draft.metadata.sessions[&writer_id].1,
            );
            watched.is_put_off = ready > session_outcome.last_batch.0
                && (would_overtake || has_stood_still() || !self.room.take(writer_id, ready_bytes));
            let most =
                if self.is_throttled || watched.is_put_off { 0 } else { draft.room_for_batches(writer_id) };
            let (last_batch, has_taken_more) =
                (session_outcome.last_batch, outcomes_taken > session_outcome.outcomes_taken);
            let wanted = BatchNumber(ready.min(last_batch.0 + most));
            // A full log holds no batch back that the spares have been asked for, since they keep its images meanwhile.
            let imaged = if watched.is_put_off { wanted } else { self.imaging.pursue(writer, wanted) };
            watched.is_put_off |= imaged < wanted;
            let batches = (writer, last_batch.0 + 1..=ready.min(imaged.0));
            let Taken { last: batch, obstacle, has_guarded } = watched.docket.take(
                draft,
                (&self.control, &self.inboxes),
                (&mut self.room.rulings, has_shared_room),
                totals,
                batches,
            );
            if watched.docket.expects_petitions {
                self.looking_ahead.next.get_or_insert(now);
            }
            watched.is_put_off |= obstacle.is_some();
            watched.has_guarded |= has_guarded;
            silent.extend((obstacle == Some(Obstacle::Malformed)).then_some(writer_id));
            if batch > last_batch {
                draft.has_edits |= ready.saturating_sub(told.unedited.into()) > last_batch.0;
                self.settling.note(watched.counted_from());
                let statistics = Statistics::from_line(line);
                totals.hear(std::mem::replace(&mut watched.statistics, statistics), statistics);
                let take = |line: &mut [u64; 8]| {
                    watched.beside = StageTimes::beside(*line).or(watched.beside);
                    let added = StageTimes::from_line(std::mem::take(line));
                    (totals.stages, watched.stages) = (totals.stages + added, watched.stages + added);
                };
                self.control.change_line(control::stages(writer_id), take);
            }
            if batch > last_batch || has_taken_more {
                advances.push(Advance { writer_id, batch, outcomes_taken });
            }
        }
        advances.into_iter().for_each(|advance| draft.advance(advance));
        learnt.into_iter().for_each(|writer| draft.record(Event::Forget(writer)));
        silent
    }
}
