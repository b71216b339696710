//! How often a member that waits looks at the store.
//!
//! It sleeps for a share of the time that it has waited, so a short wait stays short and a long one is cheap. The
//! bounds grow with the group, so all its members together make no more reads in a large group than in a small one.

use std::time::{Duration, Instant};

use farline::Client;

/// A wait ends at most this share of its length late.
const LATENESS: u32 = 16;
/// For each member. So a group looks at most 50,000 times a second, and in a long wait 4,000 times.
const SHORTEST_PAUSE: Duration = Duration::from_micros(20);
const LONGEST_PAUSE: Duration = Duration::from_micros(250);

pub struct Patience {
    started: Instant,
    shortest: Duration,
    longest: Duration,
}

impl Patience {
    pub fn among(members: usize) -> Patience {
        let members = members as u32;
        Patience {
            started: Instant::now(),
            shortest: (SHORTEST_PAUSE * members).max(Duration::from_micros(200)),
            longest: (LONGEST_PAUSE * members).clamp(Duration::from_millis(20), Duration::from_secs(1)),
        }
    }

    pub fn pause(&self) -> Duration {
        (self.started.elapsed() / LATENESS).max(self.shortest).min(self.longest)
    }

    pub fn wait(&self, client: &mut Client) {
        wait(client, self.pause());
    }
}

/// The client is polled meanwhile, so that its submitted operations go on.
pub fn wait(client: &mut Client, pause: Duration) {
    let began = Instant::now();
    client.poll(pause);
    // A completion that the caller has yet to take ends every poll at once.
    if client.in_flight() > 0 {
        std::thread::sleep(pause.saturating_sub(began.elapsed()).min(Duration::from_millis(20)));
    }
}
