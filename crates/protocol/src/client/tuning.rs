//! The remedies for hot records, each set by an environment variable so that one build can race them.
//! The defaults are the baseline's.

use std::sync::LazyLock;

pub struct Tuning {
    /// `FARLINE_BACK_OFF_US`: the scale of the random pause after a loss.
    pub back_off_us: u64,
    /// `FARLINE_DOUBLINGS`: how often that scale doubles, with further losses.
    pub doublings: u32,
    /// `FARLINE_TOGETHER`: all of a writer's losers try again at one moment, and so share their locks.
    pub together: bool,
    /// `FARLINE_BATCH_RECORDS`: a batch takes no further operation once it has this many records.
    pub batch_records: usize,
    /// `FARLINE_PERSIST`: for so many rounds, a batch with a starved operation keeps the locks that
    /// it has, and asks again for that operation's others.
    pub persist_rounds: u32,
    /// `FARLINE_SCOUT`: losers queue behind the lock that they lost on. One CAS asks for it on behalf of
    /// them all, and only if that wins do they ask for their other locks.
    pub scout: bool,
    /// `FARLINE_READ_LOSSES`: a read that has lost so often takes the locks itself.
    pub losses_before_locking: u32,
}

pub static TUNING: LazyLock<Tuning> = LazyLock::new(|| Tuning {
    back_off_us: setting("FARLINE_BACK_OFF_US", 100),
    doublings: setting("FARLINE_DOUBLINGS", 7),
    together: setting("FARLINE_TOGETHER", false),
    batch_records: setting("FARLINE_BATCH_RECORDS", 2048),
    persist_rounds: setting("FARLINE_PERSIST", 0),
    scout: setting("FARLINE_SCOUT", false),
    losses_before_locking: setting("FARLINE_READ_LOSSES", 4),
});

fn setting<T: std::str::FromStr>(name: &str, default: T) -> T {
    std::env::var(name).map_or(default, |text| text.parse().unwrap_or_else(|_| panic!("{name} is malformed")))
}
