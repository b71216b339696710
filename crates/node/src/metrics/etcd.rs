//! Asks etcd how it stands, on a thread of its own. A node that serves has no other reason to, and so would learn only in
//! a failover that etcd has lost its quorum.

use farline_config::{ClusterName, EtcdHealth, EtcdRoster};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// A thousand nodes then put about 300 requests a second to each member.
const INTERVAL: Duration = Duration::from_secs(5);

pub struct Watch(Arc<Mutex<Option<EtcdHealth>>>);

impl Watch {
    pub fn start(cluster: &ClusterName) -> std::io::Result<Watch> {
        let latest = Arc::<Mutex<_>>::default();
        if matches!(cluster, ClusterName::Etcd { .. }) {
            let (mut roster, latest) = (EtcdRoster::of(cluster), Arc::clone(&latest));
            std::thread::Builder::new().name("etcd-health".into()).spawn(move || {
                loop {
                    let health = roster.health();
                    // An alarm should not outlast its cause for long.
                    let pause = if health.has_quorum { INTERVAL } else { INTERVAL / 5 };
                    *latest.lock().expect("nobody panics with this lock") = Some(health);
                    std::thread::sleep(pause);
                }
            })?;
        }
        Ok(Watch(latest))
    }

    /// `None` for a cluster without etcd, and until that has first been asked.
    pub fn latest(&self) -> Option<EtcdHealth> {
        self.0.lock().expect("nobody panics with this lock").clone()
    }
}
