//! A stretch of network in front of a node, which can slow its responses so that a rebuild takes long, or delay them.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use farline_admin::local::{LocalCluster, Plan, Site};

use crate::common::FARLINE;

/// For each link. One READ of a stream then takes a quarter of a second, which gets nobody suspected.
const BYTES_PER_SECOND: u32 = 2 << 20;
/// How many pieces may be on their way over one link.
const PIECES_MAX: usize = 4096;

/// A cluster with one node behind each of `throttles`.
pub fn cluster_behind(throttles: &[Throttle], plan: Plan) -> LocalCluster {
    let mut cluster = LocalCluster::without_nodes(Path::new(FARLINE), plan).unwrap();
    throttles.iter().for_each(|throttle| _ = cluster.add_node_at(throttle.site()).unwrap());
    cluster.wait_until_serving().unwrap();
    cluster
}

#[derive(Clone, Default)]
pub struct Throttle {
    is_on: Arc<AtomicBool>,
    delay_ms: Arc<AtomicU64>,
    latency_ms: Arc<AtomicU64>,
    censor: Arc<OnceLock<Arc<Censor>>>,
}

/// Loses each response that holds these words, and its link with it.
pub struct Censor {
    words: &'static str,
    pub has_struck: AtomicBool,
    /// Whether it leaves alone the links that are opened from now on.
    pub spares_new_links: AtomicBool,
}

impl Throttle {
    pub fn set(&self, is_on: bool) {
        self.is_on.store(is_on, SeqCst);
    }

    /// A response that comes while another is being delayed takes up to twice as long.
    pub fn set_delay_ms(&self, delay_ms: u64) {
        self.delay_ms.store(delay_ms, SeqCst);
    }

    /// Every response takes this much longer, and as much gets through as before.
    pub fn set_latency_ms(&self, latency_ms: u64) {
        self.latency_ms.store(latency_ms, SeqCst);
    }

    pub fn censor(&self, words: &'static str) -> Arc<Censor> {
        let censor = Censor { words, has_struck: false.into(), spares_new_links: false.into() };
        Arc::clone(self.censor.get_or_init(|| censor.into()))
    }

    /// A place for a node that others reach through this throttle.
    pub fn site(&self) -> Site {
        // An address of the test's own, so that no other process takes the port before the node does.
        let host = Ipv4Addr::new(127, fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255));
        let listeners = [(); 2].map(|()| TcpListener::bind((host, 0)).unwrap());
        let [listen, advertise] = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
        let ([_, front], throttle) = (listeners, self.clone());
        thread::spawn(move || front.incoming().flatten().for_each(|near| _ = throttle.link(near, listen)));
        Site { listen: Some(listen), advertise: Some(advertise), ..Site::default() }
    }

    fn link(&self, near: TcpStream, node: SocketAddr) -> io::Result<()> {
        let far = TcpStream::connect(node)?;
        for (from, to, throttle) in
            [(near.try_clone()?, far.try_clone()?, Throttle::default()), (far, near, self.clone())]
        {
            to.set_nodelay(true)?;
            let (pieces, arrivals) = mpsc::sync_channel(PIECES_MAX);
            thread::spawn(move || throttle.carry(&from, pieces));
            thread::spawn(move || {
                let _ = arrivals.into_iter().try_for_each(|(due, bytes)| {
                    thread::sleep(due.saturating_duration_since(Instant::now()));
                    (&to).write_all(&bytes)
                });
                to.shutdown(Shutdown::Both)
            });
        }
        Ok(())
    }

    fn carry(&self, mut from: &TcpStream, pieces: mpsc::SyncSender<(Instant, Vec<u8>)>) -> io::Result<()> {
        let mut buffer = vec![0; 1 << 16];
        let is_spared = self.censor.get().is_some_and(|censor| censor.spares_new_links.load(SeqCst));
        while let length @ 1.. = from.read(&mut buffer)? {
            if let Some(censor) = self.censor.get().filter(|_| !is_spared)
                && buffer[..length].windows(censor.words.len()).any(|bytes| bytes == censor.words.as_bytes())
            {
                censor.has_struck.store(true, SeqCst);
                break;
            }
            thread::sleep(Duration::from_millis(self.delay_ms.load(SeqCst)));
            if self.is_on.load(SeqCst) {
                thread::sleep(Duration::from_secs(length as u64) / BYTES_PER_SECOND);
            }
            let due = Instant::now() + Duration::from_millis(self.latency_ms.load(SeqCst));
            pieces.send((due, buffer[..length].to_vec())).map_err(io::Error::other)?;
        }
        Ok(())
    }
}
