//! When the state has changed lately. Most cuts of an idle cluster change nothing, and no disk needs to hear of those.

use crate::Time;
use crate::map::{Loss, Map};
use crate::model::history::History;
use crate::model::ids::{CutNumber, Epoch};
use crate::model::metadata::Metadata;
use std::collections::VecDeque;
use std::time::Duration;

/// What changes the state, apart from batches.
#[derive(Debug, Default, PartialEq)]
struct Setting {
    history: History,
    table_changes: u64,
    losses: Vec<Loss>,
    salvaged_in: Epoch,
}

#[derive(Debug, Default)]
pub struct Changes {
    setting: Option<Setting>,
    /// No cut after this one has changed anything. It may be the next to be made, if a new map has.
    pub latest: CutNumber,
    /// When this node first saw each value of that, for as long as the floor may lag.
    recent: VecDeque<(Time, CutNumber)>,
    /// The last value that is older.
    pub aged: CutNumber,
    /// The first of the older ones that is not durable.
    overdue: Option<(Time, CutNumber)>,
}

impl Changes {
    /// Looks at what this node has applied. It cannot tell what came before its first look, and assumes the worst.
    pub fn note(&mut self, now: Time, map: &Map, metadata: &Metadata) {
        let setting = Setting {
            history: map.history,
            table_changes: metadata.table_changes,
            losses: map.losses.clone(),
            salvaged_in: metadata.rescued.edition().epoch,
        };
        let mut latest = metadata.last_change;
        if self.setting.as_ref() != Some(&setting) {
            latest = latest.max(metadata.cut).max(map.began.next());
            self.setting = Some(setting);
        }
        if latest > self.latest {
            self.latest = latest;
            self.recent.push_back((now, latest));
        }
    }

    /// Forgets when the changes before the moment `until` were made.
    pub fn age(&mut self, until: Time, durable: Option<CutNumber>) {
        self.overdue.take_if(|(_, cut)| Some(*cut) <= durable);
        while let Some(&(moment, cut)) = self.recent.front().filter(|(moment, _)| *moment < until) {
            self.aged = cut;
            self.overdue = self.overdue.or((Some(cut) > durable).then_some((moment, cut)));
            self.recent.pop_front();
        }
    }

    /// The last change that was made before a moment.
    pub fn latest_before(&self, moment: Time) -> Option<CutNumber> {
        let recent = self.recent.iter().rev().find(|(made, _)| *made < moment).map(|&(_, cut)| cut);
        recent.or(Some(self.aged).filter(|&aged| aged > CutNumber(0)))
    }

    /// The age of the first change after `cut`.
    pub fn age_after(&self, now: Time, cut: Option<CutNumber>) -> Duration {
        let first = self.overdue.iter().chain(&self.recent).find(|(_, changed)| Some(*changed) > cut);
        first.map_or(Duration::ZERO, |&(moment, _)| now - moment)
    }
}
