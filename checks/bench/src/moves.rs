//! The load that is measured: visits, each a read and then a move, or else transfers or tickets.
//! It uses the tags below the window's size.

use anyhow::Result;
use farline_verbs::prefetch_all;
use fastrand::Rng;

use crate::clock::SECOND_NS;
use crate::dataset::{Dataset, FIRST_BALANCE};
use crate::driver::{Answer, Driver, Kind};
use crate::record::{Change, LABEL_CONDITION, LIMIT_CONDITION};
use crate::refusals::{self, Sighting};
use crate::settings::{Plant, Settings, Workload};
use crate::tally::Count;
use crate::tickets;

/// Read sets take these sizes in turn, for a mean of 40/6.
const READ_SIZES: [usize; 3] = [6, 7, 7];
/// In `hot-total`, one move in this many goes to the hot community.
const HOT_PERIOD: u32 = 4;

#[derive(Clone, Copy, Default)]
struct Visit {
    /// The vertex, the target community, and the others.
    ids: [u64; 7],
    size: usize,
    of_top_vertex: bool,
    to_hottest: bool,
    /// Set if the move was refused for the limit, and the target is being read again to check that.
    is_checking: bool,
}

/// When an open loop's operations fall due. A backlog is only a number, however long it grows.
struct Arrivals {
    first_ns: u64,
    gap_ns: f64,
    started: u64,
}

impl Arrivals {
    fn due_ns(&self, number: u64) -> u64 {
        self.first_ns + (number as f64 * self.gap_ns) as u64
    }
}

pub struct Moves {
    workload: Workload,
    reserves: bool,
    random: Rng,
    /// By tag.
    visits: Vec<Visit>,
    /// By tag, and only in `bounded`: what the visit saw of its target, unless that was torn.
    targets: Vec<Option<Sighting>>,
    free_tags: Vec<usize>,
    arrivals: Option<Arrivals>,
    turn: usize,
    /// The community that most moves go to, or the account that most transfers do.
    hottest: u64,
    /// Moves made, less `HOT_PERIOD` for each that went to the hot community.
    hot_debt: u32,
    /// Moves acknowledged since the last [`Self::start_due`].
    committed: u64,
}

impl Moves {
    pub fn new(settings: &Settings, dataset: &Dataset, worker: usize, start_ns: u64, random: Rng) -> Self {
        let arrivals = settings.rate.map(|rate| {
            // The workers take turns, so that the run's arrivals are evenly spaced.
            let step_ns = SECOND_NS as f64 / rate as f64;
            let first_ns = start_ns + (worker as f64 * step_ns) as u64;
            Arrivals { first_ns, gap_ns: step_ns * settings.all_workers() as f64, started: 0 }
        });
        Self {
            workload: settings.workload,
            reserves: !settings.unreserved && !settings.calls,
            random,
            visits: vec![Visit::default(); settings.window],
            targets: vec![None; if settings.workload == Workload::Bounded { settings.window } else { 0 }],
            free_tags: (0..settings.window).collect(),
            arrivals,
            turn: 0,
            hottest: match settings.workload {
                Workload::Contended => dataset.hottest_vertex(),
                _ => dataset.hottest_community(),
            },
            hot_debt: 0,
            committed: 0,
        }
    }

    /// Starts all that is due and has room.
    pub fn start_due(&mut self, driver: &mut Driver) -> Result<()> {
        driver.record_moves(std::mem::take(&mut self.committed));
        // Visits that found nothing to move wait for the others, so that reads and moves take turns.
        if driver.will_call_updates() {
            return Ok(());
        }
        // Operations end in about the order that they start, so all that is kept by tag is then met in order.
        self.free_tags.sort();
        while let Some(&tag) = self.free_tags.last().filter(|_| driver.is_running()) {
            let mut due_ns = driver.now_ns;
            if let Some(arrivals) = &mut self.arrivals {
                due_ns = arrivals.due_ns(arrivals.started);
                if due_ns > driver.now_ns {
                    break;
                }
                arrivals.started += 1;
            }
            self.free_tags.pop();
            match self.workload {
                Workload::Contended => self.start_transfer(driver, tag, due_ns)?,
                Workload::Tickets => {
                    driver.update(tag, Kind::Move, due_ns, Change::Ticket { to: tickets::COUNTER })?
                }
                _ => self.start_visit(driver, tag, due_ns),
            }
        }
        Ok(())
    }

    fn start_visit(&mut self, driver: &mut Driver, tag: usize, due_ns: u64) {
        let (dataset, random, visit) = (driver.dataset, &mut self.random, &mut self.visits[tag]);
        self.turn = (self.turn + 1) % READ_SIZES.len();
        visit.size = READ_SIZES[self.turn];
        (visit.ids[0], visit.of_top_vertex) = dataset.draw_vertex(random);
        visit.ids[1] = dataset.draw_community(random);
        for id in &mut visit.ids[2..visit.size] {
            *id = dataset.draw_vertex(random).0;
        }
        if self.workload == Workload::HotTotal {
            visit.ids[2] = self.hottest;
            while visit.ids[1] == self.hottest {
                visit.ids[1] = dataset.draw_community(random);
            }
        }
        driver.read(tag, Kind::Read, due_ns, visit.ids[..visit.size].iter().copied());
        if self.reserves {
            driver.reserve(visit.ids[0]);
        }
    }

