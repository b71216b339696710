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

    /// An answer is what the register holds, or `None` if it could not be used.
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
    let mut doubt = None;
    if let Some(value) = value {
        match register.swap(*version, &serde_json::to_vec(value)?) {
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
    let registered = found.as_ref().map(|(_, bytes)| serde_json::from_slice(bytes)).transpose()?;
    *version = found.map(|(version, _)| version);
    Ok(registered.unwrap_or_default())
}
