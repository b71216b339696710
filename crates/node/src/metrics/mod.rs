//! Prometheus metrics and a health check, on a thread of their own.
//!
//! The node's thread leaves a report here a few times a second, and never waits for a reader. A report
//! that has grown old shows that the thread is stuck.

mod etcd;
mod exposition;
mod http;

use crate::predecessor;
use anyhow::Context;
use farline_config::{ClusterName, EtcdHealth};
use farline_protocol::wire::message::Report;
use http::Response;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const PUBLISH_INTERVAL: Duration = Duration::from_millis(200);
/// Longer than the node ever sleeps, and than its peers wait before they go on without it.
const STUCK_AFTER: Duration = Duration::from_secs(2);

type Published = Mutex<(Instant, Arc<Report>)>;

pub struct Metrics {
    pub address: SocketAddr,
    published: Arc<Published>,
    /// By the node's clock.
    next_report: Duration,
}

impl Metrics {
    pub fn start(listen: SocketAddr, cluster: &ClusterName) -> anyhow::Result<Metrics> {
        let listener =
            predecessor::listen(listen).with_context(|| format!("cannot serve metrics on {listen}"))?;
        listener.set_nonblocking(true)?;
        let (address, published) =
            (listener.local_addr()?, Arc::new(Mutex::new((Instant::now(), Arc::default()))));
        let (source, etcd) = (Arc::clone(&published), etcd::Watch::start(cluster)?);
        let serve = move || http::serve(&listener, |path| respond(&source, etcd.latest(), path));
        std::thread::Builder::new().name("metrics".into()).spawn(serve)?;
        Ok(Metrics { address, published, next_report: Duration::ZERO })
    }

    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.next_report
    }

    pub fn publish(&mut self, now: Duration, report: Report) {
        self.next_report = now + PUBLISH_INTERVAL;
        if let Ok(mut published) = self.published.try_lock() {
            *published = (Instant::now(), Arc::new(report));
        }
    }
}

fn respond(published: &Published, etcd: Option<EtcdHealth>, path: &str) -> Response {
    let (moment, report) = published.lock().expect("nobody panics with this lock").clone();
    let trouble = etcd.as_ref().and_then(|it| it.trouble.clone());
    let lack_of_quorum = trouble.clone().filter(|_| etcd.as_ref().is_some_and(|it| !it.has_quorum));
    match (path, ailment(moment.elapsed(), &report).or(lack_of_quorum)) {
        ("/metrics", ailment) => Response {
            status: "200 OK",
            content_type: exposition::CONTENT_TYPE,
            body: exposition::render(report.as_ref(), etcd, ailment.is_none()),
        },
        ("/health", None) => {
            let troubles = trouble.into_iter().chain(redo_trouble(&report));
            let text = troubles.reduce(|one, other| format!("{one}, and {other}"));
            Response::text("200 OK", &text.map_or("serving".into(), |it| format!("serving, but {it}")))
        }
        ("/health", Some(ailment)) => Response::text("503 Service Unavailable", &ailment),
        _ => Response::text("404 Not Found", "there are /metrics and /health"),
    }
}

/// No update waits for a disk, and a node that is restarted for its disk's sake would only lose its memory too.
fn redo_trouble(Report { disk, durability, .. }: &Report) -> Option<String> {
    let own =
        disk.as_ref().and_then(|it| it.trouble.as_ref()).map(|it| format!("its disk needs looking at: {it}"));
    own.or_else(|| {
        Some(format!("changes are not becoming durable: {}", durability.as_ref()?.holdup.as_ref()?))
    })
}

fn ailment(age: Duration, Report { activity, .. }: &Report) -> Option<String> {
    if age > STUCK_AFTER {
        Some("the node's thread is stuck".into())
    } else if let Some(trouble) = &activity.store_trouble {
        Some(trouble.clone())
    } else if let Some(obstacle) = &activity.obstacle {
        Some(obstacle.clone())
    } else if let Some(cause) = &activity.trailing {
        Some(format!("the node trails: {cause}"))
    } else if let Some(stall) = &activity.stall {
        Some(format!("updates wait, since {stall}"))
    } else if activity.epoch.is_none() {
        Some("the node is waiting for a map that includes it".into())
    } else if !activity.takes_updates {
        Some("updates wait, since fewer than three machines are active".into())
    } else {
        None
    }
}
