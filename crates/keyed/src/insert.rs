//! Inserting keys. A bucket that they do not fit in is split by the very update that inserts them.

use crate::changes::{BYTES_PER_BUCKET_MAX, Changes};
use crate::keys::{describe, first_positions};
use crate::layout::{Bucket, ENTRIES, Hash, ID_BITS, VACANT, id_in};
use crate::lookup::Sighting;
use crate::rounds::Plan;
use crate::{BATCH_KEYS, KeyedTable, Keys, Packed};
use farline::{Client, Error, Handover, Result};

/// So many go into one bucket in a round.
const KEYS_PER_BUCKET_MAX: usize = 256;
/// While buckets have no more keys than this on average, hardly one in a million overflows.
const KEYS_PER_BUCKET_AT_EASE: u64 = 10;

/// What [`KeyedTable::insert`] gives, with an item for each key.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inserted {
    /// Its id.
    pub ids: Vec<u64>,
    /// Whether this call inserted it. A key that is given twice is new only the first time.
    pub is_new: Vec<bool>,
}

/// What a bucket that splits has to place.
#[derive(Clone, Copy)]
enum Occupant {
    Entry(u64),
    /// A key that has no id yet, by its place in the sighting.
    Newcomer(usize),
}

/// A bucket that a split leaves.
struct Leaf {
    number: u64,
    depth: u32,
    occupants: Vec<Occupant>,
}

impl KeyedTable {
    /// Inserts the keys that are absent, each as one step together with its record, and gives the ids of all.
    ///
    /// `records` has a whole record for each key, one behind the other, or else the new ones are zeros. The records of keys
    /// that are present stay as they are. After an error that [may have happened](Error::may_have_happened), some of the
    /// keys may be there, and the same call can be made again. Once that has succeeded, nothing more of the first happens.
    pub fn insert(
        &self,
        client: &mut Client,
        keys: &(impl Keys + ?Sized),
        records: Option<&[u8]>,
    ) -> Result<Inserted> {
        let work = client.take_on();
        self.insert_as_part(client, work.handover(), keys, records)
    }

    /// The same, as a step of some `work`. Any pause since that was taken on ends it.
    #[doc(hidden)]
    pub fn insert_as_part(
        &self,
        client: &mut Client,
        work: Handover,
        keys: &(impl Keys + ?Sized),
        records: Option<&[u8]>,
    ) -> Result<Inserted> {
        let packed = keys.packed(self.key_type())?;
        let keys = Vec::from_iter(packed.chunks(self.key_bytes()));
        let (firsts, zeros) = (first_positions(&keys), vec![0; self.records().record_bytes()]);
        records.iter().try_for_each(|records| self.check_records(&keys, &firsts, records))?;
        if keys.len() > BATCH_KEYS {
            self.make_room_beforehand(client, &packed, &firsts)?;
        }
        let record = |key: usize| records.map_or(&zeros[..], |all| &all[key * zeros.len()..][..zeros.len()]);
        let fates = self.in_rounds(client, work, &keys, &firsts, |client, sighting, open| {
            self.plan_insertions(client, sighting, |key| (keys[open[key]], record(open[key])))
        })?;
        let (ids, is_new) =
            fates.into_iter().map(|(id, is_new)| (id.expect("it is present"), is_new)).unzip();
        Ok(Inserted { ids, is_new })
    }

    fn check_records(&self, keys: &[&[u8]], firsts: &[usize], records: &[u8]) -> Result<()> {
        let (count, each, given) = (keys.len(), self.records().record_bytes(), records.len());
        if given != count * each {
            return Err(Error::Invalid(format!(
                "{count} keys need records of {each} bytes each, not {given} in all"
            )));
        }
        for (key, &first) in firsts.iter().enumerate().filter(|&(key, &first)| key != first) {
            for (spec, offset) in self.records().schema().fields() {
                let value = |key: usize| &records[key * each + offset..][..spec.kind.bytes()];
                if value(key) != value(first) {
                    return Err(Error::Invalid(format!(
                        "key {} is given twice with different values of {:?}, at positions {first} and {key}",
                        describe(self.key_type(), keys[key]),
                        spec.name
                    )));
                }
            }
        }
        Ok(())
    }

    /// For a call of several batches, so that it is refused before the first if there is no room for the last.
    fn make_room_beforehand(&self, client: &mut Client, keys: &[u8], firsts: &[usize]) -> Result<()> {
        let head = client.read(&self.parts.head, &[0])?;
        let (next_id, count) = (head.get(0, self.parts.next_id), head.get(0, self.parts.count));
        let depth = |more: u64| ((count + more) / KEYS_PER_BUCKET_AT_EASE).next_power_of_two().ilog2();
        let most = firsts.len() as u64;
        if self.has_room(next_id + most, depth(most)) {
            return Ok(());
        }
        let found = self.find(client, &Packed(keys))?;
        let absent =
            (0..found.len()).filter(|&key| found[key].is_none() && firsts[key] == key).count() as u64;
        if absent > 0 {
            self.make_room(client, next_id + absent, depth(absent))?;
        }
        Ok(())
    }

