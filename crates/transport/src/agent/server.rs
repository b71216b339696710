//! A serving thread: it reads frames from its links, carries them out and writes the responses.

use super::execute::Executor;
use super::queues::{Queues, has_room};
use super::{AgentCounters, Rpc, Shared};
use crate::connection::Connection;
use crate::frame::{self, QueueName};
use crate::waker::{Mailbox, lock, wait_for};
use farline_verbs::Fault;
use farline_verbs::outbox::Header;
use foldhash::HashMap;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::event::{PollFd, PollFlags};
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const MAILBOX: Token = Token(0);
const EVENTS_PER_WAIT: usize = 256;
/// A link is not read while its responses pile up, but the RPCs that it has sent by then may be thousands. So once
/// those have added this much to the pile, their further responses are given up, unless they are short.
const PILED_BYTES_MAX: usize = 8 << 20;
const SHORT_RESPONSE_BYTES: usize = 1 << 10;

/// What other threads send to a serving thread.
#[derive(Debug)]
pub enum Mail {
    Link(Box<Connection>),
    RpcResponse { link: usize, header: Header, outcome: Result<Vec<u64>, Fault> },
}

/// A serving thread, as others see it.
#[derive(Debug)]
pub struct ServerHandle {
    pub mailbox: Mailbox<Mail>,
    pub counters: Mutex<AgentCounters>,
    link_count: AtomicUsize,
}

impl ServerHandle {
    pub fn new() -> io::Result<ServerHandle> {
        Ok(ServerHandle {
            mailbox: Mailbox::new()?,
            counters: Mutex::default(),
            link_count: AtomicUsize::new(0),
        })
    }

    pub fn load(&self) -> usize {
        self.link_count.load(Relaxed)
    }

    pub fn adopt(&self, connection: Connection) {
        self.link_count.fetch_add(1, Relaxed);
        self.mailbox.send(Mail::Link(connection.into()));
    }
}

struct ServedLink {
    /// The node may [write](Rpc::respond_here) to it between two turns.
    connection: Arc<Mutex<Connection>>,
    /// A direct link carries one at a time, and a relay's uplink many.
    queues: Queues,
    /// Each of its unanswered RPCs has a weak reference to this.
    caller: Arc<()>,
    /// At most so many of its unsent bytes are responses to RPCs.
    piled_bytes: usize,
    /// Events come only on a change, so it is up to us to remember that there is more to read.
    readable: bool,
    /// The other side has closed, so even after a short read there is the end still to be read.
    ending: bool,
    /// Whole frames may be waiting in the buffer.
    backlog: bool,
}

impl ServedLink {
    fn respond(&mut self, header: Header, outcome: Result<Vec<u64>, Fault>) {
        let outbound = &mut lock(&self.connection).outbound;
        self.piled_bytes = self.piled_bytes.min(outbound.unsent_bytes());
        match outcome {
            Ok(response)
                if self.piled_bytes >= PILED_BYTES_MAX && 8 * response.len() > SHORT_RESPONSE_BYTES =>
            {
                outbound.push_fault(
                    header,
                    &Fault::Broken("too many earlier responses have not been taken".into()),
                );
            }
            Ok(response) => {
                self.piled_bytes += 8 * response.len();
                outbound.push(header, &response);
            }
            Err(fault) => outbound.push_fault(header, &fault),
        }
    }
}

pub struct Server {
    poll: Poll,
    links: HashMap<usize, ServedLink>,
    links_adopted: usize,
    /// Links that are owed a turn.
    ready: Vec<usize>,
    /// Links that may have a queue that waits for its time.
    delayed: Vec<usize>,
    worker: Worker,
}

/// The part of a serving thread that works on one link at a time.
struct Worker {
    shared: Arc<Shared>,
    handle: Arc<ServerHandle>,
    executor: Executor,
}

