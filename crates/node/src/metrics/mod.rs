//! Prometheus metrics and a health check, on a thread of their own.
//!
//! The node's thread leaves a report here a few times a second, and never waits for a reader. A report
//! that has grown old shows that the thread is stuck.

mod exposition;
mod http;

use crate::predecessor;
use anyhow::Context;
use farline_protocol::wire::message::Report;
use farline_transport::AgentCounters;
use http::Response;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const PUBLISH_INTERVAL: Duration = Duration::from_millis(200);
/// Longer than the node ever sleeps, and than its peers wait before they go on without it.
const STUCK_AFTER: Duration = Duration::from_secs(2);

type Published = Mutex<(Instant, Arc<(Report, AgentCounters)>)>;

pub struct Metrics {
    pub address: SocketAddr,
    published: Arc<Published>,
    /// By the node's clock.
    next_report: Duration,
}

impl Metrics {
    pub fn start(listen: SocketAddr) -> anyhow::Result<Metrics> {
        let listener =
            predecessor::listen(listen).with_context(|| format!("cannot serve metrics on {listen}"))?;
        listener.set_nonblocking(true)?;
        let (address, published) =
            (listener.local_addr()?, Arc::new(Mutex::new((Instant::now(), Arc::default()))));
        let source = Arc::clone(&published);
        let serve = move || http::serve(&listener, |path| respond(&source, path));
        std::thread::Builder::new().name("metrics".into()).spawn(serve)?;
        Ok(Metrics { address, published, next_report: Duration::ZERO })
    }

    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.next_report
    }

    pub fn publish(&mut self, now: Duration, report: Report, agent: AgentCounters) {
        self.next_report = now + PUBLISH_INTERVAL;
        if let Ok(mut published) = self.published.try_lock() {
            *published = (Instant::now(), Arc::new((report, agent)));
        }
    }
}

fn respond(published: &Published, path: &str) -> Response {
    let (moment, latest) = published.lock().expect("nobody panics with this lock").clone();
    let (report, agent) = &*latest;
    match (path, ailment(moment.elapsed(), report)) {
        ("/metrics", ailment) => Response {
            status: "200 OK",
            content_type: exposition::CONTENT_TYPE,
            body: exposition::render(report, *agent, ailment.is_none()),
        },
        ("/health", None) => Response::text("200 OK", "serving"),
        ("/health", Some(ailment)) => Response::text("503 Service Unavailable", &ailment),
        _ => Response::text("404 Not Found", "there are /metrics and /health"),
    }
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
