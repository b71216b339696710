//! Once the power has been cut, all that was durable is a debt, which passes from cluster to cluster.
//!
//! No disk may delete what the debt needs, and no node may tell its operator that a loss leaves the debt whole if it does not.

use super::judge::{Found, require_debt};
use super::trials::{pairs, without};
use crate::Violation;
use crate::dice::Dice;
use crate::world::World;
use farline_protocol::model::ids::CutNumber;
use farline_protocol::wire::comeback::{Phase, Prospect};

impl World {
    /// Some disk has just removed a file, or replaced its label. The debt must still outlast a power cut and any two disks.
    pub(super) fn judge_deletion(&mut self) -> Result<(), Violation> {
        let Some((darkness, disks)) = self.darkness.as_ref().zip(self.disks.as_ref()) else { return Ok(()) };
        let Some(owed) = darkness.owed else { return Ok(()) };
        // The disks' dice also draw their faults, which a judge must not change.
        let mut dice = Dice::new(self.stage.now.as_nanos() as u64);
        let found = Vec::from_iter(
            disks.drives.iter().map(|(&at, it)| Found::read(at, it.after_power_cut(&mut dice), disks.origin)),
        );
        for missing in pairs(&darkness.struck, &found) {
            require_debt(&without(&found, &missing), owed)?;
        }
        self.stage.diary.count("judge: deletions after a power cut");
        Ok(())
    }

    /// Judges what each node says of a verdict that it has had a part in. A node that has just been started may for a moment
    /// repeat a late message, which a leader had sent to its address before the power cut.
    pub(super) fn judge_stated_losses(&mut self) -> Result<(), Violation> {
        let owed = self.darkness.as_ref().and_then(|it| it.owed);
        for host in self.hosts.values() {
            let is_offer =
                |it: &&Prospect| it.recovery_loses.is_some() && it.nodes.contains(&host.member.address);
            if let Some(prospect) =
                host.node.prospect().filter(|it| it.phase == Phase::Waiting).filter(is_offer)
            {
                self.stage.diary.count("judge: stated losses");
                judge_stated_loss(prospect, owed)?;
            }
        }
        Ok(())
    }
}

/// The last cut that a recovery is said to keep, or none if it is said to lose every table, or some shards.
fn kept(loses: &str) -> Option<CutNumber> {
    if loses.starts_with("the records of ") {
        return None;
    }
    let number = |words: &str| words.split([',', ' ']).next()?.parse::<u64>().ok();
    let after = loses.split_once("after cut ").and_then(|(_, rest)| number(rest));
    after.or_else(|| Some(number(loses.split_once("of cuts ")?.1)? - 1)).map(CutNumber)
}

/// A recovery that loses what is `owed` must own up to that, and must not be offered as safe to run.
fn judge_stated_loss(prospect: &Prospect, owed: Option<CutNumber>) -> Result<(), Violation> {
    let Some(loses) = prospect.recovery_loses.as_deref().filter(|&it| kept(it) < owed) else { return Ok(()) };
    let owns_up = loses == "every table" || loses.contains(" even ");
    if owns_up && prospect.is_last_resort {
        return Ok(());
    }
    Err(format!("cut {owed:?} was durable, and the nodes offer a recovery that loses it: {prospect:?}"))
}
