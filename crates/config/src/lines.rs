//! All of a process's requests to etcd take turns here. **A deadline ends the waiting, and never the request.**
//!
//! A request that is given up costs its connection, and the next one a handshake. An etcd that is short of cores then works
//! only for callers that have gone. So a request that has been sent is heard out, and the next waits for that. However long
//! etcd is silent, its work is then bounded by the number of processes, and nobody has to guess whether it is busy.

use std::collections::{BTreeMap, VecDeque};
use std::os::unix::fs::MetadataExt;
use std::sync::mpsc::channel;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};
use std::time::{Duration, Instant};
use std::{fmt, fs, process, thread};

use once_cell::race::OnceBox;
use serde_json::{Value, json};

use crate::gateway::{self, Failure, Gateway, LIST};
use crate::tls::EtcdTls;

/// An asker that has gone while its request took so long has given up, and is likely to try again.
const SLOW: Duration = Duration::from_millis(300);
/// So the connections are kept for this long.
const LINGER: Duration = Duration::from_secs(1);

/// Each kind takes its own turns at each member, since it may be answered while the others cannot be.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    /// The member answers by itself.
    Local,
    /// It needs a quorum.
    Read,
    /// It also needs their disks.
    Write,
}

impl Kind {
    pub fn of(call: &str, request: &Value) -> Kind {
        match call {
            "range" if request["serializable"] != true => Kind::Read,
            "range" | "maintenance/status" | LIST => Kind::Local,
            _ => Kind::Write,
        }
    }

    /// A write that has gone to a dead leader is lost without a word, and a failover waits for its copy.
    fn under_way_max(self) -> usize {
        if self == Kind::Write { 2 } else { 1 }
    }
}

/// The connections of all in this process who reach etcd alike. They are closed when the last of those has gone.
#[derive(Clone)]
pub(crate) struct Lines(Arc<Exchange>);

struct Exchange {
    http: ureq::Agent,
    queues: Mutex<BTreeMap<(String, Kind), Queue>>,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Job>,
    /// How many threads serve it. Each has one request under way.
    servers: usize,
}

struct Job {
    work: Box<dyn FnOnce(&Gateway) + Send>,
    since: Instant,
    is_urgent: bool,
    fate: Arc<Fate>,
}

/// For how long a request has waited before it was sent, or `None` if it has been withdrawn.
type Fate = OnceLock<Option<Duration>>;

/// Stands for a request. To drop it withdraws that, unless it has been sent.
pub(crate) struct Ticket(Arc<Fate>);

impl Ticket {
    pub fn time_queued(&self) -> Option<Duration> {
        *self.0.get()?
    }

    /// Returns whether it will never be sent.
    pub fn withdraw(&self) -> bool {
        self.0.get_or_init(|| None).is_none()
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.withdraw();
    }
}

/// The network of a thread, and the fingerprint of its certificates.
type Access = (Option<u64>, Option<[u8; 32]>);

/// The exchanges of one process.
struct Register {
    process: u32,
    exchanges: Mutex<BTreeMap<Access, Weak<Exchange>>>,
    /// A forked child must use neither its parent's connections, nor a lock that it may have inherited as held.
    heir: OnceBox<Register>,
}

impl Register {
    fn of_this_process() -> &'static Register {
        static FIRST: OnceBox<Register> = OnceBox::new();
        let process = process::id();
        let new = || Box::new(Register { process, exchanges: Mutex::default(), heir: OnceBox::new() });
        let mut register = FIRST.get_or_init(new);
        while register.heir.get().is_some() || register.process != process {
            register = register.heir.get_or_init(new);
        }
        register
    }
}

