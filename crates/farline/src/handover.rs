//! Work that is handed over once and sent as many updates, such as a load. A long pause ends all of it: the
//! session ends the updates that it has, and the count kept here stops the others from being sent.

use crate::{Client, clock};
use farline_protocol::Time;
use farline_protocol::client::Pauses;
use farline_protocol::timing::{PAUSE_MAX, PAUSE_MIN, PROMISED_SETTLING, READY_AGE_MAX};
use std::time::Duration;

/// A transaction takes a turn for each of its reads, so pauses add up in it that are too short to delay a commit.
const ABSENCE_MIN: Duration = Duration::from_millis(100);
/// A commit has its line taken within four turns, and the waits for those may each be too short for a pause. Absences that
/// leave no time for that count as a pause themselves.
const ABSENCES_MAX: Duration = READY_AGE_MAX.saturating_sub(PAUSE_MIN.saturating_mul(4));

/// The moment at which some work was taken on. See [`Client::hand_over`].
#[derive(Clone, Copy, Debug)]
pub struct Handover {
    at: Time,
    /// For work that comes to one update: when it began. Short pauses add up from then. For work of many updates, which
    /// may take hours, they add up for each, and for the whole if they begin within 2 s.
    pub(crate) began: Option<Time>,
    away: Duration,
}

/// For the bindings: a thread's wait for its turn at a client that it shares. The wait is no pause, but a stop in it is.
#[doc(hidden)]
#[derive(Clone, Debug, Default)]
pub struct Queueing {
    /// All its moments are since the machine's boot.
    began: Option<Duration>,
    /// The stops as the engine counts them for one update, and as a client does for work of many.
    pauses: Pauses,
    attendance: Attendance,
    first_stop: Option<Duration>,
    stopped_for: Duration,
}

impl Queueing {
    /// Short enough that the thread's own sleep is no gap.
    pub const LOOK_INTERVAL: Duration = Duration::from_millis(10);

    /// The wait begins now.
    pub fn begin() -> Queueing {
        Queueing::begin_at(clock::since_boot())
    }

    fn begin_at(now: Duration) -> Queueing {
        let attendance = Attendance { last_seen: now, ..Attendance::default() };
        Queueing { began: Some(now), pauses: Pauses::starting_at(now), attendance, ..Queueing::default() }
    }

    /// Notes that the thread runs. It must do so once in every [`LOOK_INTERVAL`](Self::LOOK_INTERVAL).
    pub fn note(&mut self) {
        self.note_at(clock::since_boot());
    }

    fn note_at(&mut self, now: Duration) {
        let before = self.attendance.last_seen;
        if now > before + PAUSE_MIN {
            // The gaps that lead up to a pause are looked at first, since its length may push them out of the list.
            self.pauses.count_as_paused(before);
            self.first_stop.get_or_insert(self.pauses.first_stop(before, || self.began).unwrap_or(before));
            self.stopped_for += now - before;
        }
        self.pauses.attend(now);
        self.attendance.note(now);
    }

    /// The turn has come, at a client whose last pause ended at `client_resumed`. A recent gap is yet the first stop if a
    /// pause follows, so the work counts from it. But it cannot count from before that pause, which may have been only the
    /// other thread's callback.
    fn count_from_recent_gap(&mut self, client_resumed: Duration) {
        let recent = self.attendance.last_seen.saturating_sub(PAUSE_MAX).max(client_resumed);
        let gap = self.pauses.first_gap_after(recent).map(|start| start.max(client_resumed));
        self.first_stop = self.first_stop.or(gap);
    }

    /// Whether the stops so far end a load. Shorter ones count beside a pause, as they do once it has its turn.
    pub(crate) fn is_paused(&self) -> bool {
        self.stopped_for > PAUSE_MAX || self.attendance.paused_from.is_some()
    }

    /// The start and the length of each of its latest stops, by a clock that started at `origin`.
    fn stops(&self, origin: Duration) -> Vec<(Time, Duration)> {
        self.attendance
            .absences
            .iter()
            .map(|&(start, length)| (start.saturating_sub(origin), length))
            .collect()
    }

