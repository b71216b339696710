//! Keeps gates for a check that is not written in Rust. It takes one `Order` in JSON from each line of its input, and
//! answers with an empty line when that is in force. It ends with its input, or at the first order that fails.
//!
//! A machine is known by its address: that which its links leave from.

use anyhow::Result;
use farline_lab::{Delay, Gate, Road, Streams, Way, Wire};
use foldhash::{HashMap, HashSet};
use serde::Deserialize;
use std::net::{IpAddr, SocketAddr};
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A smaller piece slips in between the larger ones that queue for a machine, as its packets would.
const SMALL_PIECE_BYTES_MAX: usize = 8192;
/// A machine that has been idle takes so much at once.
const BURST: Duration = Duration::from_millis(5);

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Order {
    Open {
        machine: IpAddr,
        outside: SocketAddr,
        inside: SocketAddr,
    },
    Close(IpAddr),
    /// Replaces the last.
    Weather(Weather),
}

/// A pair is a caller and a node, and stands for both directions of the connections that the first opens.
#[derive(Default, Deserialize)]
struct Weather {
    cuts: HashSet<(IpAddr, IpAddr)>,
    /// Each piece takes so long, and the next waits for it.
    delays_seconds: Vec<((IpAddr, IpAddr), f64)>,
    /// What a machine can receive in all.
    bytes_per_second: HashMap<IpAddr, f64>,
    #[serde(skip)]
    busy_until: HashMap<IpAddr, Instant>,
}

fn weather() -> MutexGuard<'static, Weather> {
    static WEATHER: LazyLock<Mutex<Weather>> = LazyLock::new(Mutex::default);
    WEATHER.lock().expect("nothing panics under this lock")
}

struct RoadTo(IpAddr);

impl Road for RoadTo {
    type Wire = Pair;
    const PIECE_BYTES_MAX: usize = 256 << 10;

    fn wire(&self, caller: IpAddr, _: &Streams) -> Option<Pair> {
        Some(Pair((caller, self.0)))
    }
}

struct Pair((IpAddr, IpAddr));

impl Wire for Pair {
    fn is_held(&self, _: Way) -> bool {
        weather().cuts.contains(&self.0)
    }

    fn carry(&self, way: Way, piece: &mut [u8]) -> Option<Delay> {
        let (mut weather, (caller, node), now) = (weather(), self.0, Instant::now());
        let delay = weather.delays_seconds.iter().find(|(pair, _)| *pair == self.0);
        let mut sending = Duration::from_secs_f64(delay.map_or(0.0, |&(_, seconds)| seconds));
        let receiver = if way == Way::ToNode { node } else { caller };
        if let Some(&rate) = weather.bytes_per_second.get(&receiver) {
            let busy_until = weather.busy_until.entry(receiver).or_insert(now - BURST);
            *busy_until = (*busy_until).max(now - BURST) + Duration::from_secs_f64(piece.len() as f64 / rate);
            if piece.len() > SMALL_PIECE_BYTES_MAX {
                sending += busy_until.saturating_duration_since(now);
            }
        }
        Some(Delay { sending, ..Delay::default() })
    }
}

fn main() -> Result<()> {
    let mut gates = HashMap::default();
    for line in std::io::stdin().lines() {
        match serde_json::from_str(&line?)? {
            Order::Open { machine, outside, inside } => {
                gates.insert(machine, Gate::open(outside, |_| inside, RoadTo(machine))?);
            }
            Order::Close(machine) => drop(gates.remove(&machine)),
            Order::Weather(new) => *weather() = new,
        }
        println!();
    }
    Ok(())
}
