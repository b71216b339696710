//! Talks to the register on a thread of its own, so that a slow register never holds the node up.

use farline_config::{Register, Version};
use farline_protocol::map::Registered;
use farline_protocol::wire::version::Unusable;
use farline_transport::Waker;
use std::sync::mpsc::{Receiver, Sender, channel};

/// The node asks one thing at a time, which bounds both channels.
pub struct Registrar {
    /// A value to swap in, if any, before reading.
    requests: Sender<Option<Box<Registered>>>,
    answers: Receiver<anyhow::Result<Option<Registered>>>,
}

impl Registrar {
    pub fn start(mut register: Register, waker: Waker) -> std::io::Result<Registrar> {
        let ((requests, asked), (answer, answers)) = (channel::<Option<Box<Registered>>>(), channel());
        std::thread::Builder::new().name("registrar".into()).spawn(move || {
            let (mut version, mut has_found_a_value, mut logged) = (None, false, None);
            for value in asked {
                let result = exchange(&mut register, &mut version, value.as_deref());
                has_found_a_value |= version.is_some();
                let _node_may_be_gone = answer.send(match result {
                    Ok(registered) => {
                        logged = None;
                        Ok(Some(registered))
                    }
                    // A node that has been in a cluster may hold records, and stays.
                    Err(error) if is_of_other_versions(&error) && !has_found_a_value => Err(error),
                    Err(error) => {
                        let kind = is_of_other_versions(&error);
                        if logged.replace(kind) != Some(kind) {
                            tracing::warn!("cannot use the register: {error:#}");
                        }
                        Ok(None)
                    }
                });
                waker.wake();
            }
        })?;
        Ok(Registrar { requests, answers })
    }

    pub fn read(&self) {
        self.requests.send(None).expect("the registrar runs as long as the node");
    }

    pub fn swap(&self, value: Box<Registered>) {
        self.requests.send(Some(value)).expect("the registrar runs as long as the node");
    }

    /// An answer is what the register holds, or `None` if it could not be used. An error means that this
    /// node can never join.
    pub fn next_answer(&self) -> anyhow::Result<Option<Option<Registered>>> {
        self.answers.try_recv().ok().transpose()
    }
}

fn is_of_other_versions(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Unusable::OtherVersions(_)))
}

/// Returns what the register holds afterwards. `version` is that of the value last returned.
fn exchange(
    register: &mut Register,
    version: &mut Option<Version>,
    value: Option<&Registered>,
) -> anyhow::Result<Registered> {
    let mut doubt = None;
    if let Some(value) = value {
        match register.swap(*version, &value.to_stored()) {
            Ok(Some(new)) => {
                *version = Some(new);
                return Ok(value.clone());
            }
            Ok(None) => {}
            Err(error) => doubt = Some(error),
        }
    }
    let found = register.read()?;
    // A swap in doubt is over once the register has moved on, and the node sees from the value whose it is.
    if let Some(error) = doubt.filter(|_| found.as_ref().map(|(version, _)| *version) == *version) {
        return Err(error.into());
    }
    let registered = found.as_ref().map(|(_, bytes)| Registered::from_stored(bytes)).transpose()?;
    *version = found.map(|(version, _)| version);
    Ok(registered.unwrap_or_default())
}