    /// By the same clock.
    pub(crate) fn first_stop(&self, origin: Duration) -> Option<Time> {
        self.first_stop.map(|stop| stop.saturating_sub(origin))
    }

    /// By the same clock.
    pub(crate) fn began(&self, origin: Duration) -> Option<Time> {
        self.began.map(|began| began.saturating_sub(origin))
    }
}

/// When a client last ran, and when it was last away for too long.
#[derive(Clone, Debug, Default)]
pub(crate) struct Attendance {
    pub last_seen: Time,
    /// The sum of its absences of over [`ABSENCE_MIN`].
    away: Duration,
    /// The latest of those, which began within 2 s of each other: when each did, and its length.
    absences: Vec<(Time, Duration)>,
    /// The latest moment from which such absences have come to more than [`PAUSE_MAX`], with a pause among them.
    paused_from: Option<Time>,
    /// The end of its last absence that was a pause.
    resumed: Time,
    /// When it last learnt of a pause that its clock did not show.
    hidden_pause_found_at: Option<Time>,
}

impl Attendance {
    /// Notes that the client runs, and returns this moment.
    #[inline]
    pub fn note(&mut self, now: Time) -> Handover {
        let gap = now.saturating_sub(self.last_seen);
        if gap > ABSENCE_MIN {
            self.note_absence(self.last_seen, gap);
        }
        self.last_seen = self.last_seen.max(now);
        Handover { at: self.last_seen, began: None, away: self.away }
    }

    #[cold]
    fn note_absence(&mut self, start: Time, length: Duration) {
        self.away += length;
        if length > PAUSE_MIN {
            self.resumed = start + length;
        }
        self.absences.retain(|&(earlier, _)| start < earlier + PROMISED_SETTLING);
        self.absences.push((start, length));
        let (mut sum, mut has_pause) = (Duration::ZERO, false);
        let first = self.absences.iter().rev().find(|&&(_, length)| {
            sum += length;
            has_pause |= length > PAUSE_MIN;
            has_pause && sum > PAUSE_MAX
        });
        self.paused_from = self.paused_from.max(first.map(|&(start, _)| start));
    }

    /// Has the recent ones of these `stops` add up with the next for the work that is handed over now. They replace the
    /// absences that held them.
    fn count_from_now(&mut self, mut stops: Vec<(Time, Duration)>) {
        stops.retain(|&(start, _)| self.last_seen < start + PROMISED_SETTLING);
        if let Some(&(first, _)) = stops.first() {
            self.absences.retain(|&(start, length)| start + length <= first);
            self.absences.extend(stops.iter().map(|&(_, length)| (self.last_seen, length)));
        }
    }

    /// Such a pause may have come at any time before it was `found`.
    pub fn note_hidden_pause(&mut self, found: Time) {
        self.paused_from = self.paused_from.max(found.checked_sub(Duration::from_nanos(1)));
        self.hidden_pause_found_at = Some(found);
    }

    /// The handover of a call that has its turn `now`. No clock shows it a hidden pause that another call has found
    /// while it waited, so it then counts from when it was `queued`.
    #[inline]
    pub fn backdate(&self, now: Handover, queued: Option<Time>) -> Handover {
        let queued = queued.filter(|&queued| Some(queued) < self.hidden_pause_found_at);
        Handover { at: queued.unwrap_or(now.at), ..now }
    }

    #[inline]
    pub fn has_paused_since(&self, handover: Handover) -> bool {
        self.paused_from >= Some(handover.at)
    }

    /// When some work of one update began, if the absences since then come to a pause.
    #[inline]
    pub fn paused_work(&self, handover: Handover) -> Option<Time> {
        handover.began.filter(|_| self.away - handover.away > ABSENCES_MAX)
    }
}

impl Client {
    /// For the bindings: says how the next call has waited. If it met a stop, its work counts as handed over before that.
    #[doc(hidden)]
    pub fn take_turn_after(&mut self, mut queueing: Queueing) {
        if queueing.pauses.first_gap_after(Time::ZERO).is_some() {
            self.connection.attend(self.connection.now());
            queueing
                .count_from_recent_gap(self.connection.clock.origin() + self.connection.attendance.resumed);
        }
        self.connection.queueing = queueing;
    }

