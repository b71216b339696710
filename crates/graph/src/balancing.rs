//! Every stage waits for the slowest part, and a machine that is slow tends to stay so for minutes. So between stages such a
//! part *lends* some of its partitions to quicker ones, which read the rows from the store (journal/two-billion.md).

use std::ops::{Range, RangeInclusive};

use anyhow::Result;

use crate::crew::Crew;

/// The parts are judged once one has worked for so many seconds for each edge of a worker, and no less than the least.
/// That is a few times as long as it takes to read and build a partition.
const PERIOD_S_PER_EDGE: f64 = 1e-6;
const PERIOD_S_MIN: f64 = 2.0;
/// Later the least grows with the run, as its trips do. Their chances would otherwise pass for slowness (journal/fewer-meetings.md).
const LATER_PERIOD_S_MIN: RangeInclusive<usize> = 2..=10;
/// Partitions change hands only if that would have saved this much of the period.
const SAVING_MIN: f64 = 0.15;
/// Of an even share, a part keeps the least, by which it can be judged again, and has memory for the most.
const SHARE_MIN: f64 = 0.25;
const SHARE_MAX: f64 = 1.25;

#[derive(Default)]
pub struct Loans {
    /// The partitions that this worker has borrowed, each with the number of the member to which the group has given it.
    borrowed: Vec<(usize, u32)>,
    /// Whether the parts have been judged in this generation.
    has_judged: bool,
}

impl Loans {
    /// At the start of a generation. A loan stands unless the group has given its partition to another.
    pub fn renew(&mut self, crew: &mut Crew) -> Result<()> {
        let mut holders = crew.holders.to_vec();
        if crew.teams.len() > 1 {
            for (loans, rank) in crew.gather(self.borrowed.clone())?.into_iter().zip(0..) {
                let standing =
                    loans.into_iter().filter(|&(partition, number)| lender(crew, partition) == number);
                standing.for_each(|(partition, _)| holders[partition] = rank);
            }
        }
        self.adopt(crew, holders);
        self.has_judged = false;
        Ok(())
    }

    /// All workers call this at the same point, and it takes no meeting. If any partitions have changed hands, it says so.
    pub fn review(&mut self, crew: &mut Crew, graph_edges: u64) -> Option<String> {
        if crew.teams.len() == 1 {
            return None;
        }
        let seconds = crew.stopwatches();
        let period = longest(seconds.iter().copied());
        let least = if self.has_judged { crew.scaled(LATER_PERIOD_S_MIN) as f64 } else { PERIOD_S_MIN };
        if period < least.max(PERIOD_S_PER_EDGE * graph_edges as f64 / crew.size as f64) {
            return None;
        }
        crew.restart_stopwatch();
        self.has_judged = true;
        let (holders, due) = share_out(&crew.holders, &crew.teams, &seconds);
        if due > (1.0 - SAVING_MIN) * period {
            return None;
        }
        let (moved, all) =
            (holders.iter().zip(&*crew.holders).filter(|(new, old)| new != old).count(), holders.len());
        self.adopt(crew, holders);
        Some(format!(
            "{moved} of {all} partitions go to quicker parts, so that {period:.1} s of work take {due:.1}"
        ))
    }

    /// The last review has judged by other work than is to come, so the next is due as soon as a first one.
    pub fn doubt(&mut self) {
        self.has_judged = false;
    }

    fn adopt(&mut self, crew: &mut Crew, holders: Vec<u32>) {
        let is_borrowed =
            |&it: &usize| holders[it] as usize == crew.rank && holders[it] != crew.view.owners[it];
        self.borrowed = (0..holders.len()).filter(is_borrowed).map(|it| (it, lender(crew, it))).collect();
        crew.holders = holders.into();
    }
}

fn lender(crew: &Crew, partition: usize) -> u32 {
    crew.view.members[crew.view.owners[partition] as usize]
}

fn longest(seconds: impl Iterator<Item = f64>) -> f64 {
    seconds.fold(0.0, f64::max)
}

/// From the `seconds` that each worker took with these `holders`, better ones, and how long the slowest would then take.
/// A part's workers share its machine, and so are judged together.
fn share_out(holders: &[u32], teams: &[Range<usize>], seconds: &[f64]) -> (Vec<u32>, f64) {
    let (mut holders, mut held) = (holders.to_vec(), vec![Vec::new(); seconds.len()]);
    holders.iter().enumerate().for_each(|(partition, &rank)| held[rank as usize].push(partition));
    let mut counts = Vec::from_iter(
        teams.iter().map(|team| held[team.clone()].iter().map(Vec::len).sum::<usize>() as f64),
    );
    let each = teams
        .iter()
        .zip(&counts)
        .map(|(team, count)| longest(seconds[team.clone()].iter().copied()) / count.max(1.0));
    let (each, even) = (Vec::from_iter(each), holders.len() as f64 / seconds.len() as f64);
    loop {
        let time = |part: usize, more: f64| (counts[part] + more) * each[part];
        let may_have = |part: usize, more: f64| (counts[part] + more) / (even * teams[part].len() as f64);
        let slow = (0..teams.len()).max_by(|&one, &other| time(one, 0.0).total_cmp(&time(other, 0.0)));
        let slow = slow.expect("there is a part");
        let quick = (0..teams.len())
            .filter(|&part| may_have(part, 1.0) <= SHARE_MAX && time(part, 1.0) < time(slow, 0.0))
            .min_by(|&one, &other| time(one, 1.0).total_cmp(&time(other, 1.0)));
        let Some(quick) = quick.filter(|_| may_have(slow, -1.0) >= SHARE_MIN) else {
            return (holders, time(slow, 0.0));
        };
        let from = teams[slow].clone().max_by_key(|&rank| held[rank].len()).expect("it has a worker");
        let to = teams[quick].clone().min_by_key(|&rank| held[rank].len()).expect("it has a worker");
        let partition = held[from].pop().expect("it has some");
        held[to].push(partition);
        holders[partition] = to as u32;
        counts[slow] -= 1.0;
        counts[quick] += 1.0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of eight parts with two workers, each takes so long for a partition. Returns how many they have afterwards.
    fn counts_after(holders: &mut Vec<u32>, each: [f64; 8]) -> [usize; 8] {
        let count = |holders: &[u32], part| holders.iter().filter(|&&rank| rank as usize / 2 == part).count();
        let seconds = Vec::from_iter((0..16).map(|rank| each[rank / 2] * count(holders, rank / 2) as f64));
        *holders = share_out(holders, &Vec::from_iter((0..8).map(|part| 2 * part..2 * part + 2)), &seconds).0;
        std::array::from_fn(|part| count(holders, part))
    }

    #[test]
    fn a_slow_part_lends_within_bounds_and_takes_all_back_once_it_is_quick() {
        let (holders, mut each) = (&mut Vec::from_iter((0..128).map(|partition| partition % 16)), [1.0; 8]);
        assert_eq!(counts_after(holders, each), [16; 8]);
        each[3] = 1.9;
        assert_eq!(counts_after(holders, each), [17, 17, 17, 9, 17, 17, 17, 17]);
        each[3] = 100.0;
        assert_eq!(counts_after(holders, each)[3], 4);
        assert_eq!(counts_after(holders, [1.0; 8]), [16; 8]);
        each[3] = 0.01;
        assert_eq!(counts_after(holders, each)[3], 20);
    }
}
