//! The new clients of a machine connect a few at a time.
//!
//! Connecting costs as much as several updates. If thousands do it at once, every wait on the machine grows, and the
//! waiting then costs more than the work. So a new client first takes a *seat* in the machine's back-off. The busier the
//! machine is, the longer each keeps its seat, and the fewer arrive (journal/shared-back-off.md).

use farline_protocol::Time;
use farline_protocol::timing::{PROMISED_FAILOVER, RETRY_INTERVAL_MAX};
use farline_verbs::BackOff;
use std::time::Duration;

const SUBJECT: &str = "connecting";
/// A client that takes longer to connect, or has died, keeps no other waiting.
const LEASE: Duration = Duration::from_secs(1);
/// A client that finds no seat asks again after this time, which then doubles.
const FIRST_PAUSE: Duration = Duration::from_millis(2);

/// One new client's turn.
pub(crate) struct Arrival {
    back_off: BackOff,
    holder: u16,
}

impl Arrival {
    /// Its seat goes by `holder`.
    pub fn new(back_off: BackOff, holder: u16) -> Arrival {
        Arrival { back_off, holder }
    }

    /// How long to pause before asking again, or `None` if the client may connect now. It keeps half of its `timeout`
    /// for that, and half of the time that a failover may take.
    pub fn pause(&self, waited: Duration, timeout: Duration, now: Time) -> Option<Duration> {
        let left = (timeout.min(PROMISED_FAILOVER) / 2).saturating_sub(waited);
        let must_wait = !left.is_zero() && !self.back_off.take_seat(SUBJECT, self.holder, LEASE, now);
        must_wait.then(|| waited.clamp(FIRST_PAUSE, RETRY_INTERVAL_MAX).min(left))
    }

    /// It has connected, or has failed to.
    pub fn end(&self, now: Time) {
        self.back_off.leave_seat(SUBJECT, self.holder, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use farline_verbs::Region;
    use std::sync::Arc;

    const START: Time = Time::from_secs(100);

    fn arrivals() -> Vec<Arrival> {
        let back_off = BackOff::new(Arc::new(Region::new(BackOff::TABLE_BYTES).unwrap()), 0);
        (0..100).map(|holder| Arrival::new(back_off.clone(), holder)).collect()
    }

    fn admitted(arrivals: &[Arrival], now: Time) -> usize {
        arrivals.iter().filter(|it| it.pause(Duration::ZERO, Duration::MAX, now).is_none()).count()
    }

    #[test]
    fn further_clients_connect_as_the_first_finish_or_take_too_long() {
        let arrivals = arrivals();
        assert_eq!(admitted(&arrivals, START), 16);
        arrivals[..3].iter().for_each(|it| it.end(START));
        assert_eq!(admitted(&arrivals[16..], START), 3);
        assert_eq!(admitted(&arrivals[19..], START + LEASE / 2), 0);
        assert_eq!(admitted(&arrivals[19..], START + LEASE), 16);
    }

    #[test]
    fn a_client_that_finds_no_seat_keeps_time_to_connect() {
        let arrivals = arrivals();
        admitted(&arrivals, START);
        let longest_wait = |timeout| {
            let mut waited = Duration::ZERO;
            while let Some(pause) = arrivals[99].pause(waited, timeout, START) {
                waited += pause;
            }
            waited.as_millis()
        };
        assert_eq!(
            [Duration::ZERO, Duration::from_millis(300), Duration::MAX].map(longest_wait),
            [0, 150, 2500]
        );
    }
}
