//! What each process writes down, in a file of its own. An update is in that file before it is sent.

use crate::model::{Sight, Step};
use anyhow::Result;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::path::Path;

/// Nanoseconds, on the clock that all processes of this machine share.
pub type Time = u64;
pub const MILLISECOND: Time = 1_000_000;
pub const SECOND: Time = 1000 * MILLISECOND;
const ENDING: &str = "examined";

pub fn now() -> Time {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec.cast_unsigned() * SECOND + time.tv_nsec.cast_unsigned()
}

/// What an update does to the one hot record, which all pages share.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, PartialOrd, Serialize)]
pub enum Heat {
    None,
    /// It fetches and raises a bounded counter.
    Ticket,
    /// It also adds to a plain field, whose lock all want.
    TicketAndLock,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Intent {
    pub page: u64,
    pub number: u8,
    /// The conditions come first.
    pub steps: Vec<Step>,
    pub heat: Heat,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub enum Answer {
    Committed {
        fetched: Vec<u64>,
        ticket: Option<u64>,
    },
    Refused(usize),
    /// An error that says that it did not happen, and never will.
    Nothing,
    /// Its writer was never told.
    Unknown,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Event {
    /// The updates of a file are numbered as they come in it.
    Sending(Time, Intent),
    /// All updates so far had been submitted by then.
    Submitted(Time),
    Ended {
        update: usize,
        time: Time,
        answer: Answer,
    },
    /// A state that the page had at some moment of the span, with the hot record's count of tickets.
    Saw {
        page: u64,
        span: Range<Time>,
        sight: Sight,
        tickets: Option<u64>,
    },
    /// By then both tables had so many pages.
    Grown {
        time: Time,
        pages: u64,
    },
    /// A call that began then was told that there is no such page.
    Beyond {
        time: Time,
        page: u64,
    },
    /// What the hot record holds at the end.
    HotTotals {
        tickets: u64,
        locked: u64,
    },
    /// On joining, a member found that so many updates of an earlier generation had happened.
    Fenced {
        generation: u64,
        updates: u64,
    },
    /// The group has committed all stages below this one.
    Staged(u64),
    /// What the group's table holds at the end: updates by generation, and additions by piece of work.
    GroupTotals {
        updates: Vec<u64>,
        additions: Vec<u64>,
    },
    /// The process has seen for itself that a promise is broken.
    Wrong(String),
}

pub struct Recorder {
    file: File,
    unwritten: Vec<u8>,
}

impl Recorder {
    pub fn create(name: &str) -> Result<Recorder> {
        Ok(Recorder { file: File::create_new(format!("{name}.{ENDING}"))?, unwritten: Vec::new() })
    }

    pub fn note(&mut self, event: &Event) {
        postcard::to_io(event, &mut self.unwritten).expect("a vector takes any event");
    }

    /// What has been noted outlives the process once this has returned.
    pub fn flush(&mut self) -> std::io::Result<()> {
        self.file.write_all(&self.unwritten)?;
        self.unwritten.clear();
        Ok(())
    }
}

/// Each process's name and events. One that was killed may have left half an event, which it had not acted on.
pub fn load(directory: &Path) -> Result<Vec<(String, Vec<Event>)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if let (Some(name), true) = (path.file_stem(), path.extension().is_some_and(|end| end == ENDING)) {
            let (bytes, mut events) = (fs::read(&path)?, Vec::new());
            let mut rest = &bytes[..];
            while let Ok((event, more)) = postcard::take_from_bytes(rest) {
                events.push(event);
                rest = more;
            }
            files.push((name.to_string_lossy().into_owned(), events));
        }
    }
    Ok(files)
}