    fn plan_insertions<'a>(
        &self,
        client: &mut Client,
        sighting: &Sighting,
        given: impl Fn(usize) -> (&'a [u8], &'a [u8]),
    ) -> Result<Plan> {
        let spots = &sighting.spots;
        let (settled, mut absent): (_, Vec<_>) =
            (0..spots.len()).partition(|&key| spots[key].found.is_some());
        let mut plan = Plan { has_new_ids: true, ..self.plan(settled) };
        if absent.is_empty() {
            return Ok(plan);
        }
        let (in_order, mut postponed) = (absent.clone(), Vec::new());
        let mut groups = sighting.groups(&mut absent);
        let most = KEYS_PER_BUCKET_MAX
            .min(BYTES_PER_BUCKET_MAX / (self.key_bytes() + self.records().record_bytes()));
        for group in groups.iter_mut().filter(|group| group.len() > most) {
            postponed.extend_from_slice(&group[most..]);
            *group = &group[..most];
        }

        let fits = |group: &[usize]| spots[group[0]].vacancies.take(group.len()).count() == group.len();
        let crowded = groups.iter().filter(|group| !fits(group));
        let residents =
            Vec::from_iter(crowded.flat_map(|group| occupied(sighting.bucket(group[0]))).map(id_in));
        let residents = self.keys(client, &residents)?.keys;
        let mut hashes = residents.chunks(self.key_bytes()).map(|key| self.parts.hash(key));

        // The splits come before the ids, so that all the room is asked for at once.
        let (mut splits, mut deepest) = (Vec::new(), 0);
        for group in groups.iter().filter(|group| !fits(group)) {
            let (bucket, mut leaves) = (sighting.bucket(group[0]), Vec::new());
            let newcomers = group.iter().map(|&key| (Occupant::Newcomer(key), spots[key].hash));
            let all = occupied(bucket).map(Occupant::Entry).zip(&mut hashes).chain(newcomers).collect();
            split(bucket.number, bucket.depth().expect("it owns a key"), all, &mut leaves)?;
            deepest = leaves.iter().fold(deepest, |deepest, leaf| leaf.depth.max(deepest));
            splits.push(leaves);
        }
        let (mut ids, mut splits) = (vec![0; spots.len()], splits.into_iter());
        in_order
            .iter()
            .zip(self.take_ids(client, in_order.len(), deepest)?)
            .for_each(|(&key, id)| ids[key] = id);
        self.put_back(postponed.into_iter().map(|key| ids[key]));

        let entry_of = |occupant| match occupant {
            Occupant::Entry(entry) => entry,
            Occupant::Newcomer(key) => spots[key].hash.entry(ids[key]),
        };
        for group in groups {
            let bucket = sighting.bucket(group[0]);
            let update;
            if fits(group) {
                update = plan.changes.begin(bucket, bucket.depth().expect("it owns a key"));
                for (place, &key) in spots[group[0]].vacancies.zip(group) {
                    plan.changes.set_entry(bucket.number, place, entry_of(Occupant::Newcomer(key)));
                }
            } else {
                let leaves = splits.next().expect("it has been split");
                update = plan.changes.begin(bucket, leaves[0].depth);
                write_leaves(&mut plan.changes, bucket, &leaves, entry_of);
            }
            for &key in group {
                let (bytes, record) = given(key);
                plan.changes.insert(ids[key], bytes, record);
                plan.changed.push((key, ids[key], update));
            }
        }
        Ok(plan)
    }
}

fn occupied(bucket: Bucket<'_>) -> impl Iterator<Item = u64> {
    bucket.entries.iter().copied().filter(|&entry| entry != VACANT)
}

/// Halves a bucket until its entries fit. The first leaf keeps its number.
fn split(number: u64, depth: u32, entries: Vec<(Occupant, Hash)>, leaves: &mut Vec<Leaf>) -> Result<()> {
    if entries.len() <= ENTRIES {
        leaves.push(Leaf { number, depth, occupants: entries.into_iter().map(|(it, _)| it).collect() });
        return Ok(());
    }
    if depth == ID_BITS {
        return Err(Error::TooLarge(format!("over {ENTRIES} keys have nearly the same hash")));
    }
    let (staying, leaving) = entries.into_iter().partition(|(_, hash)| hash.bucket(depth + 1) == number);
    split(number, depth + 1, staying, leaves)?;
    split(number + (1 << depth), depth + 1, leaving, leaves)
}

/// The new buckets need no condition. Only a split of `bucket` can bring them forth, so they are still zeros.
fn write_leaves(changes: &mut Changes, bucket: Bucket, leaves: &[Leaf], entry_of: impl Fn(Occupant) -> u64) {
    let (first, others) = leaves.split_first().expect("a split leaves two or more");
    for (place, &old) in bucket.entries.iter().enumerate() {
        let entry = first.occupants.get(place).map_or(VACANT, |&it| entry_of(it));
        if entry != old {
            changes.set_entry(bucket.number, place, entry);
        }
    }
    for leaf in others {
        changes.set_heading(leaf.number, bucket.next_heading(leaf.depth));
        for (place, &occupant) in leaf.occupants.iter().enumerate() {
            changes.set_entry(leaf.number, place, entry_of(occupant));
        }
    }
}
