//! Talks to the configuration store on a thread of its own, so that a slow store never holds the node up.

use crate::whereabouts::Whereabouts;
use anyhow::Context;
use farline_config::{Break, ConfigStore, Continuity, Version};
use farline_protocol::map::Configuration;
use farline_protocol::node::{Node, StoreCheck};
use farline_protocol::timing::WILL_DELAY;
use farline_protocol::wire::version::Unusable;
use farline_transport::Waker;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

struct Request {
    /// What to swap in before reading.
    value: Option<Box<Configuration>>,
    /// Whether a failover may be waiting for it.
    is_urgent: bool,
    /// Whether to find out afterwards if the store has had a break.
    wants_check: bool,
    /// That of the node's map.
    epoch: Option<u32>,
}

/// What the store holds, and the result of any check.
type Found = (Configuration, Option<StoreCheck>);

/// The node asks one thing at a time, which bounds both channels.
pub struct ConfigClient {
    requests: Sender<Request>,
    responses: Receiver<anyhow::Result<Result<Found, String>>>,
    /// Why the last read failed, and the last swap. A store that is full fails only the latter.
    failures: [Option<String>; 2],
    is_swapping: bool,
}

impl ConfigClient {
    pub fn start(
        cluster: Whereabouts,
        continuity: Arc<Continuity>,
        waker: Waker,
    ) -> std::io::Result<ConfigClient> {
        let ((requests, asked), (response, responses)) = (channel::<Request>(), channel());
        std::thread::Builder::new().name("config-store".into()).spawn(move || {
            let (mut last, mut has_found_a_value, mut is_new) = (None, false, true);
            let mut config_store = cluster.name().config_store();
            for Request { value, is_urgent, wants_check, epoch } in asked {
                if let Whereabouts::Directory(_) = cluster {
                    config_store = cluster.name().config_store();
                }
                config_store.set_patient(!is_urgent);
                let mut result = exchange(&mut config_store, &mut last, value.as_deref(), epoch);
                // A node that has started after a stop does what the command has left undone. A member that found the map
                // cleared before it had heard of the stop would not end, but found the next cluster.
                if result.as_ref().is_ok_and(|it| is_new && it.final_will().is_some()) {
                    std::thread::sleep(WILL_DELAY);
                    result = exchange(&mut config_store, &mut last, None, epoch);
                }
                while let Some(left) = result.as_ref().ok().filter(|_| is_new).and_then(left_by_stop) {
                    result = exchange(&mut config_store, &mut last, Some(&left), epoch);
                }
                is_new &= result.is_err();
                has_found_a_value |= last.is_some();
                let _node_may_be_gone = response.send(match result {
                    Ok(configuration) => {
                        let is_due = wants_check || (is_urgent && !continuity.has_begun());
                        let found = is_due.then(|| continuity.check(&mut config_store)).flatten();
                        Ok(Ok((configuration, found.map(as_check))))
                    }
                    // A node that has been in a cluster may hold records, and stays.
                    Err(error) if is_of_another_cluster(&error) && !has_found_a_value => Err(error),
                    Err(error) => Ok(Err(format!("{error:#}"))),
                });
                waker.wake();
            }
        })?;
        Ok(ConfigClient { requests, responses, failures: [None, None], is_swapping: false })
    }

    /// Reads the store for the `node`, after swapping in any `value`.
    pub fn ask(&mut self, node: &Node, value: Option<Box<Configuration>>) {
        self.is_swapping = value.is_some();
        let (is_urgent, wants_check) = (self.is_swapping || !node.is_in_crowd(), node.wants_store_check());
        let request = Request { value, is_urgent, wants_check, epoch: node.map().map(|map| map.epoch.0) };
        self.requests.send(request).expect("the config client runs as long as the node");
    }

    /// Hands the `node` the response, if that has come. An error means that it can never join.
    pub fn deliver(&mut self, node: &mut Node) -> anyhow::Result<()> {
        let Some(response) = self.responses.try_recv().ok().transpose()? else { return Ok(()) };
        let failure = response.as_ref().err().cloned();
        if let Some(reason) = failure.as_ref().filter(|_| !self.failures.contains(&failure)) {
            tracing::warn!("cannot use the configuration store: {reason}");
        }
        self.failures[usize::from(self.is_swapping)] = failure;
        let (configuration, check) = response.ok().unzip();
        // Only a log can bring another build's cluster back.
        if let Some(other) = configuration.as_ref().and_then(|it| it.other_build)
            && node.feed().is_none_or(|feed| feed.stakes().is_some_and(<[_]>::is_empty))
        {
            return Err(Unusable::OtherVersions(other).into());
        }
        check.flatten().into_iter().for_each(|check| node.config_store_checked(check));
        node.config_store_holds(configuration);
        Ok(())
    }

    /// Why the configuration store could not be used when this node last tried, in the store's own words.
    pub fn failure(&self) -> Option<&String> {
        self.failures.iter().flatten().next()
    }
}

fn left_by_stop(stored: &Configuration) -> Option<Configuration> {
    stored.final_will().map(|will| stored.left_by(will.clone()))
}

fn as_check(found: Break) -> StoreCheck {
    match found {
        Break::None => StoreCheck::Unbroken,
        Break::Withdrawn => StoreCheck::Withdrawn,
        Break::Unknown => StoreCheck::First,
        Break::Found => StoreCheck::Broken,
    }
}

fn is_of_another_cluster(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Unusable::OtherVersions(_)))
        || matches!(error.downcast_ref(), Some(farline_config::Error::Unproven))
}

/// Returns what the configuration store holds afterwards. `last` is the value last returned.
fn exchange(
    config_store: &mut ConfigStore,
    last: &mut Option<(Version, Configuration)>,
    value: Option<&Configuration>,
    epoch: Option<u32>,
) -> anyhow::Result<Configuration> {
    let (mut doubt, version) = (None, last.as_ref().map(|&(version, _)| version));
    let mut refusal = None;
    if let Some(((_, stored), next)) = last.as_ref().zip(value)
        && let Some(lives) = stored.lives_needed_for(next)
        && !config_store.has_run_since(lives).context("no member of etcd tells since when it has run")?
    {
        tracing::warn!(
            "etcd has been restarted since it was to take a new cluster, so no cluster is founded unasked"
        );
        refusal = Some(stored.without_permit());
    }
    if let Some(value) = refusal.as_ref().or(value) {
        match config_store.swap_sealed(version, &value.to_stored()) {
            Ok(Some(new)) => {
                *last = Some((new, value.clone()));
                return Ok(value.clone());
            }
            Ok(None) => {}
            Err(error) => doubt = Some(error),
        }
    }
    let (found, bytes) = config_store.read_proven_with_map(epoch)?;
    let is_unchanged = found == version;
    // A swap in doubt is over once the configuration store has moved on, and the node sees from the value whose it is.
    if let Some(error) = doubt.filter(|_| is_unchanged) {
        return Err(error.into());
    }
    if !is_unchanged || version.is_some_and(|version| version.mark.is_none()) {
        let read = if epoch.is_none() {
            Configuration::from_stored_or_abandoned
        } else {
            Configuration::from_stored
        };
        *last = found.zip(Some(bytes.as_deref().map(read).transpose()?.unwrap_or_default()));
    }
    Ok(last.as_ref().map(|(_, configuration)| configuration.clone()).unwrap_or_default())
}
