//! A *steward*: one engine in a node, which carries out what the workers on its machine entrust to it (docs/design/stewards.md).
//!
//! It stands between the pipes and an ordinary [`ClientEngine`]. `reads` and `updates` are its two duties, `workers` is what it
//! keeps for each pipe, and `checks` keeps a broken worker from harming the others. The worker's side is in `entrusted`.

mod checks;
mod reads;
mod updates;
mod workers;

pub use workers::WorkerId;

use crate::Time;
use crate::client::{ClientEngine, Counters, Done, Failure};
use crate::model::stages::StageTimes;
use crate::timing::EXPIRY_INTERVAL;
use crate::wire::steward::{self, Duty, Mail, READ_WORDS_MAX, ROWS_MAX, Row, ToSteward, ToWorker};
use reads::Reads;
use updates::Updates;
use workers::Workers;

/// The most words that a steward holds for all its workers. They carry out the rest themselves.
const ALL_WORDS_MAX: usize = 8 * READ_WORDS_MAX;

/// One duty's state. Each call takes the same engine, which nobody else gives any work.
#[derive(Debug)]
pub struct Steward {
    duty: Duty,
    workers: Workers,
    last_id: WorkerId,
    reads: Reads,
    updates: Updates,
    /// The engine's figures as some worker has last been told them, when, and which worker that was.
    told: (Counters, StageTimes, Time, WorkerId),
}

impl Steward {
    /// One that has no workers yet.
    pub fn new(duty: Duty) -> Steward {
        let (workers, last_id, reads, updates, told) = Default::default();
        Steward { duty, workers, last_id, reads, updates, told }
    }

    /// A pipe has opened, and its worker has proved the secret.
    pub fn admit(&mut self) -> WorkerId {
        self.last_id.0 += 1;
        self.workers.insert(self.last_id, Default::default());
        self.last_id
    }

    /// A pipe has closed. Its worker's unsent updates are dropped in the next turn.
    pub fn dismiss(&mut self, id: WorkerId) {
        self.workers.entry(id).and_modify(|worker| (worker.is_gone, worker.unwritten_words) = (true, 0));
    }

    /// Whether it has no worker, and nothing left of any. Others would wait for a lock that it had not given back.
    pub fn is_deserted(&self, engine: &mut ClientEngine) -> bool {
        self.workers.is_empty() && !engine.give_back_locks()
    }