impl Lines {
    pub fn shared(tls: Option<EtcdTls>) -> Lines {
        let network = fs::metadata("/proc/thread-self/ns/net").map(|it| it.ino()).ok();
        let key = (network, tls.as_ref().map(|it| *it.fingerprint.as_bytes()));
        let mut exchanges = lock(&Register::of_this_process().exchanges);
        exchanges.retain(|_, it| it.strong_count() > 0);
        let exchange = exchanges.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let http = gateway::agent(tls.map(|it| it.config).unwrap_or_default());
            Arc::new(Exchange { http, queues: Mutex::default() })
        });
        exchanges.insert(key, Arc::downgrade(&exchange));
        Lines(exchange)
    }

    /// Sends the requests of one queue until none is left.
    fn serve(self, name: &(String, Kind)) {
        let began = Instant::now();
        while let Some(job) = self.take_next(name) {
            (job.work)(&Gateway { http: &self.0.http, url: &name.0 });
        }
        if Arc::strong_count(&self.0) == 1 && began.elapsed() > SLOW {
            thread::sleep(LINGER);
        }
    }

    fn take_next(&self, name: &(String, Kind)) -> Option<Job> {
        let mut queues = lock(&self.0.queues);
        let queue = queues.get_mut(name)?;
        while let Some(job) = queue.waiting.pop_front() {
            if job.fate.set(Some(job.since.elapsed())).is_ok() {
                return Some(job);
            }
        }
        queue.servers -= 1;
        if queue.servers == 0 {
            queues.remove(name);
        }
        None
    }
}

impl fmt::Debug for Lines {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Lines")
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

/// The way to one member.
pub(crate) struct Line {
    pub lines: Lines,
    pub url: String,
    /// How long a turn is waited for, and then the answer.
    pub wait: Duration,
    /// Whether its requests go before those that are not.
    pub is_urgent: bool,
}

impl Line {
    /// Has another thread do the `work` when its turn has come.
    pub fn send(&self, kind: Kind, work: impl FnOnce(&Gateway) + Send + 'static) -> Result<Ticket, Failure> {
        let (name, fate) = ((self.url.clone(), kind), Arc::<Fate>::default());
        let mut queues = lock(&self.lines.0.queues);
        let queue = queues.entry(name.clone()).or_default();
        if queue.servers < kind.under_way_max() {
            let lines = self.lines.clone();
            let started = thread::Builder::new().name("etcd".into()).spawn(move || lines.serve(&name));
            started.map_err(|error| Failure::astray(&format!("cannot start a thread to ask it: {error}")))?;
            queue.servers += 1;
        }
        queue.waiting.retain(|it| it.fate.get().is_none());
        let place = queue.waiting.partition_point(|it| it.is_urgent || !self.is_urgent);
        let (work, is_urgent) = (Box::new(work), self.is_urgent);
        queue.waiting.insert(place, Job { work, since: Instant::now(), is_urgent, fate: Arc::clone(&fate) });
        Ok(Ticket(fate))
    }

    /// The same, and waits for what it finds.
    fn call<T: Send + 'static>(
        &self,
        kind: Kind,
        work: impl FnOnce(&Gateway) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let (answer, answered) = channel();
        let ticket = self.send(kind, move |gateway| _ = answer.send(work(gateway)))?;
        let found = answered.recv_timeout(self.wait);
        let found = found.or_else(|_| answered.recv_timeout(ticket.time_queued().unwrap_or_default()));
        found.unwrap_or_else(|_| Err(Failure::in_doubt(format!("silent for {:?}", self.wait))))
    }

    pub fn ask(&self, call: &'static str, request: &Value) -> Result<Value, Failure> {
        let request = request.clone();
        self.call(Kind::of(call, &request), move |gateway| gateway.ask(call, &request))
    }

    /// The smallest read that a member answers only while it is in touch with a quorum.
    pub fn read(&self) -> Result<Value, Failure> {
        self.ask("range", &json!({ "key": "AA==", "count_only": true }))
    }

    /// The same from its own data, which needs no other member.
    pub fn read_locally(&self) -> Result<Value, Failure> {
        self.ask("range", &json!({ "key": "AA==", "count_only": true, "serializable": true }))
    }

    /// The members that it knows of.
    pub fn list(&self) -> Result<Value, Failure> {
        self.ask(LIST, &json!({}))
    }

    pub fn is_alone(&self) -> Result<bool, Failure> {
        self.call(Kind::Local, |gateway| gateway.is_alone())
    }

    pub fn cluster_version(&self) -> Option<String> {
        self.call(Kind::Local, |gateway| Ok(gateway.cluster_version())).ok()?
    }
}
