//! Trial only: settings that take turns by the clock, and times for each turn.
#![allow(missing_docs)]
use std::{collections::BTreeMap, io::Write, sync::Mutex, time::Duration};
pub fn slot() -> u64 { std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() / 3 }
static TIMES: Mutex<(u64, BTreeMap<(&'static str, usize), Vec<u32>>)> = Mutex::new((0, BTreeMap::new()));
pub fn note(name: &'static str, index: usize, took: Duration) {
    let (now, mut times) = (slot(), TIMES.lock().unwrap());
    if times.0 != now {
        let (old, all) = std::mem::replace(&mut *times, (now, BTreeMap::new()));
        let mut text = String::new();
        for ((name, index), mut it) in all {
            it.sort();
            text += &format!("{old} {name} {index} {} {} {} {}\n", it.len(), it.iter().map(|&x| x as u64).sum::<u64>(), it[it.len() / 2], it[it.len() - 1]);
        }
        if let Ok(path) = std::env::var("TRIAL_TIMES") {
            std::fs::File::options().create(true).append(true).open(path).unwrap().write_all(text.as_bytes()).unwrap();
        }
    }
    times.1.entry((name, index)).or_default().push(took.as_micros() as u32);
}
pub fn deferring() -> u64 { (slot() + slot() / 4) % 2 }
pub fn relaying() -> u64 { slot() / 2 % 2 }
pub fn line(text: String) {
    static LINES: Mutex<String> = Mutex::new(String::new());
    let mut lines = LINES.lock().unwrap();
    *lines += &format!("{} {text}\n", std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis());
    if lines.len() > 1 << 16 && let Ok(path) = std::env::var("TRIAL_TIMES") {
        std::fs::File::options().create(true).append(true).open(format!("{path}.{}", std::process::id())).unwrap().write_all(std::mem::take(&mut *lines).as_bytes()).unwrap();
    }
}
