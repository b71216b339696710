//! The secret that a joining machine is given on standard input.

use std::io::{IsTerminal, Read, stdin};

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// A secret with any likely white space.
const BYTES: std::ops::RangeInclusive<u64> = 64..=68;
const BYTES_MAX: u64 = 2000;
/// How long ssh may take to pass its input on.
const INPUT_WAIT: Timespec = Timespec { tv_sec: 0, tv_nsec: 300_000_000 };

/// Waits for it, unless the input is a terminal or is empty.
pub fn awaited() -> Result<Option<[u8; 32]>> {
    read(BYTES_MAX)
}

/// For a machine that has a secret. Its input may be a pipe that never ends, or the rest of a script. So that is read only
/// if it has a secret's length.
pub fn offered() -> Option<[u8; 32]> {
    poll(&mut [PollFd::new(&stdin(), PollFlags::IN)], Some(&INPUT_WAIT)).ok()?;
    let waiting = rustix::io::ioctl_fionread(stdin()).ok().filter(|it| BYTES.contains(it))?;
    read(waiting).ok()?
}

fn read(bytes: u64) -> Result<Option<[u8; 32]>> {
    let mut text = String::new();
    if !stdin().is_terminal() {
        stdin().take(bytes).read_to_string(&mut text)?;
    }
    let parse = || {
        hex::FromHex::from_hex(text.trim()).ok().context("standard input does not hold a cluster's secret")
    };
    (!text.is_empty()).then(parse).transpose()
}