impl Server {
    pub fn new(shared: Arc<Shared>, handle: Arc<ServerHandle>) -> io::Result<Server> {
        let poll = Poll::new()?;
        let waker = handle.mailbox.waker.descriptor().as_raw_fd();
        poll.registry().register(&mut SourceFd(&waker), MAILBOX, Interest::READABLE)?;
        let worker = Worker { executor: Executor::new(shared.clone()), shared, handle };
        Ok(Server {
            poll,
            links: HashMap::default(),
            links_adopted: 0,
            ready: Vec::new(),
            delayed: Vec::new(),
            worker,
        })
    }

    pub fn run(mut self) {
        let mut events = Events::with_capacity(EVENTS_PER_WAIT);
        let mut turns = Vec::new();
        loop {
            let until_due = self.ready_due_links();
            if let Err(error) = self.wait(&mut events, until_due) {
                assert_eq!(error.kind(), io::ErrorKind::Interrupted, "waiting for links failed: {error}");
                continue;
            }
            for event in &events {
                if event.token() == MAILBOX {
                    let Some(mail) = self.worker.handle.mailbox.take() else { return };
                    mail.into_iter().for_each(|mail| self.open(mail));
                } else if let Some(link) = self.links.get_mut(&event.token().0) {
                    link.ending |= event.is_read_closed() || event.is_error();
                    link.readable |= event.is_readable() || link.ending;
                    lock(&link.connection).blocked &= !(event.is_writable() || link.ending);
                    self.ready.push(event.token().0);
                }
            }
            std::mem::swap(&mut turns, &mut self.ready);
            turns.sort_unstable();
            turns.dedup();
            turns.drain(..).for_each(|token| self.turn(token));
        }
    }

    fn wait(&mut self, events: &mut Events, until_due: Option<Duration>) -> io::Result<()> {
        match until_due {
            _ if !self.ready.is_empty() => {}
            None => return self.poll.poll(events, None),
            // The poll's own timeout is rounded up to a millisecond, which is longer than most holds.
            Some(left) => {
                wait_for([PollFd::new(self.poll.registry(), PollFlags::IN)].into_iter(), left);
            }
        }
        self.poll.poll(events, Some(Duration::ZERO))
    }

    fn open(&mut self, mail: Mail) {
        match mail {
            Mail::Link(connection) => self.adopt(*connection),
            Mail::RpcResponse { link: token, header, outcome } => {
                let Some(link) = self.links.get_mut(&token) else { return };
                link.respond(header, outcome);
                self.ready.push(token);
            }
        }
    }

    fn adopt(&mut self, connection: Connection) {
        // Tokens never repeat, so a late response to an RPC cannot reach the wrong link.
        self.links_adopted += 1;
        let token = self.links_adopted;
        let interest = Interest::READABLE | Interest::WRITABLE;
        let registered = self.poll.registry().register(
            &mut SourceFd(&connection.socket.as_fd().as_raw_fd()),
            Token(token),
            interest,
        );
        let (queues, caller) = Default::default();
        self.links.insert(
            token,
            ServedLink {
                connection: Arc::new(Mutex::new(connection)),
                queues,
                caller,
                piled_bytes: 0,
                readable: false,
                ending: false,
                backlog: false,
            },
        );
        if registered.is_err() {
            self.close(token);
        }
    }

    /// The link's held-back WRITEs go with it, and so do the requests behind them and its RPCs.
    fn close(&mut self, token: usize) {
        if self.links.remove(&token).is_some_and(|link| Arc::weak_count(&link.caller) > 0) {
            lock(&self.worker.shared.rpcs).hang_up();
            self.worker.shared.node_waker.wake();
        }
        self.worker.handle.link_count.fetch_sub(1, Relaxed);
    }

