//! Tells the writers what a closed cut has of theirs, in memory that they READ: their last batch, and the combiner's outcomes.
//! When the cut has settled it tells them that too, since they may then use its batches' places again (D5).

use super::sessions::Sessions;
use crate::model::ids::WriterId;
use crate::model::metadata::{Cut, Event, Metadata};
use crate::node::applier::Applier;
use crate::wire::layout::{self, OUTCOMES, OUTCOMES_BYTES, control};
use farline_verbs::{Memory, Region};
use std::io;
use std::sync::Arc;

#[derive(Debug)]
pub struct Acknowledgements {
    control: Arc<Region>,
    outcomes: Arc<Region>,
}

impl Acknowledgements {
    pub fn new(applier: &Applier, memory: &Memory) -> io::Result<Acknowledgements> {
        let outcomes = Arc::new(Region::sparse(OUTCOMES_BYTES)?);
        memory.register(OUTCOMES, Arc::clone(&outcomes));
        Ok(Acknowledgements { control: Arc::clone(&applier.control), outcomes })
    }

    /// `metadata` is that after the `cut`.
    pub fn issue(&mut self, cut: &Cut, metadata: &Metadata, sessions: &mut Sessions) {
        let mut concerned: Vec<WriterId> = cut.advances.iter().map(|advance| advance.writer_id).collect();
        for event in &cut.events {
            match *event {
                Event::Join(writer_id, _) => concerned.push(writer_id),
                Event::Decided(writer_id, writer, ref outcomes) => {
                    let Some(watched) = sessions.get_mut(writer_id).filter(|it| it.incarnation == writer)
                    else {
                        continue;
                    };
                    for request_outcome in outcomes {
                        let offset = layout::outcome_offset(writer_id, watched.outcomes_issued);
                        self.outcomes.store(offset, request_outcome.to_word());
                        watched.outcomes_issued += 1;
                    }
                    concerned.push(writer_id);
                }
                _ => {}
            }
        }
        // The writer id's last holder can no longer read these: its key is revoked here by now.
        for writer_id in concerned {
            let Some(watched) = sessions.get_mut(writer_id) else { continue };
            let last_batch = metadata.sessions[&writer_id].1.last_batch;
            let words =
                control::acknowledgement_words(last_batch, metadata.last_change, watched.outcomes_issued);
            self.control.write_words(control::acknowledgement(writer_id), &words);
        }
    }

    /// The cuts settle in order. A writer that has left in this one or a later has no more use for the news.
    pub fn settle(&mut self, cut: &Cut, sessions: &mut Sessions) {
        for advance in &cut.advances {
            if sessions.get_mut(advance.writer_id).is_some_and(|watched| watched.joined_in < cut.number) {
                self.control.store(control::settled(advance.writer_id), advance.batch.0);
            }
        }
    }
}
