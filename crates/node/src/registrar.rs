//! Talks to the register on a thread of its own, so that a slow register never holds the node up.

use farline_fabric::Waker;
use farline_protocol::map::Registered;
use farline_register::{Register, Version};
use std::sync::mpsc::{Receiver, Sender, channel};

/// The node asks one thing at a time, which bounds both channels.
pub struct Registrar {
    /// A value to swap in, if any, before reading.
    requests: Sender<Option<Box<Registered>>>,
    answers: Receiver<Option<Registered>>,
}

impl Registrar {
    pub fn start(mut register: Register, waker: Waker) -> std::io::Result<Registrar> {
        let ((requests, asked), (answer, answers)) = (channel::<Option<Box<Registered>>>(), channel());
        std::thread::Builder::new().name("registrar".into()).spawn(move || {
            let (mut version, mut was_reachable) = (None, true);
            for value in asked {
                let result = exchange(&mut register, &mut version, value.as_deref());
                if let (Err(error), true) = (&result, was_reachable) {
                    tracing::warn!("cannot use the register: {error:#}");
                }
                was_reachable = result.is_ok();
                let _node_may_be_gone = answer.send(result.ok());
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

    pub fn next_answer(&self) -> Option<Option<Registered>> {
        self.answers.try_recv().ok()
    }
}

/// Returns what the register holds afterwards. `version` is that of the value last returned.
fn exchange(
    register: &mut Register,
    version: &mut Option<Version>,
    value: Option<&Registered>,
) -> anyhow::Result<Registered> {
    if let Some(value) = value
        && let Some(new) = register.swap(*version, &serde_json::to_vec(value)?)?
    {
        *version = Some(new);
        return Ok(value.clone());
    }
    let found = register.read()?;
    let registered = found.as_ref().map(|(_, bytes)| serde_json::from_slice(bytes)).transpose()?;
    *version = found.map(|(version, _)| version);
    Ok(registered.unwrap_or_default())
}
