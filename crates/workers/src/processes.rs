//! Worker processes that die with their parent, and the typed messages between the two.
//!
//! The parent holds [`Workers`] and each child a [`Parent`]. Orders go down the child's standard
//! input and reports come up its standard output, so a worker prints only to standard error.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::marker::PhantomData;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{self, Signal};
use serde::Serialize;
use serde::de::DeserializeOwned;

const PARENT_VARIABLE: &str = "FARLINE_WORKER_OF";
/// How many messages may wait in a process before their senders are held up.
const WAITING_MESSAGES: usize = 1024;

/// How to start a worker: a program and the arguments that make it call [`Parent::attach`].
#[derive(Clone, Debug)]
pub struct Launcher {
    /// The executable.
    pub program: PathBuf,
    /// Its arguments.
    pub arguments: Vec<String>,
}

impl Launcher {
    /// Starts the running program again, with these arguments.
    pub fn this_program(arguments: &[&str]) -> Result<Self> {
        Ok(Self {
            program: std::env::current_exe().context("cannot find the running program")?,
            arguments: arguments.iter().map(|&word| word.to_owned()).collect(),
        })
    }
}

/// Something that a worker did.
#[derive(Debug)]
pub enum Event<Report> {
    /// It sent a report.
    Report(Report),
    /// It ended. Every report that it had sent in full comes before this.
    Exited(ExitStatus),
}

/// The parent's side: the children, numbered from zero. Dropping it kills them.
pub struct Workers<Order, Report> {
    children: Vec<Child>,
    /// How many have yet to be reported as exited.
    running: usize,
    sender: SyncSender<(usize, Option<Report>)>,
    /// `None` marks the end of a worker's output.
    reports: Receiver<(usize, Option<Report>)>,
    order: PhantomData<fn(Order)>,
}

impl<Order: Serialize, Report: DeserializeOwned + Send + 'static> Workers<Order, Report> {
    /// Starts `count` workers. The kernel kills them when the calling *thread* ends.
    pub fn spawn(launcher: &Launcher, count: usize) -> Result<Self> {
        let (sender, reports) = mpsc::sync_channel(WAITING_MESSAGES);
        let mut workers = Self { children: Vec::new(), running: 0, sender, reports, order: PhantomData };
        for worker in 0..count {
            let child = workers.launch(launcher, worker)?;
            workers.children.push(child);
        }
        Ok(workers)
    }

    /// Starts a new process in the place of a worker whose [`Event::Exited`] has come.
    pub fn replace(&mut self, launcher: &Launcher, worker: usize) -> Result<()> {
        self.launch(launcher, worker).map(|child| self.children[worker] = child)
    }

    fn launch(&mut self, launcher: &Launcher, worker: usize) -> Result<Child> {
        let mut child = Command::new(&launcher.program)
            .args(&launcher.arguments)
            .env(PARENT_VARIABLE, std::process::id().to_string())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .with_context(|| format!("cannot start {}", launcher.program.display()))?;
        let mut output = BufReader::new(child.stdout.take().expect("the output is piped"));
        let sender = self.sender.clone();
        thread::Builder::new().name(format!("worker-{worker}")).spawn(move || {
            while let Ok(report) = read_message(&mut output) {
                if sender.send((worker, Some(report))).is_err() {
                    return;
                }
            }
            let _ = sender.send((worker, None));
        })?;
        self.running += 1;
        Ok(child)
    }

    /// How many workers were started, those that have since ended included.
    pub fn count(&self) -> usize {
        self.children.len()
    }

    /// A worker's process id.
    pub fn pid(&self, worker: usize) -> u32 {
        self.children[worker].id()
    }

    /// Sends an order. It fails if the worker has ended, and waits while its pipe is full.
    pub fn send(&mut self, worker: usize, order: &Order) -> Result<()> {
        let input = self.children[worker].stdin.as_mut();
        input
            .map_or(Err(io::ErrorKind::BrokenPipe.into()), |input| write_message(input, order))
            .with_context(|| format!("cannot reach worker {worker}"))
    }

    /// Kills a worker, whose [`Event::Exited`] follows.
    pub fn kill(&mut self, worker: usize) {
        let _ = self.children[worker].kill();
    }

    /// The next event and whose it is, or `None` if there was none within `wait`. It is an error
    /// to go on waiting after the last worker's exit.
    pub fn receive(&mut self, wait: Duration) -> Result<Option<(usize, Event<Report>)>> {
        ensure!(self.running > 0, "every worker has ended");
        match self.reports.recv_timeout(wait) {
            Ok((worker, Some(report))) => Ok(Some((worker, Event::Report(report)))),
            Ok((worker, None)) => {
                // A worker whose output was garbled is still running, and is of no more use.
                self.kill(worker);
                self.running -= 1;
                Ok(Some((worker, Event::Exited(self.children[worker].wait()?))))
            }
            Err(_) => Ok(None),
        }
    }
}

