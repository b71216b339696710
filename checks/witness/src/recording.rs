//! The recording of a run: a file of events for each client, in postcard's encoding, and files of faults, as JSON lines.
//!
//! Every time in it is in Unix nanoseconds.

use std::fs::{self, File, OpenOptions};
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::loss::Loss;
use crate::plan::Shape;
use crate::stops::Stop;

pub const MILLISECOND_NS: i64 = 1_000_000;
pub const SECOND_NS: i64 = 1000 * MILLISECOND_NS;

/// Shorter waits and pauses are not recorded.
pub const NOTABLE_NS: i64 = 200 * MILLISECOND_NS;
/// The guide adds up absences of over 30 ms. The rest allows for measuring from outside.
pub const ABSENCE_MIN_NS: i64 = 20 * MILLISECOND_NS;

/// Unix nanoseconds that never jump. Processes that share `offset` on one machine agree exactly.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Clock {
    pub offset: i64,
}

fn nanoseconds(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * SECOND_NS + time.tv_nsec
}

impl Clock {
    pub fn start() -> Clock {
        Clock { offset: nanoseconds(ClockId::Realtime) - nanoseconds(ClockId::Monotonic) }
    }

    pub fn now(self) -> i64 {
        nanoseconds(ClockId::Monotonic) + self.offset
    }

    pub fn since(self, from: i64) -> Span {
        Span { from, to: self.now() }
    }
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct Span {
    pub from: i64,
    pub to: i64,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub enum Role {
    Worker {
        machine: u16,
        lane: u16,
    },
    /// Read everything after the workers had gone.
    Audit,
    /// Read everything from a restored checkpoint. Its reads bear the time of the checkpoint.
    Restored,
    /// Ordered a salvage, and then tried the lost records.
    Operator,
    /// Lit the beacons, or fought the duels, of one scene; or kept the annals.
    Player {
        since: i64,
    },
    /// Glanced at the beacons in one scene: from a machine, or else from where no link is cut.
    Onlooker {
        machine: Option<u16>,
        since: i64,
    },
}

/// The start of a client's file.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Heading {
    pub shape: Shape,
    pub role: Role,
    pub clock: Clock,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub enum Answer {
    Committed,
    /// By the condition on this one of the plan's gates.
    Refused(u8),
    /// The client said that it did not happen and never will.
    NeverHappened,
    /// The run ended before anyone could say.
    InDoubt,
}

/// One try at a lane's update `number`.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Attempt {
    pub book: u16,
    pub number: u32,
    /// The most that each of the plan's gates may hold.
    pub bounds: [u32; 2],
    pub span: Span,
    pub answer: Answer,
    /// Whether the answer came from `Client::outcome`, after `Error::Unknown`.
    pub asked_later: bool,
    /// Whether it left out the records that a salvage had given up.
    pub without_lost: bool,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Read {
    pub book: u16,
    /// Fixes its `Selection`.
    pub pick: u16,
    /// When the state was chosen: the read itself, or the call that gave its snapshot.
    pub span: Span,
    /// Reads by one client with the same number here must show the same state.
    pub snapshot: Option<u32>,
    /// Each lane that has committed anything, and how much.
    pub counts: Box<[(u16, u32)]>,
    /// For each of its pages, the update that wrote it.
    pub authors: Box<[u64]>,
    /// A hash of all words of the gates, cells and pages.
    pub digest: u64,
    /// Whether it left out some records, which a salvage had given up.
    pub without_lost: bool,
}

/// What an operator did and was told.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Salvage {
    /// By then the last whole replica of the lost records had stopped.
    pub stranded: i64,
    /// Just before the order was given.
    pub ordered: i64,
    pub stranded_shards: usize,
    pub shards: usize,
    pub loss: Loss,
}

/// An acknowledgement, as it is passed from one worker to another outside the store.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct News {
    pub book: u16,
    pub lane: u16,
    pub number: u32,
}

