//! A worker process: what both kinds share. It stops itself at a step of a commit when a byte on its
//! standard input names one, and finishes when that input ends.

mod blocking;
mod pipeline;

use std::io::Read as _;
use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use farline::{Client, CommitStep, Error, Options, Outcome, UpdateId};
use rustix::process::{Signal, getpid, kill_process};

use crate::crew::Crew;
use crate::pauses;
use crate::plan::{is_blocking, worker_of};
use crate::recording::{
    Answer, Clock, Event, Heading, NOTABLE_NS, News, Recorder, Role, SECOND_NS, Span, Waiter,
};
use crate::tables::Tables;

/// How long answers are awaited once the run is over.
const PATIENCE_AT_END_NS: i64 = 20 * SECOND_NS;
const NO_STEP: u8 = u8::MAX;
/// While the recording has a file of this name, workers do nothing.
pub const REST_FILE: &str = "rest";

static STOP_AT_STEP: AtomicU8 = AtomicU8::new(NO_STEP);
static RESTING: AtomicBool = AtomicBool::new(false);
static ENDING: AtomicBool = AtomicBool::new(false);

struct Worker {
    crew: Crew,
    lane: u16,
    clock: Clock,
    client: Client,
    /// A second client, which reads at the snapshots that the first has taken.
    guest: Option<Client>,
    tables: Tables,
    recorder: Recorder,
    socket: UdpSocket,
    /// The workers that it passes acknowledgements to.
    peers: Vec<SocketAddr>,
    /// Set once the run is over.
    give_up_at: Option<i64>,
}

pub fn run(crew: Crew, lane: u16, clock: Clock) -> Result<()> {
    let (shape, worker) = (crew.shape, worker_of(lane));
    let role = Role::Worker { machine: crew.machine, lane };
    let recorder = Recorder::create(&crew.recording, Heading { shape, role, clock })?;
    thread::spawn(take_orders);
    let (watching, rest_file) = (recorder.clone(), crew.recording.join(REST_FILE));
    thread::spawn(move || {
        pauses::watch(&watching, clock, || {
            RESTING.store(rest_file.exists(), Relaxed);
            true
        })
    });

    let socket = UdpSocket::bind(("0.0.0.0", crew.port + worker))?;
    socket.set_nonblocking(true)?;
    let peers = (0..shape.workers())
        .filter(|&other| other != worker && !is_blocking(other))
        .map(|other| {
            let host = crew.hosts[usize::from(other / shape.workers_each)].as_str();
            (host, crew.port + other).to_socket_addrs()?.find(SocketAddr::is_ipv4).context("no address")
        })
        .collect::<Result<_>>()?;

    let began = clock.now();
    let (client, guest, tables) = loop {
        match connect(&crew, worker) {
            Ok(connected) => break connected,
            Err(Error::TimedOut(_) | Error::Connect { .. }) if !ENDING.load(Relaxed) => {
                thread::sleep(Duration::from_millis(100));
            }
            // The run ended while the cluster was down. That counts as a wait like any other.
            Err(Error::TimedOut(_) | Error::Connect { .. }) => {
                recorder.note(&Event::Stall { span: clock.since(began), waiter: Waiter::Read });
                recorder.finish();
                return Ok(());
            }
            Err(error) => return Err(error.into()),
        }
    };
    let mut this =
        Worker { crew, lane, clock, client, guest, tables, recorder, socket, peers, give_up_at: None };
    this.draw_timeout();
    this.note_wait(began, Waiter::Read);
    if is_blocking(worker) {
        blocking::run(&mut this)?;
    } else {
        pipeline::run(&mut this)?;
    }
    this.recorder.finish();
    Ok(())
}

/// Half of the workers give up early, so that failovers end in `TimedOut` and `Unknown`.
pub fn is_impatient(worker: u16) -> bool {
    worker % 2 == 1
}

fn connect(crew: &Crew, worker: u16) -> farline::Result<(Client, Option<Client>, Tables)> {
    let stop_if_told = |step| {
        if CommitStep::ALL.get(usize::from(STOP_AT_STEP.load(Relaxed))) == Some(&step) {
            STOP_AT_STEP.store(NO_STEP, Relaxed);
            kill_process(getpid(), Signal::STOP).expect("a process may stop itself");
        }
    };
    let options = Options { on_commit_step: Some(Box::new(stop_if_told)), ..Options::default() };
    let mut client = Client::connect_with(&crew.cluster, options)?;
    let tables = Tables::open(&mut client, &crew.shape)?;
    let guest = is_blocking(worker).then(|| Client::connect(&crew.cluster)).transpose()?;
    Ok((client, guest, tables))
}

