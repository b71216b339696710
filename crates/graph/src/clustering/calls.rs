//! The calls with which a vertex that moves tells its neighbours by how much their choices may have changed. A worker holds
//! and sends only those that it has made, so they take room by its own links, and not by the size of the level.

use serde::{Deserialize, Serialize};

use super::bits::{self, PADDING_BYTES, Reader, Writer};
use super::owners::Shape;

/// A partition's calls are summed by place once they are so many for each.
const CALLS_PER_PLACE_MAX: usize = 2;
/// With fewer than one call for so many places, to sort them is quicker than to look at every place.
const SPARSE_ONE_IN: usize = 8;

/// One worker's calls to one partition: for each place that has any, its distance from the last, and their sum.
#[derive(Clone, Serialize, Deserialize)]
pub struct Summons {
    pub partition: usize,
    count: usize,
    step_bits: u32,
    packed: Vec<u8>,
}

impl Summons {
    /// Gives `hear` each place with its amount.
    pub fn for_each(mut self, mut hear: impl FnMut(usize, u32)) {
        self.packed.extend([0; PADDING_BYTES]);
        let (mut reader, mut place) = (Reader::new(&self.packed), 0);
        for _ in 0..self.count {
            place += reader.number(self.step_bits) as usize;
            hear(place, reader.number(0) as u32 + 1);
        }
    }
}

/// The calls of one sweep.
pub struct Calls {
    shape: Shape,
    /// By partition, places and amounts.
    called: Vec<Vec<(u32, u32)>>,
    /// By place. They are zero but while a partition's calls are summed.
    sums: Vec<u32>,
}

impl Calls {
    pub fn new(shape: Shape) -> Self {
        Self { shape, called: vec![Vec::new(); shape.partitions()], sums: Vec::new() }
    }

    /// The amount is at least one.
    #[inline]
    pub fn add(&mut self, vertex: u32, amount: u32) {
        let (partition, place) = self.shape.locate(vertex);
        self.called[partition].push((place as u32, amount));
        if self.called[partition].len() > CALLS_PER_PLACE_MAX * self.shape.range_length as usize {
            self.sum(partition);
        }
    }

    /// Leaves one call for each place, in order.
    fn sum(&mut self, partition: usize) {
        let (called, places) = (&mut self.called[partition], self.shape.range_length as usize);
        if called.len() * SPARSE_ONE_IN < places {
            called.sort_unstable_by_key(|&(place, _)| place);
            called.dedup_by(|next, kept| {
                (next.0 == kept.0).then(|| kept.1 = kept.1.saturating_add(next.1)).is_some()
            });
            return;
        }
        self.sums.resize(places, 0);
        for (place, amount) in called.drain(..) {
            self.sums[place as usize] = self.sums[place as usize].saturating_add(amount);
        }
        called.extend((0..).zip(self.sums.iter_mut().map(std::mem::take)).filter(|&(_, sum)| sum > 0));
    }

    /// One for each partition that has been called.
    pub fn summonses(&mut self) -> impl Iterator<Item = Summons> {
        (0..self.called.len()).filter_map(|partition| {
            self.sum(partition);
            let (called, mut writer, mut last) = (&self.called[partition], Writer::default(), 0);
            let step_bits = bits::width(u64::from(called.last()?.0) / called.len() as u64 / 2);
            for &(place, amount) in called {
                writer.number((place - std::mem::replace(&mut last, place)).into(), step_bits);
                writer.number((amount - 1).into(), 0);
            }
            Some(Summons { partition, count: called.len(), step_bits, packed: writer.finish() })
        })
    }

    pub fn clear(&mut self) {
        self.called.fill(Vec::new());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn calls_arrive_summed_and_a_few_take_little_room_in_the_largest_level() {
        for (vertices, count) in [(u32::MAX, 1000), (100_000, 20_000), (1000, 5000)] {
            let shape = Shape { vertices, range_length: vertices.div_ceil(7) };
            let (mut calls, mut random) = (Calls::new(shape), fastrand::Rng::with_seed(1));
            let mut made = BTreeMap::<u32, u32>::new();
            for _ in 0..count {
                let (vertex, amount) = (random.u32(..vertices), random.u32(..) >> random.u32(..32) | 1);
                calls.add(vertex, amount);
                made.entry(vertex).and_modify(|sum| *sum = sum.saturating_add(amount)).or_insert(amount);
            }
            let mut heard = Vec::new();
            for summons in calls.summonses() {
                let first = shape.range(summons.partition).start;
                summons.for_each(|place, amount| heard.push((first + place as u32, amount)));
            }
            assert!(calls.sums.len() <= SPARSE_ONE_IN * count);
            calls.clear();
            assert_eq!((heard, calls.summonses().count()), (Vec::from_iter(made), 0));
        }
    }
}