/// What waited.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub enum Waiter {
    Read,
    Update,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Event {
    Attempt(Attempt),
    Read(Read),
    /// Another worker passed on an acknowledgement.
    Heard {
        news: News,
        at: i64,
    },
    /// A long wait for a real answer, through any number of timeouts.
    Stall {
        span: Span,
        waiter: Waiter,
    },
    /// This process did not run.
    Frozen(Span),
    SnapshotTooOld,
    /// An error or a value that the documents do not allow.
    Unexpected(String),
    /// Nothing is missing from this file.
    Finished,
    Salvaged(Salvage),
    /// A call failed with `Error::Lost`. The table is given by its place in `loss::ROLES`.
    Lost {
        table: usize,
        id: u64,
        at: i64,
    },
    /// A call that named a lost record did not fail.
    LostServed(String),
    /// All beacons were set to the start of this span, and at its end that was acknowledged. The last lighting may have
    /// an unknown outcome, and then ends at [`FOREVER`].
    Lit(Span),
    /// A read of one beacon, with what that held unless the read timed out.
    Glance {
        id: u64,
        span: Span,
        lit: Option<i64>,
    },
    /// Whose updates committed, and what the prize held afterwards.
    Duel {
        id: u64,
        dawdler_won: bool,
        rival_won: bool,
        prize: u64,
    },
    /// An entry in the annals was acknowledged.
    Entry,
    /// All records of the annals or of a leaf were read, and these did not hold the acknowledged entries.
    Review {
        table: String,
        records: usize,
        wrong: Vec<u64>,
    },
    /// No wait that touches this span may take longer in all.
    Limit {
        span: Span,
        milliseconds: i64,
    },
    Stop(Stop),
    /// The worker did not poll its client, or stood still for a moment. It excuses only the error `Paused`.
    Away(Span),
    /// An update that was in hand for this span ended with `Error::Paused`.
    Paused(Span),
    /// Since when the oldest open operation has waited, from now on. A worker that is killed cannot record that wait.
    OldestWait(Option<i64>),
    /// So many transfers of the ballast were acknowledged.
    Transfers(usize),
    /// An update that is about to leave. With these, a file is complete even if its worker is killed.
    Sent(Attempt),
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Harm {
    /// The worker of this lane stood still throughout.
    Writer(u16),
    /// Nodes, links or etcd members failed, within what the cluster must ride out.
    Cluster,
    /// etcd had no quorum, so no bound on waits holds.
    NoRegister,
    /// Fewer than three nodes ran.
    TooFew,
    /// Nodes were slow or a connection was stalled throughout, within what the cluster must ride out.
    Lasting,
    /// More nodes were slow than prompt, so no bound holds for updates.
    MostSlow,
    /// Three machines had failed together, so no bound on waits holds.
    Stranded,
}

/// A fault, from when it was in force until just before it was mended.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Fault {
    pub name: String,
    pub harm: Harm,
    pub span: Span,
    /// The machines whose workers could not reach the cluster meanwhile.
    pub cut_off: Vec<u16>,
}

/// The end of a fault that is never mended.
pub const FOREVER: i64 = i64::MAX / 2;

impl Fault {
    pub fn append_to(&self, directory: &Path, source: &str) -> Result<()> {
        let path = directory.join(format!("{source}.faults"));
        let mut file = OpenOptions::new().create(true).append(true).open(path)?;
        Ok(file.write_all((serde_json::to_string(self)? + "\n").as_bytes())?)
    }
}

pub fn lane_file(lane: u16) -> String {
    format!("lane-{lane}.events")
}

/// Writes one client's file, from any of its threads.
#[derive(Clone)]
pub struct Recorder(Arc<Mutex<BufWriter<File>>>);

impl Recorder {
    pub fn create(directory: &Path, heading: Heading) -> Result<Recorder> {
        let name = match heading.role {
            Role::Worker { lane, .. } => lane_file(lane),
            Role::Audit => "audit.events".into(),
            Role::Restored => "restored.events".into(),
            Role::Operator => "operator.events".into(),
            Role::Player { since } => format!("player-{since}.events"),
            Role::Onlooker { since, .. } => format!("onlooker-{since}.events"),
        };
        fs::create_dir_all(directory)?;
        let mut file = File::create_new(directory.join(&name)).with_context(|| format!("creating {name}"))?;
        postcard::to_io(&heading, &mut file)?;
        Ok(Recorder(Arc::new(Mutex::new(BufWriter::with_capacity(1 << 16, file)))))
    }

    pub fn note(&self, event: &Event) {
        postcard::to_io(event, &mut *self.0.lock().unwrap()).expect("the recording cannot be written");
    }

    /// For a client that is no worker, whose reads and updates are judged alike.
    pub fn note_wait(&self, span: Span) {
        if span.to - span.from > NOTABLE_NS {
            self.note(&Event::Stall { span, waiter: Waiter::Read });
        }
    }

