//! Works out from a disk's frames which chains it has, and what they reach (P3).
//!
//! The writer tells it of each frame that has been synced, and a survey of each that has been read. So what a node
//! reports is what a later process will find.

use super::format::{Heading, Kind, Note};
use crate::model::ids::{CutNumber, ShardId};
use crate::model::reach::{Origin, Reach};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// A file's number, and how many marks come before in that file.
pub type Spot = (u64, u64);

/// A base, and the unbroken log since it began.
#[derive(Clone, Debug)]
pub struct Chain {
    pub origin: Origin,
    pub shard: ShardId,
    /// Where its base begins.
    pub start: Spot,
    /// Whether the next frame may take it further.
    pub is_open: bool,
    /// It has every chunk up to this cut.
    through: CutNumber,
    /// The cut at which its base was whole.
    first: Option<CutNumber>,
    /// For each file in which it has come to reach more, the last cut that it reaches with that.
    lasts: Vec<(u64, CutNumber)>,
}

impl Chain {
    pub fn reach(&self) -> Option<Reach> {
        Some(Reach { shard: self.shard, first: self.first?, last: self.lasts.last()?.1 })
    }

    /// The files that it needs in order to reach as far as `cut`. If it has yet to, it needs all that are to come.
    pub fn files_up_to(&self, cut: CutNumber) -> RangeInclusive<u64> {
        let end = self.lasts.get(self.lasts.partition_point(|&(_, last)| last < cut));
        self.start.0..=end.map_or(u64::MAX, |&(file, _)| file)
    }

    fn note_progress(&mut self, file: u64) {
        if self.first.is_some_and(|first| first <= self.through) {
            self.lasts.pop_if(|(last, _)| *last == file);
            self.lasts.push((file, self.through));
        }
    }

    fn is_of_use(&self) -> bool {
        self.is_open || self.reach().is_some()
    }
}

#[derive(Debug, Default)]
pub struct Ledger {
    /// Oldest first.
    chains: BTreeMap<ShardId, Vec<Chain>>,
    /// That of the frame which would take the open chains further.
    expected: Option<Heading>,
    /// That of the next mark.
    pub spot: Spot,
    /// The first file of a run that has yet to have a base of every shard. Nobody is told of its chains, so they can go at
    /// once if it fails. Otherwise the tries of a disk that is full would keep all the room that comes free.
    trial: Option<u64>,
}

impl Ledger {
    /// The chains of each shard, oldest first.
    pub fn shards(&self) -> impl Iterator<Item = &[Chain]> {
        self.chains.values().map(Vec::as_slice)
    }

    /// Whether a chain is not on trial.
    pub fn counts(&self, chain: &Chain) -> bool {
        self.trial.is_none_or(|first| chain.start.0 < first)
    }

    /// Forgets the chains that are on trial, and puts those on trial that begin in the `next` file or later.
    pub fn fail_trial(&mut self, next: Option<u64>) {
        let Some(first) = std::mem::replace(&mut self.trial, next) else { return };
        self.chains.values_mut().for_each(|chains| chains.retain(|chain| chain.start.0 < first));
    }

    pub fn pass_trial(&mut self) {
        self.trial = None;
    }

    pub fn chains_of(&self, shard: ShardId) -> &[Chain] {
        self.chains.get(&shard).map_or(&[], Vec::as_slice)
    }

    /// What they reach of one origin, in rising order. Reaches that meet are given as one.
    pub fn reaches(&self, origin: Origin) -> Vec<Reach> {
        let chains = self.shards().flatten().filter(|chain| chain.origin == origin && self.counts(chain));
        let mut reaches = Vec::from_iter(chains.filter_map(Chain::reach));
        reaches.sort_unstable();
        reaches.dedup_by(|next, kept| {
            let meets = next.shard == kept.shard && next.first.0 <= kept.last.0.saturating_add(1);
            kept.last = if meets { next.last.max(kept.last) } else { kept.last };
            meets
        });
        reaches
    }

    /// Whether frames have gone missing before one with this heading, though their run went on.
    pub fn has_missed(&self, heading: Heading) -> bool {
        self.expected.is_some_and(|it| it.run == heading.run && it.serial != heading.serial)
    }

    /// P4: a chain goes on in this file only if the file begins where the last one ended.
    pub fn begin_file(&mut self, number: u64, heading: Heading) {
        if self.expected.replace(heading) != Some(heading) {
            self.close();
        }
        self.spot = (number, 0);
    }

    /// Takes the next note of that file.
    pub fn take(&mut self, Note { shard, cut, kind }: Note) {
        let (spot @ (file, _), origin) = (self.spot, self.expected.expect("a file has begun").origin);
        if let Kind::Chunk(_) | Kind::Piece(_) = kind {
            return;
        }
        self.spot.1 += 1;
        let chains = self.chains.entry(shard).or_default();
        for chain in chains.iter_mut().filter(|chain| chain.is_open) {
            match kind {
                Kind::Span(after) if (after..=cut).contains(&chain.through) => chain.through = cut,
                Kind::Span(_) | Kind::Break => chain.is_open = false,
                Kind::Begin => chain.is_open = chain.first.is_some(),
                Kind::End => chain.first = chain.first.or(Some(cut)),
                Kind::Chunk(_) | Kind::Piece(_) => {}
            }
            if chain.is_open {
                chain.note_progress(file);
            }
        }
        chains.retain(Chain::is_of_use);
        if kind == Kind::Begin {
            let (first, lasts) = (None, Vec::new());
            chains.push(Chain { origin, shard, start: spot, is_open: true, through: cut, first, lasts });
        }
    }

    /// Notes that the frame of those notes is over.
    pub fn end_frame(&mut self) {
        self.expected = self.expected.map(Heading::next);
    }

    /// Ends every chain.
    pub fn close(&mut self) {
        self.change_each(|chain| chain.is_open = false);
    }

    /// Does without a file. Returns whether that has ended an open chain.
    pub fn lose(&mut self, file: u64) -> bool {
        let mut has_ended = false;
        self.change_each(|chain| {
            if chain.start.0 <= file {
                has_ended |= std::mem::take(&mut chain.is_open);
                chain.lasts.retain(|&(last, _)| last < file);
            }
        });
        has_ended
    }

    /// Adds the chains in the files that come before all of its own.
    pub fn adopt(&mut self, earlier: Ledger) {
        for (shard, chains) in earlier.chains {
            self.chains.entry(shard).or_default().splice(..0, chains);
        }
    }

    fn change_each(&mut self, mut change: impl FnMut(&mut Chain)) {
        self.chains.retain(|_, chains| {
            chains.iter_mut().for_each(&mut change);
            chains.retain(Chain::is_of_use);
            !chains.is_empty()
        });
    }
}
