//! Turns replies into assertions: for each operation that took effect, what was true at its instant.

use super::{Cell, Condition, History, Operation, OperationId, Reply, Request};
use farline_protocol::Time;
use foldhash::HashMap;

/// What must hold at one instant between `started` and `ended`, and what changes then.
#[derive(Debug)]
pub struct Assertion {
    pub id: OperationId,
    /// What an explanation calls it.
    pub kind: &'static str,
    pub started: Time,
    pub ended: Time,
    /// Cells that have exactly these values.
    pub sightings: Vec<(Cell, u64)>,
    /// Conditions, and whether each holds. Once one of these is so, it stays so.
    pub lasting: Vec<(Condition, bool)>,
    pub additions: Vec<(Cell, u64)>,
}

/// What the reads, taken together, say about one cell.
#[derive(Default)]
struct Seen {
    bits: u64,
    /// When the latest read of it began.
    last_read: Time,
    /// Whether an update that nobody saw, and nobody was told about, may have changed it.
    in_doubt: bool,
}

/// What all the reads show.
struct Evidence {
    cells: HashMap<Cell, Seen>,
    /// For each update that was seen, when the first read to show it ended.
    first_seen: HashMap<OperationId, Time>,
}

impl Evidence {
    /// Whether an update that no read could show may have changed the cell before `moment`.
    fn may_hide_a_change(&self, cell: Cell, moment: Time) -> bool {
        self.cells.get(&cell).is_some_and(|seen| seen.in_doubt && seen.last_read < moment)
    }
}

/// The assertions, in the order in which their operations started.
pub fn gather(history: &History) -> Result<Vec<Assertion>, String> {
    let evidence = weigh(history)?;
    let mut assertions: Vec<Option<Assertion>> = Vec::new();
    for (id, operation) in numbered(history) {
        let blank = |kind, ended| {
            let (sightings, lasting, additions) = Default::default();
            Assertion { id, kind, started: operation.started, ended, sightings, lasting, additions }
        };
        let assertion = match (&operation.request, &operation.ending) {
            (Request::Read, Some((ended, Reply::Saw(seen)))) => {
                Some(Assertion { sightings: seen.clone(), ..blank("read", *ended) })
            }
            (Request::ReadAt(first), Some((_, Reply::Saw(seen)))) => {
                // It is of the same instant as the read that took the snapshot.
                let first = assertions.get_mut(first.0).and_then(Option::as_mut);
                first
                    .ok_or(format!("read {} is of a snapshot that nobody took", id.0))?
                    .sightings
                    .extend(seen);
                None
            }
            (Request::Update { conditions, .. }, &Some((ended, Reply::Refused(position)))) => {
                let condition = *conditions
                    .get(position)
                    .ok_or(format!("update {} was refused for a condition that it lacks", id.0))?;
                match condition {
                    Condition::Unequal(cell, value) => {
                        Some(Assertion { sightings: vec![(cell, value)], ..blank("refusal", ended) })
                    }
                    _ if evidence.may_hide_a_change(condition.cell(), ended) => None,
                    _ => Some(Assertion { lasting: vec![(condition, false)], ..blank("refusal", ended) }),
                }
            }
            (Request::Update { conditions, additions }, ending) => {
                let first_seen = evidence.first_seen.get(&id).copied();
                // One that was not acknowledged happened only if a read shows it, and may have at any time.
                let ended = match ending {
                    Some((ended, Reply::Committed)) => Some(*ended),
                    _ => first_seen.map(|_| Time::MAX),
                };
                ended.map(|ended| {
                    let ended = ended.min(settled_by(history, operation));
                    let mut assertion = Assertion { additions: additions.clone(), ..blank("update", ended) };
                    assertion.sightings.extend(history.fetched.get(&id).into_iter().flatten());
                    for &condition in conditions {
                        match condition {
                            Condition::Equal(cell, value) => assertion.sightings.push((cell, value)),
                            Condition::Unequal(cell, _) if evidence.may_hide_a_change(cell, ended) => {}
                            Condition::AtLeast(..) | Condition::Unequal(..) => {
                                assertion.lasting.push((condition, true))
                            }
                        }
                    }
                    assertion
                })
            }
            _ => None,
        };
        assertions.push(assertion);
    }
    Ok(assertions.into_iter().flatten().collect())
}

fn numbered(history: &History) -> impl Iterator<Item = (OperationId, &Operation)> {
    (0..).map(OperationId).zip(&history.operations)
}

/// When an update must have taken effect, if it did at all, because its writer was stopped.
fn settled_by(history: &History, update: &Operation) -> Time {
    let stops =
        history.stops.iter().filter(|&&(client, woke, _)| client == update.client && update.started < woke);
    stops.map(|&(.., due)| due).min().unwrap_or(Time::MAX)
}

/// Traces every bit that was read to the update that added it.
fn weigh(history: &History) -> Result<Evidence, String> {
    let (mut authors, mut reads) = (HashMap::default(), Vec::new());
    for (id, operation) in numbered(history) {
        match (&operation.request, &operation.ending) {
            (Request::Update { additions, .. }, ending) => {
                // What it has fetched is evidence too, and after a power cut no read follows.
                if let (Some((ended, Reply::Committed)), Some(seen)) = (ending, history.fetched.get(&id)) {
                    reads.push((*ended, id, operation.started, seen));
                }
                for &(cell, bit) in additions {
                    let is_new = authors.insert((cell, bit), id).is_none();
                    assert!(is_new && bit.is_power_of_two(), "update {} does not add a bit of its own", id.0);
                }
            }
            (request, Some((ended, Reply::Saw(seen)))) => {
                let of_state = if let Request::ReadAt(first) = request { *first } else { id };
                reads.push((*ended, id, history.operation(of_state).started, seen));
            }
            _ => {}
        }
    }
    reads.sort_by_key(|&(ended, ..)| ended);
    let mut evidence = Evidence { cells: HashMap::default(), first_seen: HashMap::default() };
    for (ended, read, started, seen) in reads {
        for &(cell, value) in seen {
            let known = evidence.cells.entry(cell).or_default();
            known.last_read = known.last_read.max(started);
            while value & !known.bits != 0 {
                let bit = 1 << (value & !known.bits).trailing_zeros();
                known.bits |= bit;
                let saw = || format!("read {} saw bit {bit:#x} in cell {}", read.0, cell.0);
                let author =
                    *authors.get(&(cell, bit)).ok_or_else(|| format!("{}, which nobody added", saw()))?;
                if let Some((_, reply @ (Reply::Refused(_) | Reply::Nothing))) =
                    &history.operation(author).ending
                {
                    return Err(format!("{}, but its update {} ended as {reply:?}", saw(), author.0));
                }
                evidence.first_seen.entry(author).or_insert(ended);
            }
        }
    }
    for (&(cell, _), author) in &authors {
        if history.operation(*author).ending.is_none() && !evidence.first_seen.contains_key(author) {
            evidence.cells.entry(cell).or_default().in_doubt = true;
        }
    }
    Ok(evidence)
}

impl Condition {
    pub(super) fn cell(self) -> Cell {
        let (Condition::Equal(cell, _) | Condition::AtLeast(cell, _) | Condition::Unequal(cell, _)) = self;
        cell
    }

    pub(super) fn accepts(self, found: u64) -> bool {
        match self {
            Condition::Equal(_, value) => found == value,
            Condition::AtLeast(_, value) => found >= value,
            Condition::Unequal(_, value) => found != value,
        }
    }
}