impl<Order, Report> Drop for Workers<Order, Report> {
    fn drop(&mut self) {
        for child in &mut self.children {
            let _ = child.kill();
        }
        for child in &mut self.children {
            let _ = child.wait();
        }
    }
}

/// The worker's side: its link to the process that started it.
pub struct Parent<Order, Report> {
    orders: Receiver<Order>,
    /// Standard output without its line buffer, which would split a report at every newline byte.
    output: File,
    report: PhantomData<fn(Report)>,
}

impl<Order: DeserializeOwned + Send + 'static, Report: Serialize> Parent<Order, Report> {
    /// Ties this process's life to its parent's, and takes over standard input and output.
    pub fn attach() -> Result<Self> {
        let expected = std::env::var(PARENT_VARIABLE)
            .context("a worker is started by its parent command, not by hand")?;
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        // The signal never comes if the parent died before it was asked for.
        ensure!(std::os::unix::process::parent_id().to_string() == expected, "the parent has ended");

        let (sender, orders) = mpsc::sync_channel(WAITING_MESSAGES);
        thread::Builder::new().name("orders".to_owned()).spawn(move || {
            let mut input = io::stdin().lock();
            while read_message(&mut input).is_ok_and(|order| sender.send(order).is_ok()) {}
        })?;
        let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        Ok(Self { orders, output, report: PhantomData })
    }

    /// Waits for the next order.
    pub fn receive(&mut self) -> Result<Order> {
        self.orders.recv().context("the parent has ended")
    }

    /// The next order if one is waiting. This makes no system call.
    pub fn try_receive(&mut self) -> Result<Option<Order>> {
        match self.orders.try_recv() {
            Ok(order) => Ok(Some(order)),
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => bail!("the parent has ended"),
        }
    }

    /// Sends a report. Once this returns, the parent gets it even if this process is killed.
    pub fn send(&mut self, report: &Report) -> Result<()> {
        write_message(&mut self.output, report).context("cannot reach the parent")
    }
}

/// A message is its length in eight bytes, then its postcard encoding.
fn write_message(output: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut frame = postcard::to_extend(message, vec![0; 8]).map_err(io::Error::other)?;
    let length = frame.len() as u64 - 8;
    frame[..8].copy_from_slice(&length.to_le_bytes());
    output.write_all(&frame)
}

/// Takes one order or report from a stream of them.
pub fn read_message<Message: DeserializeOwned>(input: &mut impl Read) -> io::Result<Message> {
    let mut length = [0; 8];
    input.read_exact(&mut length)?;
    let length = u64::from_le_bytes(length);
    // The buffer grows only as bytes come, so a garbled length allocates nothing.
    let mut body = Vec::new();
    if input.take(length).read_to_end(&mut body)? as u64 != length {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    postcard::from_bytes(&body).map_err(io::Error::other)
}
