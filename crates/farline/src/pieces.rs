//! Joining updates, and cutting one that is too large into pieces that are the same whoever cuts it.

use crate::rpc::Rpc;
use crate::{Client, Error, Result, Update};
use farline_protocol::model::bounded::BOUNDED_STEPS_MAX;
use farline_protocol::model::update::{Action, Change, STEPS_MAX, Step};
use std::collections::BTreeMap;
use twox_hash::XxHash3_64;

/// A piece takes no further record once it has this many steps.
const PIECE_STEPS: usize = 1 << 14;

/// What [`Client::split`] makes of an update.
#[derive(Debug)]
pub struct Pieces {
    /// No condition comes after the first that changes anything.
    pub updates: Vec<Update>,
    /// A hash of all their changes.
    pub fingerprint: u64,
}

/// For a group: an update in pieces, whose order and number a ledger keeps.
#[doc(hidden)]
#[derive(Debug)]
pub struct Cut {
    /// The conditions, if they are too many for the first piece. Each update comes with the number of its first.
    pub tests: Vec<(usize, Update)>,
    pub pieces: Pieces,
}

impl Update {
    /// The most conditions and changes in one update. Bytes count once for each word that they touch.
    pub const LENGTH_MAX: usize = STEPS_MAX;

    /// How many conditions and changes it has, counted as for [`LENGTH_MAX`](Self::LENGTH_MAX).
    pub fn len(&self) -> usize {
        self.steps.len()
    }

    /// Whether it tests and changes nothing.
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    /// Whether it can be one step, even with so many `more` conditions and changes on plain fields.
    #[doc(hidden)]
    pub fn fits_with(&self, more: usize) -> bool {
        self.len() + more <= STEPS_MAX
            && self.steps.iter().filter(|step| step.action.is_bounded()).count() <= BOUNDED_STEPS_MAX
    }

    /// Adds the conditions and changes of `other` after its own.
    pub fn append(&mut self, other: &Update) -> &mut Self {
        self.steps.extend_from_slice(&other.steps);
        self.receipts.extend_from_slice(&other.receipts);
        other.histories.iter().for_each(|history| self.histories.add(history));
        self.mistake = self.mistake.take().or_else(|| other.mistake.clone());
        self
    }
}

impl Client {
    /// Checks an update of any size, and cuts it into ones that are small enough, to be carried out in order.
    ///
    /// The order in which the update names its records makes no difference to the pieces. Nor do the cluster's size and the tables' names.
    pub fn split(&mut self, update: &Update) -> Result<Pieces> {
        let Cut { tests, mut pieces } = self.cut(update, None)?;
        pieces.updates.splice(..0, tests.into_iter().map(|(_, test)| test));
        Ok(pieces)
    }

    /// For a group: as [`split`](Self::split). If the update is half done, `begun` is the fingerprint that it had then.
    #[doc(hidden)]
    pub fn cut(&mut self, update: &Update, begun: Option<u64>) -> Result<Cut> {
        if begun.is_none() {
            self.check_that_all_is_there(update)?;
        }
        let record = &self.lasting_names(update)?;
        let (mut changes, conditions): (Vec<Step>, Vec<Step>) =
            update.steps.iter().partition(|step| step.change().is_some());
        if !update.receipts.is_empty() {
            return Err(Error::Invalid("an update in pieces cannot fetch".into()));
        }
        changes.sort_by_cached_key(record);

        // A checkpoint may hold an update that was begun with each record's changes in the order given.
        let fingerprint = match begun.filter(|&begun| begun == hash(&changes, record)) {
            Some(begun) => begun,
            None => hash(&canonical(&mut changes), record),
        };
        let mut updates = share_out(&changes);
        let mut first = update_of(&conditions);
        let mut tests = if conditions.len() <= STEPS_MAX / 2 && first.append(&updates[0]).fits_with(0) {
            updates[0] = first;
            Vec::new()
        } else {
            tests_of(&conditions)
        };
        let pieces = updates.iter_mut().chain(tests.iter_mut().map(|(_, test)| test));
        pieces.for_each(|piece| piece.histories = update.histories);
        Ok(Cut { tests, pieces: Pieces { updates, fingerprint } })
    }

