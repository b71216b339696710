//! A writer in a process of its own, which stops itself in the middle of a commit.

use std::env;
use std::io::{BufRead, BufReader};
use std::process::{Child, ChildStdout, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use farline::{Client, CommitStep, Error, Options, Outcome};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use signal_hook::{consts::SIGSTOP, low_level};

use crate::common::run_again;

/// Turns the test program into the writer.
const ORDERS_VARIABLE: &str = "FARLINE_TEST_WRITER";
/// Tells the writer's lines from those of the test harness around it.
const MARK: &str = "writer: ";

/// When the writer stops, relative to its step's requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Moment {
    /// They are ready, and are sent the moment it wakes.
    BeforeSending,
    /// They are sent, and those of the next step are not.
    AfterSending,
}

/// The process, which is killed when this is dropped.
pub struct Writer {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl Writer {
    /// Runs `test` again as the writer, and returns as that is about to stop.
    pub fn start(test: &str, orders: &impl Serialize) -> Writer {
        let mut writer = Writer::spawn(test, orders);
        assert_eq!(writer.next_line(), "stopping");
        writer
    }

    /// Runs `test` again as the writer.
    pub fn spawn(test: &str, orders: &impl Serialize) -> Writer {
        let mut child = run_again(test)
            .env(ORDERS_VARIABLE, serde_json::to_string(orders).unwrap())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        Writer { output: BufReader::new(child.stdout.take().unwrap()), child }
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Waits until a writer that was woken has finished, and returns what it knows.
    pub fn report<R: DeserializeOwned>(mut self) -> R {
        serde_json::from_str(&self.next_line()).unwrap()
    }

    fn next_line(&mut self) -> String {
        let marked = |line: String| line.split_once(MARK).map(|(_, rest)| rest.to_owned());
        let line = (&mut self.output).lines().map(Result::unwrap).find_map(marked);
        line.unwrap_or_else(|| panic!("the writer failed: {:?}", self.child.wait()))
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Does not return if this process was started as a writer.
pub fn serve_if_ordered<O: DeserializeOwned, R: Serialize>(serve: fn(&O) -> R) {
    let Ok(orders) = env::var(ORDERS_VARIABLE) else { return };
    let report = serve(&serde_json::from_str(&orders).unwrap());
    println!("{MARK}{}", serde_json::to_string(&report).unwrap());
    std::process::exit(0);
}

/// An update's outcome, or `None` if it did not happen because of a pause. No other error is expected.
pub fn unless_paused(result: farline::Result<Outcome>) -> Option<Outcome> {
    (!matches!(result, Err(Error::Paused))).then(|| result.unwrap())
}

/// Stops this process now.
pub fn stop() {
    println!("{MARK}stopping");
    // This signals the calling thread, which so cannot run ahead of the stop.
    low_level::raise(SIGSTOP).unwrap();
}

/// Stops this process once, at a step of a commit.
#[derive(Default)]
pub struct Trap {
    disarmed: AtomicBool,
    step_begun: AtomicBool,
    sprung: AtomicBool,
}

impl Trap {
    /// A client that springs the trap at an index into [`CommitStep::ALL`].
    pub fn connect(
        self: &Arc<Trap>,
        cluster: &str,
        stop_at: Option<(usize, Moment)>,
        resend_after_pause: bool,
    ) -> Client {
        let trap = Arc::clone(self);
        let observer = move |step| {
            let Some((chosen, moment)) = stop_at else { return };
            // If answers come quickly, one poll goes on to the next step.
            trap.spring_if_due();
            trap.step_begun.fetch_or(trap.is_armed() && step == CommitStep::ALL[chosen], SeqCst);
            if moment == Moment::BeforeSending {
                trap.spring_if_due();
            }
        };
        let options =
            Options { on_commit_step: Some(Box::new(observer)), resend_after_pause, ..Options::default() };
        Client::connect_with(cluster, options).unwrap()
    }

    pub fn is_armed(&self) -> bool {
        !self.disarmed.load(SeqCst)
    }

    pub fn set_armed(&self, armed: bool) {
        self.disarmed.store(!armed, SeqCst);
    }

    pub fn has_sprung(&self) -> bool {
        self.sprung.load(SeqCst)
    }

    pub fn spring_if_due(&self) {
        if self.step_begun.load(SeqCst) && !self.sprung.swap(true, SeqCst) {
            stop();
        }
    }
}
