//! A witness that has applied a stop's decision to end says so in the stop's will, in case the command does not live to
//! clear the map. That takes a thread, since the store may not answer, and the node must end all the same.

use farline_config::ClusterName;
use farline_protocol::map::Configuration;
use farline_protocol::model::ids::JobId;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

/// How long a node that has ended waits for the store.
const PATIENCE: Duration = Duration::from_secs(2);

pub struct Attestation(Receiver<()>);

impl Attestation {
    pub fn begin(cluster: ClusterName, attempt: JobId) -> Attestation {
        let (working, is_over) = channel();
        let _the_others_may_have_a_thread =
            std::thread::Builder::new().name("will".into()).spawn(move || {
                if let Err(error) = attest(&cluster, attempt) {
                    tracing::warn!("cannot record the stop in the configuration store: {error:#}");
                }
                drop(working);
            });
        Attestation(is_over)
    }

    pub fn finish(self) {
        let _ = self.0.recv_timeout(PATIENCE);
    }
}

fn attest(cluster: &ClusterName, attempt: JobId) -> anyhow::Result<()> {
    let mut store = cluster.config_store();
    loop {
        let (version, bytes) = store.read_proven()?;
        let mut stored = bytes.as_deref().map(Configuration::from_stored).transpose()?.unwrap_or_default();
        let Some(will) = stored.will.as_mut().filter(|it| it.attempt == attempt && !it.is_final) else {
            return Ok(());
        };
        will.is_final = true;
        if store.swap_sealed(version, &stored.to_stored())?.is_some() {
            return Ok(());
        }
    }
}
