//! A stretch of network in front of a node, which can slow its responses so that a rebuild takes long, or delay them.

use std::net::IpAddr;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use farline_admin::local::{LocalCluster, Plan, Site};
use farline_lab::{Delay, Road, Streams, Way, Wire};

use crate::common::FARLINE;
use crate::proxy;

/// For each link. One READ of a stream then takes a quarter of a second, which gets nobody suspected.
const BYTES_PER_SECOND: u32 = 2 << 20;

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
        proxy::site(|_| self.clone())
    }
}

impl Road for Throttle {
    type Wire = Link;

    fn wire(&self, _: IpAddr, _: &Streams) -> Option<Link> {
        let is_spared = self.censor.get().is_some_and(|censor| censor.spares_new_links.load(SeqCst));
        Some(Link { throttle: self.clone(), is_spared })
    }
}

pub struct Link {
    throttle: Throttle,
    is_spared: bool,
}

impl Wire for Link {
    fn carry(&self, way: Way, piece: &mut [u8]) -> Option<Delay> {
        if way == Way::ToNode {
            return Some(Delay::default());
        }
        let Throttle { is_on, delay_ms, latency_ms, censor } = &self.throttle;
        if let Some(censor) = censor.get().filter(|_| !self.is_spared)
            && piece.windows(censor.words.len()).any(|bytes| bytes == censor.words.as_bytes())
        {
            censor.has_struck.store(true, SeqCst);
            return None;
        }
        let mut sending = Duration::from_millis(delay_ms.load(SeqCst));
        if is_on.load(SeqCst) {
            sending += Duration::from_secs(piece.len() as u64) / BYTES_PER_SECOND;
        }
        Some(Delay { sending, latency: Duration::from_millis(latency_ms.load(SeqCst)) })
    }
}
