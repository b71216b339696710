//! How far a run has come, for its terminals, `status` and `top`.

use std::fmt;
use std::time::{Duration, SystemTime};

use indicatif::HumanDuration;
use serde::{Deserialize, Serialize};

use crate::Method;
use crate::clustering::state::{Stage, State};

/// What a run has last said of itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// In a word or two.
    pub stage: String,
    /// The graph itself is level 0.
    pub level: Option<usize>,
    /// The one that is under way, from 1.
    pub sweep: Option<usize>,
    /// Within a level, this counts what the moves were reckoned to gain.
    pub modularity: Option<f64>,
    /// A rough guess.
    pub seconds_left: Option<f64>,
    /// When it said so, in seconds since 1970, by the clock of one of its machines.
    pub reported_at: Option<f64>,
}

fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

impl Progress {
    /// `swept` has the sweeps of this stage that are over, and the modularity after them. The run has taken `seconds`.
    pub(crate) fn of(state: &State, method: Method, swept: Option<(usize, f64)>, seconds: f64) -> Self {
        let (sweeps, modularity) = swept.unwrap_or((0, state.summary.modularity));
        let (stage, has_level) = match state.stage {
            Stage::Input => ("reading", false),
            Stage::Begin { .. } => ("dealing", true),
            Stage::Settle { is_inherited: false } => ("moving", true),
            Stage::Contract { .. } => ("contracting", true),
            Stage::Inherit { .. } => ("coming down", true),
            Stage::Settle { is_inherited: true } => ("moving again", true),
            Stage::Review | Stage::Connect => ("connecting", false),
            Stage::Output | Stage::Done(_) => ("writing", false),
        };
        let done = share_done(state, method, sweeps).filter(|_| seconds > 0.0);
        // That of an earlier result may not have been measured.
        let is_known = state.earlier.is_none() || !state.hierarchy.is_empty() || state.levels.len() > 1;
        Self {
            stage: stage.into(),
            level: has_level.then(|| state.levels.len() - 1),
            sweep: matches!(state.stage, Stage::Settle { .. }).then_some(sweeps + 1),
            modularity: (seconds > 0.0 && is_known).then_some(modularity),
            seconds_left: done.map(|done| seconds * (1.0 - done) / done),
            reported_at: Some(now()),
        }
    }

    pub(crate) fn place(&self) -> String {
        let stage = if self.stage.is_empty() { "starting" } else { &self.stage };
        self.level.map_or(stage.into(), |level| format!("level {level}, {stage}"))
    }

    /// As text, with the time for which the run has said nothing. That alone shows whether it is still at work.
    pub fn with_age(&self) -> String {
        self.age().map_or(self.to_string(), |age| format!("{self}, as of {} ago", HumanDuration(age)))
    }

    fn age(&self) -> Option<Duration> {
        self.reported_at.map(|then| Duration::try_from_secs_f64(now() - then).unwrap_or_default())
    }
}

/// The share of its time that a usual run has taken by this point (journal/surviving-job.md).
fn share_done(state: &State, method: Method, sweeps: usize) -> Option<f64> {
    let depth = state.levels.len().checked_sub(1)? as f64;
    // Each sweep and each level takes less than the one before.
    let rising = |of_level: f64| 0.85 - 0.8 * 0.25f64.powf(depth) * (1.0 - 0.75 * of_level);
    let of_pass = match state.stage {
        Stage::Begin { .. } => rising(0.0),
        Stage::Settle { is_inherited: false } => rising(0.85 * (1.0 - 0.7f64.powi(sweeps as i32))),
        Stage::Contract { .. } => rising(0.85),
        Stage::Inherit { .. } | Stage::Settle { .. } => 0.85 + 0.05 / (1.0 + depth),
        _ => return Some(0.92),
    };
    Some(match method {
        Method::Louvain => of_pass,
        // There are two passes at least, and any later one may be the last.
        Method::Leiden => {
            (0.92 * f64::from(state.passes) + of_pass) / (0.92 * f64::from(state.passes.max(1)) + 1.0)
        }
    })
}

impl fmt::Display for Progress {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.place())?;
        self.sweep.iter().try_for_each(|sweep| write!(formatter, ", sweep {sweep}"))?;
        self.modularity
            .iter()
            .try_for_each(|modularity| write!(formatter, ", modularity {modularity:.4}"))?;
        let left =
            self.seconds_left.and_then(|it| Duration::try_from_secs_f64(it).ok()?.checked_sub(self.age()?));
        left.into_iter().try_for_each(|left| write!(formatter, ", about {} left", HumanDuration(left)))
    }
}
