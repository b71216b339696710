//! Counts what happens in a run, and in a replay tells it.
//!
//! The protocol's own log lines are counted too, which shows that its rare branches ran.

use crate::Violation;
use farline_protocol::Time;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::{Arguments, Debug, Write};
use tracing::field::Field;
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Metadata, Subscriber};

/// How often each thing happened.
pub type Counts = BTreeMap<String, u64>;

/// How much of a run is printed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Detail {
    /// Nothing.
    #[default]
    Quiet,
    /// Faults, the configuration store, and the protocol's log.
    Faults,
    /// Also every operation.
    Operations,
    /// Also every frame.
    Frames,
}

thread_local! {
    /// The protocol's log lines that have yet to be entered: what each counts as, and its full text.
    static LOGGED: RefCell<Vec<(String, String)>> = const { RefCell::new(Vec::new()) };
}

#[derive(Debug, Default)]
pub struct Diary {
    detail: Detail,
    /// What the simulator has counted, and what the protocol has logged.
    own: foldhash::HashMap<&'static str, u64>,
    logged: Counts,
}

impl Diary {
    pub fn new(detail: Detail) -> Diary {
        // A run that panicked on this thread may have left some.
        LOGGED.take();
        Diary { detail, ..Diary::default() }
    }

    pub fn count(&mut self, what: &'static str) {
        self.add(what, 1);
    }

    pub fn add(&mut self, what: &'static str, times: u64) {
        *self.own.entry(what).or_default() += times;
    }

    pub fn tell(&self, detail: Detail, now: Time, line: Arguments) {
        if self.detail >= detail {
            // Unlike `println!`, this does not panic in a pipe to `head`, which would count as a violation.
            let _reader_may_have_left = std::io::Write::write_fmt(
                &mut std::io::stdout(),
                format_args!("{:11.6}  {line}\n", now.as_secs_f64()),
            );
        }
    }

    /// Enters what the protocol has logged, as said by `process`. Fails if that has found a post lost.
    pub fn take_logged(&mut self, now: Time, process: impl Debug) -> Result<(), Violation> {
        let mut verdict = Ok(());
        for (name, text) in LOGGED.take() {
            self.tell(Detail::Faults, now, format_args!("{process:?}:{text}"));
            if name.ends_with("post is missing or damaged") {
                verdict = Err(format!("no fault has cost a post, but {process:?} says:{text}"));
            }
            *self.logged.entry(name).or_default() += 1;
        }
        verdict
    }

    /// All that has been counted since the last call.
    pub fn take_counts(&mut self) -> Counts {
        let happened = self.own.drain().filter(|&(_, times)| times > 0);
        self.logged.extend(happened.map(|(what, times)| (what.into(), times)));
        std::mem::take(&mut self.logged)
    }
}

/// Passes the protocol's log to the diary of the thread's run.
pub struct Listener;

impl Subscriber for Listener {
    fn enabled(&self, metadata: &Metadata) -> bool {
        metadata.is_event()
    }

    fn event(&self, event: &Event) {
        let (mut name, mut text) = (String::from("logged:"), String::new());
        event.record(&mut |field: &Field, value: &dyn Debug| {
            let _strings_take_anything = match field.name() {
                "message" | "reason" => write!(name, " {value:?}").and(write!(text, " {value:?}")),
                other => write!(text, " {other}={value:?}"),
            };
        });
        // A list in the message would make every line a kind of its own.
        name.truncate(name.find(" [").unwrap_or(name.len()));
        LOGGED.with_borrow_mut(|logged| logged.push((name, text)));
    }

    fn new_span(&self, _: &Attributes) -> Id {
        unreachable!("spans are not enabled")
    }

    fn record(&self, _: &Id, _: &Record) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}
