//! Decides which files a disk still needs (P8).

use super::ledger::{Chain, Ledger};
use crate::model::ids::CutNumber;
use crate::model::reach::{Keep, Origin, Reach};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

/// The files that it takes to go on reaching what `keep` names, or all that is reached if there is none.
pub fn needed(ledger: &Ledger, keep: Option<Keep>) -> Vec<RangeInclusive<u64>> {
    let mut files = Vec::new();
    for chains in ledger.shards() {
        let mut newer = Vec::new();
        for chain in chains.iter().rev() {
            if let Some(keep) = keep.filter(|it| it.origin != chain.origin) {
                files.extend(last_inherited(chain, keep).map(|cut| chain.files_up_to(cut)));
                continue;
            }
            // An open chain will reach every later cut too.
            let reach =
                chain.reach().map(|it| if chain.is_open { Reach { last: CutNumber::END, ..it } } else { it });
            let last = match reach.zip(keep) {
                Some((reach, keep)) => last_needed(reach, &newer, keep),
                None => Some(last_of(chain)),
            };
            files.extend(last.map(|cut| chain.files_up_to(cut)));
            newer.extend(reach.filter(|_| ledger.counts(chain)));
        }
    }
    files
}

/// The first file that it takes to reach the cuts that are to come.
pub fn first_of_newest(ledger: &Ledger) -> Option<u64> {
    let newest =
        |chains: &[Chain]| Some(chains.iter().rfind(|it| it.is_open && it.reach().is_some())?.start.0);
    ledger.shards().filter_map(newest).min()
}

/// The lowest floor that has passed every chain which has ended, or has been renewed.
pub fn freeing_floor(ledger: &Ledger, origin: Origin) -> Option<CutNumber> {
    let chains = ledger.shards().flatten().filter(|chain| chain.origin == origin && ledger.counts(chain));
    chains
        .filter_map(|chain| chain.reach().map(|it| if chain.is_open { it.first } else { it.last.next() }))
        .max()
}

/// The last cut that is to be kept of an earlier origin's chain. One that falls short of the inherited state may still have
/// its shard as that was.
fn last_inherited(chain: &Chain, Keep { cut, inherited, .. }: Keep) -> Option<CutNumber> {
    let (reach, cut, (origin, state)) = (chain.reach()?, cut?, inherited?);
    let leads_to_state = chain.origin == origin && reach.first <= state && reach.last >= cut;
    if leads_to_state { Some(reach.last.min(state)) } else { reach.has(cut).then_some(cut) }
}

fn last_of(chain: &Chain) -> CutNumber {
    chain.reach().filter(|_| !chain.is_open).map_or(CutNumber::END, |reach| reach.last)
}

/// The last cut that is to be kept, and that only this chain or an older one reaches.
fn last_needed(reach: Reach, newer: &[Reach], Keep { cut, floor, .. }: Keep) -> Option<CutNumber> {
    let having = |cut| newer.iter().find(|it| it.has(cut));
    let mut last = Some(reach.last);
    while let Some(other) = last.and_then(having) {
        last = other.first.0.checked_sub(1).map(CutNumber);
    }
    let from_floor = last.filter(|&last| last >= floor.max(reach.first));
    from_floor.max(cut.filter(|&cut| reach.has(cut) && having(cut).is_none()))
}

/// The files of chains that could not be read. They no longer count for anything new, but the error may pass, and
/// `durable` may rest on them. So they stay until a receipt in force names a later cut than they can have.
#[derive(Debug, Default)]
pub struct Reprieve {
    files: BTreeSet<u64>,
    /// Such a cut, once a chain that goes on has shown one.
    until: Option<(Origin, CutNumber)>,
}

impl Reprieve {
    pub fn grant(&mut self, files: impl Iterator<Item = u64>) {
        self.files.extend(files);
        self.until = None;
    }

    /// The files that must stay for now.
    pub fn review(&mut self, ledger: &Ledger, keep: Option<Keep>) -> &BTreeSet<u64> {
        if self.until.is_none() && !self.files.is_empty() {
            let open = ledger.shards().flatten().filter(|chain| chain.is_open);
            self.until = open.filter_map(|chain| Some((chain.origin, chain.reach()?.last))).max();
        }
        if keep
            .filter(|keep| keep.inherited.is_none())
            .zip(self.until)
            .is_some_and(|(keep, (origin, cut))| keep.origin != origin || keep.cut > Some(cut))
        {
            *self = Reprieve::default();
        }
        &self.files
    }
}