    /// Otherwise only the piece that names a dropped table or a lost record would fail, after others had happened.
    fn check_that_all_is_there(&mut self, update: &Update) -> Result<()> {
        self.check_for_mistake(update)?;
        self.refresh_description()?;
        self.check_places(update.steps.iter().map(|step| step.place))?;
        let losses = self.description().losses();
        let Some(lost) = update.steps.iter().find(|step| losses.is_lost(step.place)) else { return Ok(()) };
        let table = self.live_table(lost.place.table())?;
        Err(Error::Lost { table: table.name().into(), id: table.shape().id_of(lost.place) })
    }

    /// Checks `update`, and gives the nonce of each step's table and the id of its record. A table's name may pass to
    /// another, and a restore changes its places.
    fn lasting_names(&mut self, update: &Update) -> Result<impl Fn(&Step) -> (u64, u64) + use<>> {
        self.check_for_mistake(update)?;
        self.check_places(update.steps.iter().map(|step| step.place))?;
        let mut tables = BTreeMap::new();
        for table in update.steps.iter().map(|step| step.place.table()) {
            if let std::collections::btree_map::Entry::Vacant(entry) = tables.entry(table) {
                let table = self.live_table(table)?;
                entry.insert((table.0.spec.nonce, table.shape()));
            }
        }
        Ok(move |step: &Step| {
            let (nonce, shape) = tables[&step.place.table()];
            (nonce, shape.id_of(step.place))
        })
    }
}

fn update_of(steps: &[Step]) -> Update {
    Update { steps: steps.into(), ..Update::new() }
}

fn is_same_record(one: &Step, next: &Step) -> bool {
    one.place == next.place
}

fn describe<'a>(step: &Step, record: impl Fn(&Step) -> (u64, u64), buffer: &'a mut [u8; 64]) -> &'a [u8] {
    postcard::to_slice(&(record(step), step.span, step.action, step.operand), buffer)
        .expect("a step is short")
}

fn hash(changes: &[Step], record: impl Fn(&Step) -> (u64, u64)) -> u64 {
    let (mut hasher, mut buffer) = (XxHash3_64::new(), [0; 64]);
    for step in changes {
        std::hash::Hasher::write(&mut hasher, describe(step, &record, &mut buffer));
    }
    std::hash::Hasher::finish(&hasher)
}

/// The `changes`, with those of a record that commute in an order that does not depend on the given one. They are
/// carried out as given, since that decides how floats round, unless their record is spread over several pieces.
fn canonical(changes: &mut [Step]) -> Vec<Step> {
    let (mut all, bytes) = (Vec::with_capacity(changes.len()), |step: &Step| step.span.range());
    for given in changes.chunk_by_mut(is_same_record) {
        let start = all.len();
        all.extend_from_slice(given);
        let record = &mut all[start..];
        record.sort_by_key(|step| (bytes(step).start, bytes(step).end));
        if !record.is_sorted_by(|one, next| one.span == next.span || bytes(one).end <= bytes(next).start) {
            // The whole record is overwritten too, a word at a time.
            record.copy_from_slice(given);
            record.sort_by_key(|step| bytes(step).start / size_of::<u64>());
        }
        let commute = |one: &Step, next: &Step| {
            (one.span, one.action) == (next.span, next.action) && one.change() != Some(Change::Set)
        };
        record.chunk_by_mut(commute).for_each(|alike| alike.sort_unstable_by_key(|step| step.operand));
        if given.len() > PIECE_STEPS {
            given.copy_from_slice(record);
        }
    }
    all
}

/// Packs `runs` into at least one update, and cuts none of them.
fn pack<'a>(runs: impl Iterator<Item = &'a [Step]>) -> Vec<Update> {
    let (mut updates, mut piece) = (Vec::new(), Update::new());
    for run in runs {
        if piece.len() >= PIECE_STEPS {
            updates.push(std::mem::take(&mut piece));
        }
        piece.steps.extend_from_slice(run);
    }
    updates.push(piece);
    updates
}

/// Only a record that is changed thousands of times is spread over several pieces.
fn share_out(changes: &[Step]) -> Vec<Update> {
    pack(changes.chunk_by(is_same_record).flat_map(|record| record.chunks(PIECE_STEPS)))
}

fn tests_of(conditions: &[Step]) -> Vec<(usize, Update)> {
    let (ends_condition, mut next) = (|step: &Step| step.action != Action::TestPrefix, 0);
    let numbered = |test: Update| {
        let first = next;
        next += test.steps.split_inclusive(ends_condition).count();
        (first, test)
    };
    pack(conditions.split_inclusive(ends_condition)).into_iter().map(numbered).collect()
}