    pub fn flush(&self) {
        self.0.lock().unwrap().flush().expect("the recording cannot be written");
    }

    pub fn finish(&self) {
        self.note(&Event::Finished);
        self.flush();
    }
}

/// One client's file, read back.
#[derive(Clone)]
pub struct Log {
    pub heading: Heading,
    pub events: Vec<Event>,
}

impl Log {
    pub fn is_finished(&self) -> bool {
        self.events.iter().rev().any(|event| matches!(event, Event::Finished))
    }

    /// Whether it has every update that its worker sent.
    pub fn is_complete(&self) -> bool {
        self.is_finished() || self.events.iter().any(|event| matches!(event, Event::Sent(_)))
    }

    /// A killed worker's file may end in the middle of an event, or even of its heading.
    fn parse(bytes: &[u8]) -> Result<Option<Log>> {
        let Ok((heading, mut rest)) = postcard::take_from_bytes(bytes) else { return Ok(None) };
        let mut events = Vec::new();
        loop {
            match postcard::take_from_bytes(rest) {
                Ok((event, after)) => {
                    events.push(event);
                    rest = after;
                }
                Err(postcard::Error::DeserializeUnexpectedEnd) => break,
                Err(error) => return Err(error.into()),
            }
        }
        events.shrink_to_fit();
        Ok(Some(Log { heading, events }))
    }
}

#[derive(Clone)]
pub struct Recording {
    pub shape: Shape,
    pub logs: Vec<Log>,
    pub faults: Vec<Fault>,
}

impl Recording {
    pub fn load(directory: &Path) -> Result<Recording> {
        let (mut logs, mut faults) = (Vec::new(), Vec::<Fault>::new());
        let mut paths =
            fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        paths.sort();
        for path in paths {
            let context = || format!("reading {}", path.display());
            match path.extension().and_then(|extension| extension.to_str()) {
                Some("events") => logs.extend(Log::parse(&fs::read(&path)?).with_context(context)?),
                Some("faults") => {
                    for line in fs::read_to_string(&path)?.lines() {
                        faults.push(serde_json::from_str(line).with_context(context)?);
                    }
                }
                _ => {}
            }
        }
        let shape = logs.first().context("there is no recording here")?.heading.shape;
        ensure!(logs.iter().all(|log| log.heading.shape == shape), "these files are of different runs");
        faults.sort_by_key(|fault| fault.span.from);
        Ok(Recording { shape, logs, faults })
    }

    /// Why it would prove nothing, even with no violation.
    pub fn lack(&self) -> Option<&'static str> {
        // That is no fault, if the rebuild had copied everything. But it tries no promise about lost records.
        if self.salvage().is_some_and(|salvage| salvage.loss.is_empty()) {
            return Some("the salvage lost no record");
        }
        (!self.shows_work()).then_some("the workers' files lack reads or attempts")
    }

    /// Whether the workers both read and tried to update. The audit reads even if they did nothing.
    fn shows_work(&self) -> bool {
        let workers = self.logs.iter().filter(|log| matches!(log.heading.role, Role::Worker { .. }));
        let events = || workers.clone().flat_map(|log| &log.events);
        events().any(|event| matches!(event, Event::Read(_)))
            && events().any(|event| matches!(event, Event::Attempt(_)))
    }

    pub fn salvage(&self) -> Option<&Salvage> {
        let operators = self.logs.iter().filter(|log| log.heading.role == Role::Operator);
        let mut events = operators.flat_map(|log| &log.events);
        events.find_map(|event| if let Event::Salvaged(salvage) = event { Some(salvage) } else { None })
    }

    /// Writes a far smaller recording, which has all that concerns one book.
    pub fn write_excerpt(&self, book: u16, directory: &Path) -> Result<()> {
        for log in &self.logs {
            let recorder = Recorder::create(directory, log.heading)?;
            let events = log.events.iter().filter(|event| event.book().is_none_or(|other| other == book));
            events.for_each(|event| recorder.note(event));
            recorder.flush();
        }
        self.faults.iter().try_for_each(|fault| fault.append_to(directory, "all"))
    }
}

impl Event {
    pub fn book(&self) -> Option<u16> {
        match self {
            Event::Attempt(Attempt { book, .. })
            | Event::Sent(Attempt { book, .. })
            | Event::Read(Read { book, .. }) => Some(*book),
            Event::Heard { news, .. } => Some(news.book),
            _ => None,
        }
    }
}