    /// Takes one whole message. An error says why the worker must be [dismissed](Self::dismiss).
    pub fn take(
        &mut self,
        engine: &mut ClientEngine,
        now: Time,
        id: WorkerId,
        message: &[u64],
    ) -> Result<(), &'static str> {
        let has_room =
            self.workers.values().map(|it| it.words + it.unwritten_words).sum::<usize>() < ALL_WORDS_MAX;
        let worker = self.workers.get_mut(&id).filter(|it| !it.is_gone).ok_or("it has been dismissed")?;
        let (heading, tail) = steward::open(message).ok_or("a message is malformed")?;
        if worker.unwritten_words > 2 * READ_WORDS_MAX {
            return Err("it does not read its answers");
        }
        worker.has_spoken = true;
        match (self.duty, heading) {
            (_, ToSteward::Reads { parcel, rows, .. } | ToSteward::Updates { parcel, rows, .. })
                if worker.parcels.contains_key(&parcel) || rows as usize > ROWS_MAX.min(tail.len()) =>
            {
                return Err("a parcel is malformed");
            }
            (Duty::Reads, ToSteward::Reads { parcel, history, rows, selection }) => {
                let heading = reads::Heading { parcel, history, rows: rows as usize, selection };
                if !has_room || self.reads.take(engine, now, (id, worker), heading, tail).is_none() {
                    worker.tail(ToWorker::Declined(parcel));
                }
            }
            (Duty::Updates, ToSteward::Updates { parcel, history, rows, terms }) => {
                let heading = updates::Heading { parcel, history, rows: rows as usize, terms };
                if !has_room || self.updates.take(engine, now, (id, worker), heading, tail).is_none() {
                    let rows = (0..rows).map(|index| Row { parcel, index: index as u16 }.to_word(None));
                    worker.tail(ToWorker::Over(Default::default())).extend(rows);
                    worker.told = None;
                }
            }
            (Duty::Updates, ToSteward::Reserve) => self.updates.reserve(engine, tail),
            (Duty::Updates, ToSteward::Want) => {
                self.updates.want(engine, now);
                worker.told = None;
            }
            (Duty::Updates, ToSteward::Vouch(moment)) => worker.vouched = moment.min(now),
            (Duty::Updates, ToSteward::Withdraw(parcel)) => _ = self.updates.unwanted.insert((id, parcel)),
            _ => return Err("a message is for the other steward"),
        }
        Ok(())
    }

    /// To be called both before and after each [turn](ClientEngine::drive) of the engine, and before its outbox is sent. It returns when
    /// it should be called again at the latest.
    ///
    /// `write` takes a worker's mail, writes what it can to the pipe, and returns how many words are left. A word that has been written
    /// must reach the worker even if this process then stops.
    pub fn turn(
        &mut self,
        engine: &mut ClientEngine,
        now: Time,
        mut write: impl FnMut(WorkerId, &mut Mail) -> usize,
    ) -> Time {
        engine.shared.is_view_stale |= engine.view.is_none();
        if self.duty == Duty::Updates {
            self.updates.review(engine, now, &mut self.workers);
        }
        while let Some(done) = engine.next_done() {
            match done {
                Done::Read(token, result) => {
                    reads::answer(&mut self.workers, token, result, engine.shared.seen)
                }
                // Its outcome follows, unless the cluster has forgotten that.
                Done::Update(_, Err(Failure::Unknown(_))) | Done::Asked(..) => {}
                Done::Update(token, result) => {
                    self.updates.answer(&mut self.workers, token, result.ok(), engine.shared.seen)
                }
                Done::Late(token, outcome) => {
                    self.updates.answer(&mut self.workers, token, outcome, engine.shared.seen)
                }
            }
        }
        if self.duty == Duty::Updates {
            self.updates.go_on(engine, now, &mut self.workers);
        }
        self.tell_figures(engine, now);
        let mut is_held_up = false;
        for (&id, worker) in &mut self.workers {
            if worker.is_gone {
                worker.mail = Mail::default();
            } else if !worker.mail.is_empty() || worker.unwritten_words > 0 {
                worker.unwritten_words = write(id, &mut worker.mail);
            }
            is_held_up |= std::mem::take(&mut worker.has_vital_mail) && worker.unwritten_words > 0;
        }
        let has_unwritten = self.workers.values().any(|worker| worker.unwritten_words > 0);
        self.updates.heed_pipes(engine, is_held_up, has_unwritten);
        self.workers.retain(|_, worker| !(worker.is_gone && worker.parcels.is_empty()));
        if self.updates.is_wanted(now) { now + crate::timing::HEARTBEAT_INTERVAL } else { Time::MAX }
    }

    /// The workers take turns to be told what the engine has counted, so that their figures add up to the machine's.
    fn tell_figures(&mut self, engine: &ClientEngine, now: Time) {
        let (counters, times, told, last) = self.told;
        let (before, counts) = (counters.to_array(), engine.counters().to_array());
        if counts == before && now < told + EXPIRY_INTERVAL {
            return;
        }
        let answered =
            self.workers.iter_mut().filter(|(_, worker)| !worker.is_gone && !worker.mail.is_empty());
        if let Some((&id, worker)) = answered.min_by_key(|&(&id, _)| (id <= last, id)) {
            let counts = std::array::from_fn(|index| counts[index] - before[index]);
            worker.tail(ToWorker::Figures(counts, (engine.stage_times() - times).without_counts()));
            self.told = (engine.counters(), engine.stage_times(), now, id);
        }
    }
}
