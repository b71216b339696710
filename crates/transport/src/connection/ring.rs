//! Memory in which the long writes of a [local link](crate::local) go one way.
//!
//! The socket still decides the order, and wakes the other end: it carries a short frame that says where each write lies.
//! A write for which there is no room goes through the socket itself, so nobody ever waits for a ring.

use farline_verbs::{LINE_BYTES, Region};
use std::sync::Arc;
use std::sync::atomic::{Ordering::Acquire, fence};

/// More than a busy machine's responses to one sweep. Only as much is touched as has ever waited at once.
const WORDS: u64 = 1 << 19;
const BYTES: u64 = LINE_BYTES + 8 * WORDS;

/// Places count words from the link's start, so they never repeat.
#[derive(Debug)]
pub struct Ring {
    region: Arc<Region>,
    /// Of the line in which the receiver says up to which place it has taken. The words follow.
    offset: u64,
    /// At the sender: where the last write ended, and where the first began since the ring was last found empty.
    end: u64,
    start: u64,
}

impl Ring {
    pub const PAIR_BYTES: u64 = 2 * BYTES;

    pub fn pair(region: Arc<Region>) -> [Ring; 2] {
        [0, BYTES].map(|offset| Ring { region: region.clone(), offset, end: 0, start: 0 })
    }

    fn offset_of(&self, place: u64) -> u64 {
        self.offset + LINE_BYTES + 8 * (place % WORDS)
    }

    /// Returns the place of `words`, if there was room for them.
    pub fn put(&mut self, words: &[u64]) -> Option<u64> {
        let (mut taken, count) = ([0], words.len() as u64);
        self.region.read_settled(self.offset, &mut taken);
        // The receiver's reads come before the writes below. It pairs with the fence in `write_unpublished`.
        fence(Acquire);
        let is_empty = taken[0] >= self.end;
        // Beginning again whenever it can keeps to memory that is in the cache.
        let begins_again = is_empty || self.end % WORDS + count > WORDS;
        let place = if begins_again { self.end.next_multiple_of(WORDS) } else { self.end };
        self.start = if is_empty { place } else { self.start.max(taken[0]) };
        (place + count <= self.start + WORDS).then(|| {
            self.region.write_unpublished(self.offset_of(place), words);
            self.end = place + count;
            place
        })
    }

    /// Puts so many words from `place` on at the start of `room`, unless they do not lie in the ring.
    pub fn take(&self, place: u64, count: u64, room: &mut Vec<u64>) -> Option<()> {
        let end = place.checked_add(count).filter(|_| count <= WORDS - place % WORDS)?;
        room.resize(room.len().max(count as usize), 0);
        self.region.read_settled(self.offset_of(place), &mut room[..count as usize]);
        self.region.write_unpublished(self.offset, &[end]);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    fn ends() -> [Ring; 2] {
        let region = Arc::new(Region::new(Ring::PAIR_BYTES).unwrap());
        [(); 2].map(|()| Ring::pair(region.clone()).into_iter().nth(1).unwrap())
    }

    #[test]
    fn no_write_is_overwritten_before_it_is_taken_and_an_empty_ring_has_room() {
        let ([mut sender, receiver], mut random) = (ends(), fastrand::Rng::with_seed(1));
        let (mut waiting, mut room, mut refused) = (VecDeque::new(), Vec::new(), 0);
        for number in 0..1000 {
            let count = random.u64(256..=WORDS) >> random.u8(..8);
            match sender.put(&vec![number; count as usize]) {
                Some(place) => waiting.push_back((place, count, number)),
                None if waiting.is_empty() => panic!("an empty ring had no room for {count} words"),
                None => refused += 1,
            }
            for (place, count, number) in waiting.drain(..random.usize(..3).min(waiting.len())) {
                receiver.take(place, count, &mut room).unwrap();
                assert!(room[..count as usize].iter().all(|&word| word == number));
            }
        }
        assert!((10..500).contains(&refused), "{refused}");
    }

    #[test]
    fn words_beyond_the_ring_are_refused() {
        let ([_, receiver], mut room) = (ends(), Vec::new());
        for (place, count) in [(0, WORDS + 1), (WORDS - 1, 2), (u64::MAX, 1), (1, u64::MAX)] {
            assert_eq!((receiver.take(place, count, &mut room), room.len()), (None, 0));
        }
    }
}
