//! When a client did not run, and whether that allows an update to end as `Paused`.

use farline_protocol::Time;
use std::ops::Range;
use std::time::Duration;

/// A shorter time between two turns is no absence.
const ABSENCE_MIN: Duration = Duration::from_millis(30);
/// Absences that add up to this must cost the caller nothing but time. Nor may an update that a fault holds up be given
/// up sooner after its first absence. The design says 1.1 s, and the rest allows for measuring from outside.
const HARMLESS: Duration = Duration::from_secs(1);

/// The times between a client's turns.
#[derive(Debug, Default)]
pub struct Absences(Vec<Range<Time>>);

impl Absences {
    /// Takes the time from one turn to the next.
    pub fn note(&mut self, gap: Range<Time>) {
        self.0.extend((gap.end - gap.start > ABSENCE_MIN).then_some(gap));
    }

    /// Whether an update that was `handed_over` then may end as `Paused` now, though nothing else is wrong.
    pub fn allow_paused(&self, handed_over: Time) -> bool {
        self.since(handed_over).map(|gap| gap.end - gap.start).sum::<Duration>() > HARMLESS
    }

    /// Whether it may end so at `now` if a fault has held it up, since its 2 s are nearly over. The caller must know of
    /// such a fault.
    pub fn allow_paused_if_held_up(&self, handed_over: Time, now: Time) -> bool {
        self.since(handed_over).any(|gap| now > gap.start + HARMLESS)
    }

    fn since(&self, moment: Time) -> impl Iterator<Item = Range<Time>> {
        let later = self.0.iter().rev().take_while(move |gap| gap.end > moment);
        later.map(move |gap| gap.start.max(moment)..gap.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HANDED_OVER: Time = Time::from_secs(9);

    fn allow_paused(lengths_ms: &[u64]) -> bool {
        in_a_row(lengths_ms).0.allow_paused(HANDED_OVER)
    }

    fn allow_paused_later(lengths_ms: &[u64], later_ms: u64) -> bool {
        let (absences, end) = in_a_row(lengths_ms);
        absences.allow_paused_if_held_up(HANDED_OVER, end + Duration::from_millis(later_ms))
    }

    fn in_a_row(lengths_ms: &[u64]) -> (Absences, Time) {
        let (mut absences, mut now) = (Absences::default(), HANDED_OVER);
        absences.note(Time::ZERO..now);
        for &length in lengths_ms {
            let end = now + Duration::from_millis(length);
            absences.note(std::mem::replace(&mut now, end)..end);
        }
        (absences, now)
    }

    #[test]
    fn only_absences_that_are_long_in_all_allow_an_update_to_end_as_paused() {
        assert!(allow_paused(&[1200]) && allow_paused(&[300, 200, 200, 200, 200]) && allow_paused(&[240; 5]));
        assert!(!allow_paused(&[]) && !allow_paused(&[500, 500]) && !allow_paused(&[240; 4]));
        assert!(!allow_paused(&[&[900][..], &[30; 20]].concat()));
    }

    #[test]
    fn so_does_any_absence_if_a_fault_holds_the_update_up_until_its_2_s_are_nearly_over() {
        assert!(allow_paused_later(&[300], 1200) && allow_paused_later(&[40], 1100));
        assert!(!allow_paused_later(&[300], 700) && !allow_paused_later(&[30; 20], 5000));
    }
}
