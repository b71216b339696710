//! Decides which files a disk still needs (P8).

use super::ledger::{Chain, Ledger};
use crate::model::ids::CutNumber;
use crate::model::reach::{Keep, Reach};
use std::ops::RangeInclusive;

/// The files that it takes to go on reaching what `keep` names, or all that is reached if there is none.
pub fn needed(ledger: &Ledger, keep: Option<Keep>) -> Vec<RangeInclusive<u64>> {
    let mut files = Vec::new();
    for chains in ledger.shards() {
        let mut newer = Vec::new();
        for chain in chains.iter().rev().filter(|chain| keep.is_none_or(|it| it.origin == chain.origin)) {
            // An open chain will reach every later cut too.
            let reach =
                chain.reach().map(|it| if chain.is_open { Reach { last: CutNumber::END, ..it } } else { it });
            let last = match reach.zip(keep) {
                Some((reach, keep)) => last_needed(reach, &newer, keep),
                None => Some(last_of(chain)),
            };
            files.extend(last.map(|cut| chain.files_up_to(cut)));
            newer.extend(reach);
        }
    }
    files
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