    fn start_transfer(&mut self, driver: &mut Driver, tag: usize, due_ns: u64) -> Result<()> {
        let (from, of_top_vertex) = driver.dataset.draw_vertex(&mut self.random);
        let mut to = from;
        while to == from {
            to = driver.dataset.draw_vertex(&mut self.random).0;
        }
        self.visits[tag] = Visit { of_top_vertex, to_hottest: to == self.hottest, ..Visit::default() };
        let amount = self.random.u64(1..=FIRST_BALANCE);
        driver.update(tag, Kind::Move, due_ns, Change::Transfer { from, to, amount, guarded: true })
    }

    /// Asks for the memory that the answer with this tag will need, if that is a visit's.
    #[inline]
    pub fn prefetch(&self, tag: usize) {
        self.visits.get(tag..=tag).inspect(|visit| prefetch_all(visit));
    }

    pub fn answer(&mut self, driver: &mut Driver, tag: usize, answer: Answer) -> Result<()> {
        let visit = &self.visits[tag];
        match answer {
            answer if visit.is_checking => self.check_refusal(driver, tag, answer),
            Answer::Read(records) => {
                assert_eq!(records.len(), visit.size, "a read returns the records asked for");
                driver.measure(Count::RecordsReadByVisits, visit.size as u64);
                let vertex = driver.check(&records, 0, visit.ids[0], Plant::TornRecord);
                let target = driver.check(&records, 1, visit.ids[1], Plant::TornRecord);
                if let Some(sighting) = self.targets.get_mut(tag) {
                    *sighting = target.as_ref().map(Sighting::of);
                }
                for index in 2..visit.size {
                    driver.check(&records, index, visit.ids[index], Plant::TornRecord);
                }
                // Letting go waits for all earlier stores, so it is done before the update makes many.
                drop(records);
                if let Some(vertex) = vertex.filter(|_| driver.is_running()) {
                    let (id, from) = (visit.ids[0], vertex.label());
                    if let Some(to) = self.choose_target(visit.ids[1], from) {
                        self.visits[tag].to_hottest = to == self.hottest;
                        let limit = driver.dataset.limit(to).map(|limit| limit.places);
                        let change = Change::Move { vertex: id, weight: vertex.weight(), from, to, limit };
                        return driver.update(tag, Kind::Move, driver.now_ns, change);
                    }
                    driver.measure(Count::Stayed, 1);
                }
            }
            Answer::Committed => {
                self.committed += 1;
                driver.measure(Count::MovesToHottest, visit.to_hottest.into());
                driver.measure(Count::MovesOfTopVertices, visit.of_top_vertex.into());
            }
            Answer::Refused(condition) => {
                driver.measure(Count::Refused, 1);
                match (self.workload, condition) {
                    (Workload::Contended, _) => {}
                    (_, LABEL_CONDITION) => driver.measure(Count::RefusedForLabel, 1),
                    (Workload::Bounded, LIMIT_CONDITION) => {
                        driver.measure(Count::RefusedForLimit, 1);
                        let target = std::iter::once(visit.ids[1]);
                        self.visits[tag].is_checking = true;
                        driver.read(tag, Kind::Read, driver.now_ns, target);
                        return Ok(());
                    }
                    _ => panic!("a move was refused for condition {condition}, which it does not have"),
                }
            }
            Answer::Failed => {}
        }
        self.free_tags.push(tag);
        Ok(())
    }

    /// Takes the answer to the read that follows a refusal for the limit.
    fn check_refusal(&mut self, driver: &mut Driver, tag: usize, answer: Answer) {
        self.visits[tag].is_checking = false;
        let target = self.visits[tag].ids[1];
        if let Answer::Read(records) = answer
            && let Some(after) = driver.check(&records, 0, target, Plant::TornRecord)
            && let Some(before) = self.targets[tag]
        {
            let limit = driver.dataset.limit(target).expect("the move had a limit").places;
            refusals::check(&mut driver.tally, target, limit, before, Sighting::of(&after));
        }
    }

    /// Where to move a vertex that is in `from`, unless it is there already. The hot community is
    /// chosen after the read, since many vertices are in it and cannot move there.
    fn choose_target(&mut self, drawn: u64, from: u64) -> Option<u64> {
        if self.workload != Workload::HotTotal {
            return (drawn != from).then_some(drawn);
        }
        if self.hot_debt >= HOT_PERIOD - 1 && from != self.hottest {
            self.hot_debt -= HOT_PERIOD - 1;
            return Some(self.hottest);
        }
        self.hot_debt += u32::from(drawn != from);
        (drawn != from).then_some(drawn)
    }

    /// Counts the operations that fell due before `end_ns` and never found room, each with its
    /// wait so far. They are taken in a thousand steps, each with the wait of its earliest.
    pub fn abandon_backlog(&mut self, driver: &mut Driver, end_ns: u64) {
        let Some(arrivals) = self.arrivals.take() else { return };
        let due = (end_ns.saturating_sub(arrivals.first_ns) as f64 / arrivals.gap_ns).ceil() as u64;
        let backlog = due.saturating_sub(arrivals.started);
        driver.tally[Count::NeverStarted] += backlog;
        let kind = if matches!(self.workload, Workload::Contended | Workload::Tickets) {
            Kind::Move
        } else {
            Kind::Read
        };
        let step = backlog / 1000 + 1;
        for first in (arrivals.started..due).step_by(step as usize) {
            driver.record_waits(kind, arrivals.due_ns(first), step.min(due - first), false);
        }
    }
}
