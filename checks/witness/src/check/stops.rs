//! Of a sleeper and its rival exactly one must win, wholly, and within 2 s of the stop. Nobody may wait for longer.

use super::waits::WRITER_BOUND_NS;
use super::{PAUSE_MIN_NS, Report, Violation};
use crate::recording::{Event, MILLISECOND_NS, Recording};
use crate::stops::{RIVALS_MARK, SLEEPERS_MARK};

pub fn check(recording: &Recording, report: &mut Report) {
    for event in recording.logs.iter().flat_map(|log| &log.events) {
        let Event::Stop(stop) = event else { continue };
        report.count("sleepers_watched", 1);
        report.longest("wait of a sleeper's rival", (stop.rival.to - stop.stopped) / MILLISECOND_NS);
        let mut violate =
            |violation, what: String| report.violate(violation, format!("{}: {what}", stop.case));
        if stop.rival.to - stop.stopped > WRITER_BOUND_NS {
            violate(
                Violation::HeldUp,
                format!("it stopped at {}, and its rival took {:?}", stop.stopped, stop.rival),
            );
        }
        if let Some(told) = stop.told {
            let pause = stop.woken - stop.stopped;
            if told.span.to - told.span.from - pause > WRITER_BOUND_NS {
                violate(Violation::Stalled, format!("it was woken at {}, and {told:?}", stop.woken));
            }
            if told.won.is_none() && pause <= PAUSE_MIN_NS {
                violate(Violation::WronglyPaused, format!("it stood still for {pause} ns"));
            }
        }
        // Whether it won or was refused, the winner had committed by then.
        let decided = stop
            .told
            .filter(|told| told.won.is_some())
            .map_or(stop.rival.to, |told| told.span.to.min(stop.rival.to));
        match (stop.rival_won, stop.told.map(|told| told.won == Some(true))) {
            (true, Some(true)) => violate(Violation::ConditionIgnored, "both won".into()),
            (false, Some(false)) => violate(Violation::WronglyRefused, "neither won".into()),
            _ => {}
        }
        // The rival's answer settles it, so no reading after those 2 s may lack the winner's mark.
        let winner = if stop.rival_won { RIVALS_MARK } else { SLEEPERS_MARK };
        let mut was_seen = false;
        for &(span, ends) in &stop.readings {
            if span.to - span.from > WRITER_BOUND_NS {
                violate(Violation::HeldUp, format!("a read took {span:?}"));
            }
            let violation = if ends == [winner; 6] {
                was_seen = true;
                (stop.rival_won && span.to < stop.rival.from).then_some(Violation::Early)
            } else if ends != [0; 6] {
                Some(Violation::WrongContents)
            } else if span.from > stop.stopped + WRITER_BOUND_NS && !stop.rival_won {
                Some(Violation::LateWrite)
            } else {
                (was_seen || span.from > decided).then_some(Violation::Stale)
            };
            violation.into_iter().for_each(|violation| violate(violation, format!("{ends:?} in {span:?}")));
        }
    }
}