    fn turn(&mut self, token: usize) {
        let Some(link) = self.links.get_mut(&token) else { return };
        let shared = link.connection.clone();
        let connection = &mut *lock(&shared);
        let turned = self.worker.turn(token, link, connection);
        let counters = &mut self.worker.executor.lines.counters;
        counters.wire_bytes += connection.take_wire_bytes();
        counters.frames_damaged += u64::from(connection.log_damage());
        self.worker.report();
        if turned.is_err() {
            return self.close(token);
        }
        let can_take_more = (link.readable || link.backlog) && !link.queues.is_full();
        if (can_take_more || link.queues.can_go_on()) && has_room(&connection.outbound) {
            self.ready.push(token);
        }
        if link.queues.due().is_some() && !self.delayed.contains(&token) {
            self.delayed.push(token);
        }
    }

    /// Owes a turn to each link whose time has come, and returns how long it is until the next one's does.
    fn ready_due_links(&mut self) -> Option<Duration> {
        let mut until_due = None;
        self.delayed.retain(|&token| {
            let Some(due) = self.links.get(&token).and_then(|link| link.queues.due()) else { return false };
            let Some(left) = due.checked_duration_since(Instant::now()) else {
                self.ready.push(token);
                return false;
            };
            until_due = Some(left.min(until_due.unwrap_or(left)));
            true
        });
        until_due
    }
}

impl Worker {
    /// One read, the frames that it completes, and one write.
    fn turn(&mut self, token: usize, link: &mut ServedLink, connection: &mut Connection) -> io::Result<()> {
        if link.readable && !link.backlog {
            link.readable = connection.receive_as_called()? || link.ending;
        }
        let served = self.serve_frames(token, link, connection);
        if let Err(fault) = &served {
            self.executor.lines.counters.count_fault(fault);
        }
        // Before the responses leave, so that whoever has a response finds it counted.
        self.report();
        match served {
            Ok(()) if connection.blocked => Ok(()),
            Ok(()) => connection.send().map(drop),
            Err(fault) => {
                connection.send_closing(&fault);
                Err(io::ErrorKind::InvalidData.into())
            }
        }
    }

    fn serve_frames(
        &mut self,
        token: usize,
        link: &mut ServedLink,
        connection: &mut Connection,
    ) -> Result<(), Fault> {
        let Connection { inbound, outbound, .. } = connection;
        link.backlog = true;
        link.queues.advance(&mut self.executor, &self.shared.memory, outbound);
        while has_room(outbound) && !link.queues.is_full() {
            let Some((header, body)) = inbound.next_frame()? else {
                link.backlog = false;
                break;
            };
            match header.kind {
                Header::REQUEST => {
                    link.queues.take(&mut self.executor, &self.shared.memory, (header, body), outbound);
                }
                Header::RPC => {
                    let has_priority = header.key == Header::PRIORITY;
                    let header = frame::header(frame::RPC_RESPONSE, header.peer, header.tag);
                    let caller = (Arc::downgrade(&link.caller), Arc::downgrade(&link.connection));
                    let rpc = || Rpc::new(body, self.handle.clone(), token, caller, header);
                    match lock(&self.shared.rpcs).push(has_priority, rpc) {
                        Ok(()) => self.executor.lines.doorbell_due = true,
                        Err(fault) => outbound.push_fault(header, &fault),
                    }
                }
                frame::QUEUE => link.queues.switch_to(QueueName::from_header(header), &self.shared.lineages),
                frame::PING => outbound.push(frame::header(frame::PONG, 0, 0), &[]),
                frame::CALLERS => {
                    let callers = lock(&self.shared.callers).count(header.tag, Instant::now());
                    outbound.push(frame::header(frame::CALLERS, 0, callers as u64), &[]);
                }
                frame::ECHO => outbound.push(header, body),
                _ => return Err(frame::unexpected(header)),
            }
        }
        Ok(())
    }

    /// Lets the node know what has happened.
    fn report(&mut self) {
        *lock(&self.handle.counters) = self.executor.lines.counters;
        if std::mem::take(&mut self.executor.lines.doorbell_due) {
            self.shared.node_waker.wake();
        }
    }
}
