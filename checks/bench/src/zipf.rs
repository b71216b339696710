//! Zipf's law over billions of ranks, from a table of a few hundred bands.
//!
//! The first 64 ranks have a band each, and later bands are 1/32 as wide as their first rank. A
//! band has its true weight and its ranks share it equally, so no rank's chance is off by 2%.

use std::ops::Range;

use fastrand::Rng;

/// Ranks `0..size`, where rank `r` has weight `(r + 1)^-exponent`.
pub struct Zipf {
    /// The first rank of each band, and then `size`.
    bounds: Vec<u64>,
    weights: Vec<f64>,
    columns: Vec<Column>,
}

/// One of the equally likely columns of Walker's alias method. A library's would branch on every draw.
#[derive(Clone, Copy)]
struct Column {
    /// The chance of the first band, as a share of 2^64.
    threshold: u64,
    bands: [u32; 2],
}

fn columns(weights: &[f64]) -> Vec<Column> {
    let mean = weights.iter().sum::<f64>() / weights.len() as f64;
    let mut left: Vec<f64> = weights.iter().map(|weight| weight / mean).collect();
    let mut columns: Vec<_> =
        (0..weights.len() as u32).map(|band| Column { threshold: 0, bands: [band; 2] }).collect();
    let (mut light, mut heavy): (Vec<_>, Vec<_>) = (0..left.len()).partition(|&band| left[band] < 1.0);
    while let (Some(band), Some(&donor)) = (light.pop(), heavy.last()) {
        columns[band] =
            Column { threshold: (left[band] * u64::MAX as f64) as u64, bands: [band as u32, donor as u32] };
        left[donor] -= 1.0 - left[band];
        light.extend(heavy.pop_if(|_| left[donor] < 1.0));
    }
    columns
}

/// A number below `bound` from a random word, and what is left of the word's randomness.
#[inline]
fn scale(word: u64, bound: u64) -> (u64, u64) {
    let product = u128::from(word) * u128::from(bound);
    ((product >> 64) as u64, product as u64)
}

impl Zipf {
    /// The exponent is at least 0, which gives no skew, and less than 1.
    pub fn new(size: u64, exponent: f64) -> Self {
        let next = |&first: &u64| (first < size).then(|| (first + (first / 32).max(1)).min(size));
        let bounds: Vec<u64> = std::iter::successors(Some(0), next).collect();
        let integral = |rank: u64| (rank as f64 + 0.5).powf(1.0 - exponent) / (1.0 - exponent);
        let weight = |band: &[u64]| match band[1] - band[0] {
            1 => (band[1] as f64).powf(-exponent),
            _ => integral(band[1]) - integral(band[0]),
        };
        let weights: Vec<f64> = bounds.windows(2).map(weight).collect();
        Self { columns: columns(&weights), bounds, weights }
    }

    #[inline]
    pub fn draw(&self, random: &mut Rng) -> u64 {
        let (column, chance) = scale(random.u64(..), self.columns.len() as u64);
        let column = &self.columns[column as usize];
        let band = column.bands[usize::from(chance >= column.threshold)] as usize;
        self.bounds[band] + scale(random.u64(..), self.bounds[band + 1] - self.bounds[band]).0
    }

    /// Deals `0..members` out to the ranks in proportion to their weights.
    pub fn deal(&self, members: u64) -> Deal {
        let whole: f64 = self.weights.iter().sum();
        let mut member_bounds = vec![0];
        let mut before = 0.0;
        for weight in &self.weights[..self.weights.len() - 1] {
            before += weight;
            member_bounds.push((before / whole * members as f64) as u64);
        }
        member_bounds.push(members);
        Deal { rank_bounds: self.bounds.clone(), member_bounds }
    }
}

/// Members dealt out to ranks in consecutive runs, so that a loader can work out any community's
/// first total without seeing its members.
pub struct Deal {
    rank_bounds: Vec<u64>,
    member_bounds: Vec<u64>,
}

impl Deal {
    pub fn rank_of(&self, member: u64) -> u64 {
        let (ranks, members) = self.band(self.member_bounds.partition_point(|&first| first <= member) - 1);
        ranks.start + (u128::from(member - members.start) * length(&ranks) / length(&members)) as u64
    }

    pub fn members_of(&self, rank: u64) -> Range<u64> {
        let (ranks, members) = self.band(self.rank_bounds.partition_point(|&first| first <= rank) - 1);
        let first = |rank: u64| {
            members.start
                + (u128::from(rank - ranks.start) * length(&members)).div_ceil(length(&ranks)) as u64
        };
        first(rank)..first(rank + 1)
    }

    fn band(&self, band: usize) -> (Range<u64>, Range<u64>) {
        let range = |bounds: &[u64]| bounds[band]..bounds[band + 1];
        (range(&self.rank_bounds), range(&self.member_bounds))
    }
}

fn length(range: &Range<u64>) -> u128 {
    u128::from(range.end - range.start)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn draws_and_deals_follow_the_exact_law() {
        const SIZE: u64 = 100_000;
        const DRAWS: usize = 1_000_000;
        for exponent in [0.0, 0.74, 0.9, 0.99] {
            let zipf = Zipf::new(SIZE, exponent);
            let deal = zipf.deal(DRAWS as u64);
            let mut random = Rng::with_seed(1);
            let draws: Vec<u64> = (0..DRAWS).map(|_| zipf.draw(&mut random)).collect();
            let weight_below = |rank: u64| (1..=rank).map(|rank| (rank as f64).powf(-exponent)).sum::<f64>();
            for rank in [1, 10, 1000, 50_000, SIZE] {
                let exact = weight_below(rank) / weight_below(SIZE);
                let drawn = draws.iter().filter(|&&draw| draw < rank).count() as f64 / DRAWS as f64;
                let dealt = deal.members_of(rank - 1).end as f64 / DRAWS as f64;
                assert!((drawn - exact).abs() < 0.002, "{exponent}, {rank}: drew {drawn}, not {exact}");
                assert!((dealt - exact).abs() < 0.002, "{exponent}, {rank}: dealt {dealt}, not {exact}");
            }
        }
    }
}