fn take_orders() {
    for step in std::io::stdin().lock().bytes().map_while(Result::ok) {
        STOP_AT_STEP.store(step, Relaxed);
    }
    ENDING.store(true, Relaxed);
    // Its crew may have been killed, and a worker that is caught in a loop would fill the disk with its recording.
    thread::sleep(Duration::from_nanos(6 * PATIENCE_AT_END_NS as u64));
    eprintln!("a worker has not finished long after its run");
    std::process::exit(1);
}

fn rest_if_told() {
    while RESTING.load(Relaxed) && !ENDING.load(Relaxed) {
        thread::sleep(Duration::from_millis(1));
    }
}

fn answer_of(outcome: Outcome) -> Answer {
    match outcome {
        Outcome::Committed => Answer::Committed,
        Outcome::Refused { condition } => Answer::Refused(condition.try_into().unwrap_or(u8::MAX)),
    }
}

impl Worker {
    /// For the operations that are sent from now on.
    fn draw_timeout(&mut self) {
        let timeout = match (is_impatient(worker_of(self.lane)), self.crew.hasty) {
            (false, _) => Options::default().timeout,
            (true, false) => Duration::from_millis(700),
            (true, true) if fastrand::u8(..8) == 0 => Duration::from_micros(fastrand::u64(..3000)),
            (true, true) => Duration::from_millis(fastrand::u64(100..600)),
        };
        self.client.set_timeout(timeout);
        self.guest.iter_mut().for_each(|guest| guest.set_timeout(timeout));
    }

    fn is_ending(&self) -> bool {
        ENDING.load(Relaxed)
    }

    fn must_give_up(&mut self) -> bool {
        let now = self.clock.now();
        self.is_ending() && now > *self.give_up_at.get_or_insert(now + PATIENCE_AT_END_NS)
    }

    fn note_wait(&self, from: i64, waiter: Waiter) {
        self.note_span(self.clock.since(from), waiter);
    }

    fn note_span(&self, span: Span, waiter: Waiter) {
        if span.to - span.from > NOTABLE_NS {
            self.recorder.note(&Event::Stall { span, waiter });
        }
    }

    /// Records any error but a timeout, which is all that a fault may cause. If records are lost,
    /// it learns which, and leaves them out from then on.
    fn note_error(&mut self, error: &Error) {
        if let Some(event) = self.tables.loss_in(error, self.clock.now()) {
            self.recorder.note(&event);
            if self.tables.loss.is_empty()
                && let Err(error) = self.tables.learn_loss(&mut self.client)
            {
                self.note_error(&error);
            }
        } else if !matches!(error, Error::TimedOut(_)) {
            self.recorder.note(&Event::Unexpected(error.to_string()));
        }
        // Every further call would fail at once.
        if matches!(error, Error::WentBack { .. }) {
            self.recorder.flush();
            eprintln!("a worker cannot go on: {error}");
            std::process::exit(1);
        }
    }

    /// What an update came to, or else what to ask about. It was handed over no earlier than `since`.
    fn interpret(&mut self, result: farline::Result<Outcome>, since: i64) -> Result<Answer, UpdateId> {
        match result {
            Ok(outcome) => Ok(answer_of(outcome)),
            Err(Error::Paused) => {
                self.recorder.note(&Event::Paused(self.clock.since(since)));
                Ok(Answer::NeverHappened)
            }
            Err(Error::Unknown { update: Some(id), .. }) => Err(id),
            Err(error) => {
                self.note_error(&error);
                Ok(if error.may_have_happened() { Answer::InDoubt } else { Answer::NeverHappened })
            }
        }
    }

    /// Asks about an unknown outcome. It waits only briefly, since other answers go unseen meanwhile.
    fn ask(&mut self, update: UpdateId) -> Option<Answer> {
        self.client.set_timeout(Duration::from_millis(20));
        let result = self.client.outcome(update);
        self.draw_timeout();
        match result {
            Ok(Some(outcome)) => Some(answer_of(outcome)),
            Ok(None) => Some(Answer::NeverHappened),
            Err(Error::Unknown { .. }) => None,
            Err(error) => {
                self.recorder.note(&Event::Unexpected(format!("asking for an outcome: {error}")));
                Some(Answer::InDoubt)
            }
        }
    }

    /// Passes an acknowledgement to some other worker. It may be lost on the way.
    fn tell(&self, book: u16, number: u32) {
        let message = (self.crew.shape.seed, News { book, lane: self.lane, number });
        if let (Some(peer), Ok(bytes)) = (fastrand::choice(&self.peers), postcard::to_stdvec(&message)) {
            self.socket.send_to(&bytes, peer).ok();
        }
    }

    fn hear(&self) -> Option<News> {
        let mut buffer = [0; 64];
        let length = self.socket.recv(&mut buffer).ok()?;
        let (seed, news) = postcard::from_bytes::<(u64, News)>(&buffer[..length]).ok()?;
        (seed == self.crew.shape.seed).then(|| {
            self.recorder.note(&Event::Heard { news, at: self.clock.now() });
            news
        })
    }
}
