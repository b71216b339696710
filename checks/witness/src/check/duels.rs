//! Each duel must have one winner, whose update alone is in the prize.

use super::{Report, Violation};
use crate::recording::{Event, Recording};

pub fn check(recording: &Recording, report: &mut Report) {
    for event in recording.logs.iter().flat_map(|log| &log.events) {
        let &Event::Duel { dawdler_won, rival_won, prize, .. } = event else { continue };
        report.count("duels_won_by_the_dawdler", dawdler_won.into());
        report.count("duels_won_by_the_rival", rival_won.into());
        let violation = match (dawdler_won, rival_won, prize) {
            (true, true, _) => Violation::ConditionIgnored,
            (false, false, _) => Violation::WronglyRefused,
            (.., 0) => Violation::Stale,
            (.., 1) => continue,
            _ => Violation::Phantom,
        };
        report.violate(violation, format!("{event:?}"));
    }
}
