//! Fetches the copies behind the CASes of one request. A move tests one word, and whole lines would be a tenth of all its bytes.

use super::holds::Hold;
use crate::model::form::ALL_WORDS;
use crate::model::slot::{self, STAMP_WORD};
use farline_verbs::rules::Rule;
use farline_verbs::{LINE_WORDS, RegionId, WorkRequest};
use smallvec::SmallVec;

#[derive(Clone, Copy, Debug)]
pub enum Fetch {
    /// READ each hold's own lines.
    Lines,
    /// GATHER the same words of each slot: a bit for each, with the stamps of their lines.
    Words(u64),
}

impl Fetch {
    /// For holds that need these `words` between them. It never fetches more than lines would.
    pub fn of(words: u64) -> Fetch {
        let with_stamp = |line: u8| line | u8::from(line != 0) << STAMP_WORD;
        let wanted = u64::from_le_bytes(words.to_le_bytes().map(with_stamp));
        let are_few = words != ALL_WORDS && (1..LINE_WORDS).contains(&(wanted.count_ones() as usize));
        if are_few { Fetch::Words(wanted) } else { Fetch::Lines }
    }

    #[inline]
    pub fn request<'a>(
        self,
        request: &mut WorkRequest,
        region: RegionId,
        holds: impl Iterator<Item = &'a Hold> + Clone,
    ) {
        let read = || holds.clone().filter(|hold| hold.is_read());
        let Some(lines) = read().next().map(|hold| hold.lines) else { return };
        if let Fetch::Words(wanted) = self {
            let offsets: SmallVec<[u64; 32]> = read().map(|hold| hold.place.offset).collect();
            request.gather(
                region,
                &wanted.to_le_bytes()[..=wanted.ilog2() as usize / LINE_WORDS],
                None,
                &offsets,
            );
        // The response is the same either way, but usually one offset for each record will do.
        } else if let Some(first) = lines.unbroken_from().filter(|_| read().all(|hold| hold.lines == lines)) {
            request.read(region, lines.words(), read().map(|hold| hold.place.offset + first));
        } else {
            let offsets = read().flat_map(|it| it.lines.offsets().map(|offset| it.place.offset + offset));
            request.read(region, LINE_WORDS, offsets);
        }
    }

    /// Takes a hold's copy off the front of the `response`, and returns whether that is of one version.
    #[inline]
    pub fn take(self, hold: &mut Hold, response: &mut &[u64]) -> bool {
        let mut next = |words: usize| response.split_off(..words).expect("a response has what was asked for");
        hold.copy.clear();
        match self {
            _ if !hold.is_read() => {
                hold.copy.resize(hold.lines.words(), 0);
                false
            }
            Fetch::Lines => {
                hold.copy.extend_from_slice(next(hold.lines.words()));
                slot::stamp(&hold.copy).is_some()
            }
            Fetch::Words(mut wanted) => {
                hold.copy.resize(hold.lines.words(), 0);
                let (mut oldest, mut newest) = (u64::MAX, 0);
                for &word in next(wanted.count_ones() as usize) {
                    let position = wanted.trailing_zeros() as usize;
                    wanted &= wanted - 1;
                    if position % LINE_WORDS == STAMP_WORD {
                        (oldest, newest) = (oldest.min(word), newest.max(word));
                    } else if let Some(position) = hold.lines.position_in_copies(position) {
                        hold.copy[position] = word;
                    }
                }
                hold.copy[STAMP_WORD] = newest;
                oldest == newest || !Rule::R3.holds()
            }
        }
    }
}
