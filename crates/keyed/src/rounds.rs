//! The course of an insertion or a deletion: batches of keys, each in rounds until no update of it is refused.

use crate::changes::Changes;
use crate::lookup::Sighting;
use crate::{BATCH_KEYS, KeyedTable};
use farline::{Client, Error, Handover, Outcome, Result};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

/// The most buckets in one update.
pub(crate) const SHARING_MAX: usize = 64;

/// What a call has learnt of one key: its id, if it has or had one, and whether the call changed that.
pub(crate) type Fate = (Option<u64>, bool);

/// What a round sets out to do. Keys are named by their places in its sighting.
pub(crate) struct Plan {
    pub changes: Changes,
    /// Each key that is changed, with its id and the number of its update.
    pub changed: Vec<(usize, u64, usize)>,
    /// The keys that are already as the call wants them.
    pub settled: Vec<usize>,
    /// Whether the ids in `changed` were set aside for it.
    pub has_new_ids: bool,
}

impl KeyedTable {
    pub(crate) fn plan(&self, settled: Vec<usize>) -> Plan {
        Plan {
            changes: Changes::new(self.hints.sharing.load(Relaxed)),
            changed: Vec::new(),
            settled,
            has_new_ids: false,
        }
    }

    /// Fewer buckets share an update while many updates are refused, and more while few are.
    fn adapt_sharing(&self, results: &[Result<Outcome>]) {
        let refused = results.iter().filter(|it| matches!(it, Ok(Outcome::Refused { .. }))).count();
        let sharing = self.hints.sharing.load(Relaxed);
        let next = match (8 * refused).checked_div(results.len()) {
            None | Some(1) => sharing,
            Some(0) => sharing * 2,
            Some(eighths) => sharing / eighths.pow(2),
        };
        self.hints.sharing.store(next.clamp(1, SHARING_MAX), Relaxed);
    }

    /// Gives the fate of each of the `keys`, where `firsts` says which are repeats. `plan` is told where in `keys` those
    /// of the sighting are. Any pause since the `whole` work was taken on ends it.
    pub(crate) fn in_rounds(
        &self,
        client: &mut Client,
        whole: Handover,
        keys: &[&[u8]],
        firsts: &[usize],
        mut plan: impl FnMut(&mut Client, &Sighting, &[usize]) -> Result<Plan>,
    ) -> Result<Vec<Fate>> {
        let mut fates = vec![None; keys.len()];
        let distinct = Vec::from_iter((0..keys.len()).filter(|&key| firsts[key] == key));
        for batch in distinct.chunks(BATCH_KEYS) {
            // The batch's updates answer for any stop from here on, and the check for all earlier ones.
            let work = client.take_on();
            client.count_calls_from(Some(work.handover()));
            let result = (client.check_for_pause(whole))
                .and_then(|()| self.settle(client, keys, batch.to_vec(), &mut fates, &mut plan));
            client.count_calls_from(None);
            let has_changed = || fates.iter().flatten().any(|&(_, is_changed)| is_changed);
            match result {
                Ok(()) => {}
                // One update's id would speak for only some of the keys. The same call, made again, settles them all.
                Err(Error::Unknown { reason, .. }) => return Err(Error::Unknown { reason, update: None }),
                Err(error) => return Err(if has_changed() { error.into_partial() } else { error }),
            }
        }
        let fate = |(key, &first): (usize, &usize)| {
            let (id, is_changed) = fates[first].expect("every batch is settled");
            (id, is_changed && key == first)
        };
        Ok(firsts.iter().enumerate().map(fate).collect())
    }

    fn settle(
        &self,
        client: &mut Client,
        keys: &[&[u8]],
        mut open: Vec<usize>,
        fates: &mut [Option<Fate>],
        plan: &mut impl FnMut(&mut Client, &Sighting, &[usize]) -> Result<Plan>,
    ) -> Result<()> {
        let mut fruitless_since = None;
        while !open.is_empty() {
            let sighting = self.look_up(client, &Vec::from_iter(open.iter().map(|&key| keys[key])))?;
            let Plan { changes, changed, settled, has_new_ids } = plan(client, &sighting, &open)?;
            for key in settled {
                fates[open[key]] = Some((sighting.spots[key].found.map(|(_, id)| id), false));
            }
            let results = changes.commit(client, self)?;
            self.adapt_sharing(&results);
            let has_happened = |update: usize| matches!(results[update], Ok(Outcome::Committed));
            for &(key, id, _) in changed.iter().filter(|it| has_happened(it.2)) {
                fates[open[key]] = Some((Some(id), true));
            }
            self.put_back(changed.iter().filter(|it| has_new_ids && !has_happened(it.2)).map(|it| it.1));
            // The first is the cause of the rest, but one that may have happened matters more.
            let errors = results.into_iter().filter_map(Result::err);
            errors.min_by_key(|error| !error.may_have_happened()).map_or(Ok(()), Err)?;

            let before = open.len();
            open.retain(|&key| fates[key].is_none());
            if open.len() < before {
                fruitless_since = None;
            } else if fruitless_since.get_or_insert_with(Instant::now).elapsed() > client.timeout() {
                return Err(Error::TimedOut(format!(
                    "others kept changing keyed table {:?} first",
                    self.name()
                )));
            }
        }
        Ok(())
    }
}