    /// For code that takes on many updates at once, and submits them by and by, with
    /// [`submit_part`](Self::submit_part). They all count as handed over now.
    pub fn hand_over(&mut self) -> Handover {
        let now = self.connection.hand_over(self.connection.now());
        // The client has seen such a stop too, but perhaps as part of an absence that began before the call.
        if self.connection.queueing.is_paused() {
            return Handover { at: Time::ZERO, ..now };
        }
        let stops = self.connection.queueing.stops(self.connection.clock.origin());
        self.connection.attendance.count_from_now(stops);
        now
    }

    /// For the bindings: the same handover for the first of its updates, which count from a stop in the wait for the client,
    /// as a single update does.
    #[doc(hidden)]
    pub fn for_first_parts(&self, handover: Handover) -> Handover {
        Handover { began: self.connection.stop_in_queue(), ..handover }
    }

    /// For an update that is yet to be worked out, and counts as handed over now.
    pub(crate) fn hand_over_one(&mut self) -> Handover {
        Handover {
            began: Some(self.connection.stop_in_queue().unwrap_or(self.connection.now())),
            ..self.hand_over()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Options;
    use crate::connection::Connection;
    use farline_protocol::map::{Configuration, Member};
    use farline_protocol::model::ids::NodeId;

    /// Whether work is ended by these pauses, each a start and a length in milliseconds. It is handed over at 10 s.
    fn is_ended_by(pauses: &[(u64, u64)]) -> bool {
        let (mut attendance, mut handover) = (Attendance::default(), None);
        let is_away = |now: &u64| pauses.iter().any(|&(start, length)| start < *now && *now < start + length);
        for now in (0..60_000).step_by(10).filter(|now| !is_away(now)) {
            let moment = attendance.note(Time::from_millis(now));
            handover = handover.or((now >= 10_000).then_some(moment));
        }
        attendance.has_paused_since(handover.unwrap())
    }

    #[test]
    fn a_hidden_pause_ends_the_work_that_was_handed_over_before_it_was_found() {
        let mut attendance = Attendance::default();
        let [before, after] = [10, 20].map(|now| attendance.note(Time::from_millis(now)));
        attendance.note_hidden_pause(Time::from_millis(20));
        assert!(attendance.has_paused_since(before) && !attendance.has_paused_since(after));
    }

    #[test]
    fn so_it_does_a_call_that_was_waiting_for_its_turn() {
        let mut attendance = Attendance::default();
        attendance.note_hidden_pause(Time::from_millis(20));
        let turn = attendance.note(Time::from_millis(30));
        let is_ended = |queued: Option<u64>| {
            attendance.has_paused_since(attendance.backdate(turn, queued.map(Time::from_millis)))
        };
        assert_eq!([Some(10), Some(25), None].map(is_ended), [true, false, false]);
    }

    #[test]
    fn pauses_in_quick_succession_end_work_of_many_updates() {
        assert!(is_ended_by(&[(11_000, 1300)]));
        assert!(is_ended_by(&[(11_000, 900), (11_950, 900)]));
        assert!(is_ended_by(&[(11_000, 400), (11_700, 400), (12_400, 400)]));
    }

    #[test]
    fn a_stop_before_a_call_had_its_turn_adds_up_with_the_next() {
        for (second_ms, is_ended) in [(50, false), (900, true)] {
            let mut attendance = Attendance::default();
            let handover = attendance.note(Time::from_millis(11_000));
            attendance.count_from_now(vec![(Time::from_millis(10_000), Duration::from_millis(900))]);
            attendance.note(Time::from_millis(11_000 + second_ms));
            assert_eq!(attendance.has_paused_since(handover), is_ended);
        }
    }

    #[test]
    fn so_do_short_ones_with_a_pause_but_not_with_another_short_one() {
        for (last_ms, is_ended) in [(200, false), (850, true)] {
            let mut attendance = Attendance::default();
            let handover = attendance.note(Time::from_millis(11_600));
            let stop = |index: u64| (Time::from_millis(10_000 + 190 * index), Duration::from_millis(180));
            attendance.count_from_now((0..8).map(stop).collect());
            attendance.note(Time::from_millis(11_600 + last_ms));
            assert_eq!(attendance.has_paused_since(handover), is_ended);
        }
    }

    #[test]
    fn short_gaps_just_before_a_pause_in_the_queue_are_its_first_stop() {
        let first_stop = |gaps: &[u64]| {
            let mut now = Time::from_secs(10);
            let mut queueing = Queueing::begin_at(now);
            for &gap in gaps {
                now += Duration::from_millis(gap);
                queueing.note_at(now);
            }
            queueing.first_stop(Duration::ZERO).map(|stop| stop.as_millis())
        };
        assert_eq!(first_stop(&[10, 70, 180, 700]), Some(10_010));
        assert_eq!(first_stop(&[10, 10, 700]), Some(10_020));
        assert_eq!(first_stop(&[180; 8]), None);
        assert_eq!(first_stop(&[&[10, 150][..], &[50; 20], &[600]].concat()), Some(10_010));
    }

    #[test]
    fn work_counts_from_a_short_stop_just_before_its_turn_unless_the_client_has_paused_since() {
        let counts_from = |turn_ms: u64, client_resumed_ms: u64| {
            let mut queueing = Queueing::begin_at(Time::from_secs(10));
            let moments = (10_010..=turn_ms).step_by(10).filter(|now| !(10_110..10_250).contains(now));
            moments.for_each(|now| queueing.note_at(Time::from_millis(now)));
            queueing.count_from_recent_gap(Time::from_millis(client_resumed_ms));
            queueing.first_stop(Duration::ZERO).map(|stop| stop.as_millis())
        };
        assert_eq!(counts_from(11_000, 0), Some(10_100));
        assert_eq!(counts_from(11_400, 0), None);
        assert_eq!(counts_from(11_000, 10_900), None);
    }

    #[test]
    fn a_new_client_is_not_away_while_it_waits_for_the_configuration_store() {
        let folder = tempfile::tempdir().unwrap();
        let cluster = folder.path().to_str().unwrap();
        let name: farline_config::ClusterName = cluster.parse().unwrap();
        name.create_secret().unwrap();
        let founder = |port: u16| {
            let (id, address) = (NodeId(port.into()), ([127, 0, 0, 1], port).into());
            Member {
                id,
                address,
                machine: port.to_string(),
                pid: 2,
                network: 0,
                memory_bytes: 1,
                draining: false,
            }
        };
        let mut configuration =
            Configuration { founders: [1, 2, 3].map(founder).into(), ..Default::default() };
        configuration.open_first_map(1);
        let mut askings = 0;
        let open_the_map_late = move || {
            askings += 1;
            if askings == 20 {
                name.config_store().swap(None, &configuration.to_stored()).unwrap();
            }
            false
        };
        let options = Options { is_interrupted: Some(Box::new(open_the_map_late)), ..Options::default() };
        let mut connection = Connection::open(cluster, options).unwrap();
        let handover = connection.attend(connection.now());
        assert!(handover.away + ABSENCE_MIN < handover.at, "{handover:?}");
    }

    fn stutter(from: u64, count: u64) -> Vec<(u64, u64)> {
        (0..count).map(|index| (from + 250 * index, 240)).collect()
    }

    #[test]
    fn so_do_shorter_stops_beside_a_pause_but_not_by_themselves() {
        assert!(is_ended_by(&[vec![(11_000, 900)], stutter(11_910, 20)].concat()));
        assert!(is_ended_by(&[stutter(11_000, 4), vec![(12_000, 300)]].concat()));
        assert!(!is_ended_by(&stutter(11_000, 100)));
        assert!(!is_ended_by(&[vec![(11_000, 900)], stutter(14_000, 20)].concat()));
        assert!(!is_ended_by(&[vec![(9_000, 900)], stutter(10_010, 20)].concat()));
    }

    #[test]
    fn pauses_that_are_far_apart_or_came_before_do_not() {
        assert!(!is_ended_by(&[(11_000, 900), (20_000, 900), (30_000, 900)]));
        assert!(!is_ended_by(&[(9_000, 1000), (10_100, 900)]));
        assert!(!is_ended_by(&[(5_000, 5000)]));
    }
}
