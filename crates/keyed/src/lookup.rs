//! From keys to their buckets and ids, and from ids to keys.
//!
//! The index has no directory. A reader guesses how deep a key's bucket is, and the bucket that it gets either owns the
//! key or shows where to look next. Whatever the owner held at that moment is the answer, so no snapshot is needed.

use crate::layout::{Bucket, FIRST_DEPTH, Hash, ID_BITS, Places, VACANT, id_in};
use crate::{BATCH_KEYS, KeyedTable, Keys};
use farline::{Client, Error, Records, Result};
use std::sync::atomic::Ordering::Relaxed;

/// What [`KeyedTable::keys`] gives.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeysOfIds {
    /// The keys, [`Packed`](crate::Packed). An id keeps its key after that has been deleted.
    pub keys: Vec<u8>,
    /// Whether each has not been deleted.
    pub is_present: Vec<bool>,
}

/// What the index said of some keys.
pub(crate) struct Sighting {
    reads: Vec<Records>,
    pub spots: Vec<Spot>,
}

/// What it said of one.
#[derive(Clone, Copy)]
pub(crate) struct Spot {
    pub hash: Hash,
    bucket: u64,
    heading: u64,
    /// Which of the reads has that bucket, and where.
    read: (u32, u32),
    /// The entries that are vacant, and those that may be the key's. They are noted while the bucket is in the cache.
    pub vacancies: Places,
    candidates: Places,
    /// The key's place among the bucket's entries, and its id.
    pub found: Option<(usize, u64)>,
}

impl Sighting {
    pub fn bucket(&self, key: usize) -> Bucket<'_> {
        let Spot { bucket, heading, read: (read, index), .. } = self.spots[key];
        Bucket { number: bucket, heading, entries: &self.reads[read as usize].words(index as usize)[1..] }
    }

    /// Puts together the `keys` that were seen in the same state of the same bucket.
    pub fn groups<'a>(&self, keys: &'a mut [usize]) -> Vec<&'a [usize]> {
        let state = |key: usize| (self.spots[key].bucket, self.spots[key].heading);
        keys.sort_by_cached_key(|&key| state(key));
        keys.chunk_by(|&one, &next| state(one) == state(next)).collect()
    }
}

impl KeyedTable {
    /// The id of each key, unless it is absent. Each answer was true at some moment of the call.
    pub fn find(&self, client: &mut Client, keys: &(impl Keys + ?Sized)) -> Result<Vec<Option<u64>>> {
        let packed = keys.packed(self.key_type())?;
        let mut ids = Vec::with_capacity(packed.len() / self.key_bytes());
        for batch in packed.chunks(BATCH_KEYS * self.key_bytes()) {
            let sighting = self.look_up(client, &Vec::from_iter(batch.chunks(self.key_bytes())))?;
            ids.extend(sighting.spots.iter().map(|spot| spot.found.map(|(_, id)| id)));
        }
        Ok(ids)
    }

    /// The key of each id. It fails if some id has never had one.
    pub fn keys(&self, client: &mut Client, ids: &[u64]) -> Result<KeysOfIds> {
        let (parts, mut found) = (&self.parts, KeysOfIds::default());
        for batch in ids.chunks(BATCH_KEYS) {
            let records = client.read(&parts.keys, batch)?;
            for (index, id) in batch.iter().enumerate() {
                if records.get(index, parts.used) == 0 {
                    return Err(Error::Invalid(format!(
                        "id {id} of table {:?} has never had a key",
                        self.name()
                    )));
                }
                found.keys.extend_from_slice(records.get(index, parts.key));
                found.is_present.push(records.get(index, parts.present) == 1);
            }
        }
        Ok(found)
    }

    pub(crate) fn look_up(&self, client: &mut Client, keys: &[&[u8]]) -> Result<Sighting> {
        let mut sighting = self.find_buckets(client, keys)?;
        let (mut candidates, mut ids) = (Vec::new(), Vec::new());
        for (key, spot) in sighting.spots.iter().enumerate() {
            for place in spot.candidates {
                candidates.push((key, place));
                ids.push(id_in(sighting.bucket(key).entries[place]));
            }
        }
        if !ids.is_empty() {
            // An id's key never changes, so this later read says what an earlier one would have.
            let stored = client.read(&self.parts.keys, &ids)?;
            for (index, (key, place)) in candidates.into_iter().enumerate() {
                if stored.get(index, self.parts.key) == keys[key] {
                    sighting.spots[key].found = Some((place, ids[index]));
                }
            }
        }
        Ok(sighting)
    }

    fn find_buckets(&self, client: &mut Client, keys: &[&[u8]]) -> Result<Sighting> {
        let guess = self.hints.depth.load(Relaxed);
        let hashes = keys.iter().map(|key| self.parts.hash(key));
        let spots = hashes.map(|hash| Spot {
            hash,
            bucket: hash.bucket(guess),
            heading: 0,
            read: (0, 0),
            vacancies: Places::default(),
            candidates: Places::default(),
            found: None,
        });
        let mut sighting = Sighting { reads: Vec::new(), spots: spots.collect() };
        let (mut sought, mut depths) = (Vec::from_iter(0..keys.len()), 0);
        while !sought.is_empty() {
            let trip = sighting.reads.len() as u32;
            // Buckets only ever deepen, so in a sound index a key turns back at most once for each depth.
            if trip > ID_BITS * ID_BITS {
                return Err(Error::Invalid(format!("the index of keyed table {:?} is damaged", self.name())));
            }
            let read = client
                .read_set(sought.iter().map(|&key| self.parts.index.record(sighting.spots[key].bucket)))?;
            let mut indexes = 0..;
            sought.retain(|&key| {
                let (spot, index) = (&mut sighting.spots[key], indexes.next().expect("it has no end"));
                let words = read.words(index as usize);
                let bucket = Bucket { number: spot.bucket, heading: words[0], entries: &words[1..] };
                (spot.read, spot.heading) = ((trip, index), bucket.heading);
                match bucket.depth() {
                    Some(depth) if spot.hash.bucket(depth) == spot.bucket => {
                        depths += u64::from(depth);
                        spot.vacancies = bucket.places(|entry| entry == VACANT);
                        spot.candidates = bucket.places(|entry| spot.hash.may_own(entry));
                        return false;
                    }
                    Some(depth) => spot.bucket = spot.hash.bucket(depth),
                    // The bucket that it will split from.
                    None => spot.bucket -= 1 << spot.bucket.ilog2(),
                }
                true
            });
            sighting.reads.push(read);
        }
        // Rounded to the nearest, which is no deeper than some bucket is, so the index has every bucket that it leads to.
        let mean = (depths + keys.len() as u64 / 2).checked_div(keys.len() as u64);
        self.hints.depth.store(mean.map_or(guess, |mean| FIRST_DEPTH.max(mean as u32)), Relaxed);
        Ok(sighting)
    }
}
