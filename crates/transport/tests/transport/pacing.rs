//! The pace that a relay finds, on a model of a network and with no clock.

use farline_transport::pacing::{Sweeps, Tempo};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

const PEERS: usize = 63;
const TICK: Duration = Duration::from_micros(50);

#[derive(Clone, Copy)]
struct Model {
    /// What a write and its answer cost the relay's machine, which does one thing at a time.
    message: Duration,
    flight: Duration,
    /// How often each peer is asked something, and how long that is. A byte costs a 32,768th of a message.
    interval_ticks: u32,
    request_bytes: u32,
    /// What is added to an answer from this peer to a write at this millisecond.
    hiccup_ms: fn(usize, u64) -> u64,
}

const TUNNEL: Model = Model {
    message: Duration::from_micros(40),
    flight: Duration::from_millis(2),
    interval_ticks: 4,
    request_bytes: 0,
    hiccup_ms: |_, _| 0,
};

struct Outcome {
    /// The least and the most that was found after the first two seconds.
    paces: [u64; 2],
    writes_per_second: u64,
    longest_wait: Duration,
}

impl Model {
    fn run(self) -> Outcome {
        self.run_at(None)
    }

    fn run_at(self, fixed: Option<u32>) -> Outcome {
        let start = Instant::now();
        let (mut sweeps, mut busy_until) = (Sweeps::new(start), start);
        sweeps.fixed = fixed.and_then(std::num::NonZeroU32::new);
        let mut uplinks = [(); PEERS].map(|()| (Tempo::new(start), 0, VecDeque::new()));
        let mut outcome =
            Outcome { paces: [u64::MAX, 0], writes_per_second: 0, longest_wait: Duration::ZERO };
        for tick in 0..60_000 {
            let (now, mut writes) = (start + TICK * tick, 0);
            let mut uplinks = Vec::from_iter(uplinks.iter_mut().enumerate());
            sweeps.order(&mut uplinks);
            for (peer, (tempo, gathered, answers)) in uplinks {
                while let Some((_, count)) = answers.pop_front_if(|(due, _)| *due <= now) {
                    (0..count).for_each(|_| sweeps.take_response(tempo, 0, now));
                }
                if tick % self.interval_ticks == 0 {
                    tempo.gather(self.request_bytes as usize, false);
                    *gathered += 1;
                }
                let delay = (*gathered > 0).then(|| sweeps.delay(tempo, 0, now));
                outcome.longest_wait = outcome.longest_wait.max(delay.unwrap_or_default());
                if delay == Some(Duration::ZERO) {
                    tempo.write(now);
                    writes += 1;
                    busy_until = busy_until.max(now)
                        + self.message * (32_768 + *gathered * self.request_bytes) / 32_768;
                    let hiccup =
                        Duration::from_millis((self.hiccup_ms)(peer, (now - start).as_millis() as u64));
                    answers.push_back((busy_until + self.flight + hiccup, std::mem::take(gathered)));
                }
            }
            sweeps.record(writes, PEERS, now, now);
            if tick >= 40_000 {
                let pace = sweeps.found_writes_per_second();
                outcome.paces = [outcome.paces[0].min(pace), outcome.paces[1].max(pace)];
                outcome.writes_per_second += u64::from(writes);
            }
        }
        outcome
    }
}

#[test]
fn a_relay_uses_about_a_third_of_what_its_network_takes_however_far_its_peers_are() {
    for (message_us, flight_us) in [(60, 2000), (60, 100), (20, 100), (20, 10_000)] {
        let [message, flight] = [message_us, flight_us].map(Duration::from_micros);
        let percent = Model { message, flight, ..TUNNEL }.run().writes_per_second * message_us / 10_000;
        assert!((22..42).contains(&percent), "{percent}% with {message:?} and {flight:?}");
    }
}

#[test]
fn hiccups_that_are_not_its_own_doing_hardly_change_the_pace() {
    let [calm, _] = TUNNEL.run().paces;
    let some_peers_are_late = |peer, _| if peer % 8 == 0 { 40 } else { 0 };
    let all_stand_still = |_, ms: u64| 40u64.saturating_sub(ms % 500);
    for hiccup_ms in [some_peers_are_late, all_stand_still] {
        let [least, most] = Model { hiccup_ms, ..TUNNEL }.run().paces;
        assert!(least > calm * 8 / 10 && most < calm * 12 / 10, "{least} to {most}, and {calm} when calm");
    }
}

#[test]
fn bytes_slow_the_pace_until_they_fit_but_not_for_ever() {
    // They take half of the machine's time.
    let outcome = Model { request_bytes: 1300, ..TUNNEL }.run();
    assert!((3_300..6_000).contains(&outcome.writes_per_second), "{}", outcome.writes_per_second);
}

#[test]
fn a_light_load_never_waits() {
    assert_eq!(Model { interval_ticks: 500, ..TUNNEL }.run().longest_wait, Duration::ZERO);
}

#[test]
fn a_fixed_pace_is_kept() {
    let writes = TUNNEL.run_at(Some(2_000)).writes_per_second;
    assert!(writes.abs_diff(2_000) < 100, "{writes}");
}

#[test]
fn pressing_requests_leave_less_often_for_a_peer_whose_answers_queue() {
    let rest = |queueing_ms: u64| {
        let mut now = Instant::now();
        let (mut sweeps, mut tempo) = (Sweeps::new(now + Duration::from_secs(3600)), Tempo::new(now));
        for trip_ms in [2].into_iter().chain([2 + queueing_ms; 100]) {
            tempo.gather(0, true);
            tempo.write(now);
            now += Duration::from_millis(trip_ms);
            sweeps.take_response(&mut tempo, 0, now);
        }
        tempo.write(now);
        tempo.gather(0, true);
        sweeps.delay(&tempo, 0, now).as_millis()
    };
    assert_eq!(rest(0), 0);
    assert!(rest(5) >= 10);
}
