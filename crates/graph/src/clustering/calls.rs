//! The calls with which a vertex that moves wakes its neighbours for the next sweep. A worker holds and sends only those
//! that it has made, so they take room by its own links, and not by the size of the level.

use serde::{Deserialize, Serialize};

use super::owners::Shape;

/// The two ways in which a vertex is called.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Urgency {
    UnlessFirm,
    Always,
}

/// Some places in a partition, in whichever form is shorter.
#[derive(Clone, Serialize, Deserialize)]
enum Places {
    /// How far each is beyond the one before.
    Steps(Vec<u32>),
    Bits(Vec<u64>),
}

/// One worker's calls of one urgency to one partition.
#[derive(Clone, Serialize, Deserialize)]
pub struct Summons {
    pub partition: usize,
    pub urgency: Urgency,
    places: Places,
}

impl Summons {
    pub fn for_each_place(&self, mut call: impl FnMut(usize)) {
        match &self.places {
            Places::Bits(words) => ones(words).for_each(|place| call(place as usize)),
            Places::Steps(steps) => {
                let mut place = 0;
                for &step in steps {
                    place += step as usize;
                    call(place);
                }
            }
        }
    }
}

fn ones(words: &[u64]) -> impl Iterator<Item = u32> {
    words.iter().zip(0..).flat_map(|(&word, index): (_, u32)| {
        let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
        rests.take_while(|&rest| rest != 0).map(move |rest| u64::BITS * index + rest.trailing_zeros())
    })
}

/// The places that have been called. They are listed until the list is as large as a bit for each place would be.
#[derive(Clone, Default)]
struct Called {
    list: Vec<u32>,
    bits: Vec<u64>,
}

/// The calls of one sweep.
pub struct Calls {
    shape: Shape,
    /// By partition and urgency.
    called: Vec<[Called; 2]>,
}

impl Calls {
    pub fn new(shape: Shape) -> Self {
        Self { shape, called: vec![Default::default(); shape.partitions()] }
    }

    #[inline]
    pub fn add(&mut self, vertex: u32, urgency: Urgency) {
        let (partition, place) = self.shape.locate(vertex);
        let Called { list, bits } = &mut self.called[partition][urgency as usize];
        if let Some(word) = bits.get_mut(place / 64) {
            *word |= 1 << (place % 64);
            return;
        }
        list.push(place as u32);
        let word_count = self.shape.range_length.div_ceil(u64::BITS) as usize;
        if list.len() >= 2 * word_count {
            *bits = vec![0; word_count];
            std::mem::take(list).into_iter().for_each(|place| bits[place as usize / 64] |= 1 << (place % 64));
        }
    }

    /// Takes all out.
    pub fn drain(&mut self) -> impl Iterator<Item = Summons> {
        self.called.iter_mut().enumerate().flat_map(|(partition, called)| {
            let both = std::mem::take(called).into_iter().zip([Urgency::UnlessFirm, Urgency::Always]);
            both.filter_map(move |(called, urgency)| {
                Some(Summons { partition, urgency, places: called.pack()? })
            })
        })
    }
}

impl Called {
    fn pack(mut self) -> Option<Places> {
        // A step takes about a byte.
        if self.bits.iter().map(|word| word.count_ones() as usize).sum::<usize>() > 8 * self.bits.len() {
            return Some(Places::Bits(self.bits));
        }
        self.list.sort_unstable();
        self.list.dedup();
        self.list.extend(ones(&self.bits));
        let mut last = 0;
        self.list.iter_mut().for_each(|place| *place -= std::mem::replace(&mut last, *place));
        (!self.list.is_empty()).then_some(Places::Steps(self.list))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_arrive_in_any_form_and_a_few_take_little_room_in_the_largest_level() {
        for (vertices, count) in [(u32::MAX, 1000), (100_000, 10_000), (1000, 5000)] {
            let shape = Shape { vertices, range_length: vertices.div_ceil(7) };
            let (mut calls, mut random) = (Calls::new(shape), fastrand::Rng::with_seed(1));
            let mut made = Vec::from_iter((0..count).map(|_| (random.u32(..vertices), random.bool())));
            for &(vertex, always) in &made {
                calls.add(vertex, if always { Urgency::Always } else { Urgency::UnlessFirm });
            }
            let held = calls.called.iter().flatten().map(|it| 4 * it.list.len() + 8 * it.bits.len());
            assert!(held.sum::<usize>() <= 4 * count);
            let mut heard = Vec::new();
            for summons in calls.drain() {
                let (first, always) =
                    (shape.range(summons.partition).start, summons.urgency == Urgency::Always);
                summons.for_each_place(|place| heard.push((first + place as u32, always)));
            }
            made.sort_unstable();
            made.dedup();
            heard.sort_unstable();
            assert_eq!((heard, calls.drain().count()), (made, 0));
        }
    }
}
