//! Joining updates, and cutting one that is too large into pieces that are the same whoever cuts it.

use crate::{Client, Error, Result, Update};
use farline_protocol::model::update::{STEPS_MAX, Step};
use std::collections::BTreeMap;
use twox_hash::XxHash3_64;

/// A piece takes no further record once it has this many steps.
const PIECE_STEPS: usize = 1 << 14;

/// What [`Client::split`] makes of an update.
#[derive(Debug)]
pub struct Pieces {
    /// The first has all the conditions.
    pub updates: Vec<Update>,
    /// A hash of all their changes.
    pub fingerprint: u64,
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

    /// Adds the conditions and changes of `other` after its own.
    pub fn append(&mut self, other: &Update) -> &mut Self {
        self.steps.extend_from_slice(&other.steps);
        self.receipts.extend_from_slice(&other.receipts);
        self.mistake = self.mistake.take().or_else(|| other.mistake.clone());
        self
    }
}

impl Client {
    /// Checks an update of any size, and cuts it into ones that are small enough, to be carried out in order.
    ///
    /// The order in which the update names its records makes no difference to the pieces. Nor do the cluster's size and the tables' names.
    pub fn split(&mut self, update: &Update) -> Result<Pieces> {
        self.check_for_mistake(update)?;
        self.check_places(update.steps.iter().map(|step| step.place))?;
        let (mut changes, conditions): (Vec<Step>, Vec<Step>) =
            update.steps.iter().partition(|step| step.change().is_some());
        if conditions.len() > STEPS_MAX / 2 {
            return Err(Error::Invalid(format!(
                "an update in pieces has at most {} conditions",
                STEPS_MAX / 2
            )));
        }
        if !update.receipts.is_empty() {
            return Err(Error::Invalid("an update in pieces cannot fetch".into()));
        }
        let mut tables = BTreeMap::new();
        for table in changes.iter().map(|step| step.place.table()) {
            if let std::collections::btree_map::Entry::Vacant(entry) = tables.entry(table) {
                let table = self.live_table(table)?;
                // Its name may pass to another table, and a restore changes its places.
                entry.insert((table.0.spec.nonce, table.shape()));
            }
        }
        let record = |step: &Step| {
            let (nonce, shape) = tables[&step.place.table()];
            (nonce, shape.id_of(step.place))
        };
        changes.sort_by_cached_key(record);

        let (mut hasher, mut buffer) = (XxHash3_64::new(), [0; 64]);
        let mut updates = Vec::new();
        let mut piece = Update { steps: conditions.into(), ..Update::new() };
        let mut piece_changes = 0;
        // Only a record that is changed thousands of times is spread over several pieces.
        for run in
            changes.chunk_by(|one, next| one.place == next.place).flat_map(|run| run.chunks(PIECE_STEPS))
        {
            if piece_changes >= PIECE_STEPS {
                updates.push(std::mem::take(&mut piece));
                piece_changes = 0;
            }
            piece.steps.extend_from_slice(run);
            piece_changes += run.len();
            for step in run {
                let described = (record(step), step.span, step.action, step.operand);
                let bytes = postcard::to_slice(&described, &mut buffer).expect("a step is short");
                std::hash::Hasher::write(&mut hasher, bytes);
            }
        }
        updates.push(piece);
        Ok(Pieces { updates, fingerprint: std::hash::Hasher::finish(&hasher) })
    }
}
