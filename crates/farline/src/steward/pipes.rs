//! A worker's pipes to the stewards of the node whose relay it uses. Each is opened when the engine first has a use for it.

use super::pipe::{Arrival, Door, Pipe};
use crate::{Error, Result};
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Leave};
use farline_protocol::model::ids::NodeId;
use farline_protocol::wire::steward::Duty;
use farline_transport::{RELAY_RETRY_AFTER, Secret};
use farline_verbs::sizes::STEWARDS_MIN;
use rustix::event::PollFd;

// `off` gains about a tenth for a worker that is alone on its machine, and costs eight workers a quarter (journal/stewards.md).
// `reads` is for measuring what each steward gains. `always` is for tests: it also entrusts lone operations, and those of small
// clusters, where two workers a machine lost a fifth by it. It is unset because machines usually have several workers.
/// The environment variable that says what a client entrusts to the node on its machine: `off`, `reads` or `always`.
pub const STEWARD_VARIABLE: &str = "FARLINE_STEWARD";

#[derive(Default)]
struct Slot {
    /// The most that may be entrusted.
    leave: Leave,
    pipe: Option<Pipe>,
    next_call: Time,
}

#[derive(Default)]
pub(crate) struct Pipes {
    secret: Option<Secret>,
    /// For each duty.
    slots: [Slot; 2],
    /// What the messages both ways have come to.
    pub bytes: u64,
}

/// The node whose relay a client uses.
#[derive(Clone, Copy)]
pub(crate) struct Neighbour {
    pub node: NodeId,
    /// Whether it bears the name of the client's machine, and how many members its cluster has.
    pub is_local: bool,
    pub members: usize,
}

impl Pipes {
    /// A client that watches the steps of its commits must make them itself.
    pub fn new(secret: Secret, watches_commits: bool) -> Result<Pipes> {
        let [reads, updates] = match std::env::var_os(STEWARD_VARIABLE) {
            None => [Leave::WhereItGains; 2],
            Some(value) if value == "off" => [Leave::None; 2],
            Some(value) if value == "reads" => [Leave::WhereItGains, Leave::None],
            Some(value) if value == "always" => [Leave::All; 2],
            Some(value) => {
                return Err(Error::Invalid(format!(
                    "{STEWARD_VARIABLE} must be off, reads or always, not {value:?}"
                )));
            }
        };
        let leaves = [reads, if watches_commits { Leave::None } else { updates }];
        Ok(Pipes {
            secret: Some(secret),
            slots: leaves.map(|leave| Slot { leave, ..Slot::default() }),
            bytes: 0,
        })
    }

    /// Tells the engine what it may entrust in its next turn, and opens the pipes that it has wanted.
    pub fn prepare(&mut self, engine: &mut ClientEngine, now: Time, neighbour: Option<Neighbour>) {
        let Some(secret) = &self.secret else { return };
        for (slot, duty) in self.slots.iter_mut().zip(Duty::ALL) {
            let suits =
                |it: &Neighbour| slot.leave == Leave::All || (it.is_local && it.members >= STEWARDS_MIN);
            let node = neighbour.filter(suits).map(|neighbour| neighbour.node);
            let is_other = |pipe: &Pipe| node.is_some_and(|node| node != pipe.node());
            if slot.pipe.take_if(|pipe| is_other(pipe) && !engine.needs_pipe(duty)).is_some() {
                engine.on_pipe_closed(duty);
            }
            if let (Some(node), None) = (node, &slot.pipe)
                && std::mem::take(&mut engine.pipe(duty).is_wanted)
                && now >= slot.next_call
            {
                // A node in another network namespace cannot be reached this way, and one that is full hangs up.
                slot.pipe = Pipe::call(Door { secret: secret.clone(), node, duty }).ok();
                slot.next_call = now + RELAY_RETRY_AFTER;
            }
            let may_entrust =
                node.is_some() && slot.pipe.as_ref().map_or(now >= slot.next_call, |it| !is_other(it));
            engine.pipe(duty).leave = if may_entrust { slot.leave } else { Leave::None };
        }
    }

    pub fn has_mail(&self, engine: &mut ClientEngine) -> bool {
        self.slots
            .iter()
            .zip(Duty::ALL)
            .any(|(slot, duty)| slot.pipe.is_some() && !engine.pipe(duty).mail.is_empty())
    }

    pub fn send(&mut self, engine: &mut ClientEngine) {
        for (slot, duty) in self.slots.iter_mut().zip(Duty::ALL) {
            if let Some(pipe) = &mut slot.pipe {
                self.bytes += 8 * engine.pipe(duty).mail.words() as u64;
                pipe.send(&mut engine.pipe(duty).mail);
            }
        }
    }

    pub fn interests(&self) -> Vec<PollFd<'_>> {
        self.slots.iter().flat_map(|slot| &slot.pipe).map(Pipe::interest).collect()
    }

    /// Gives the engine all that has come, and returns whether there was anything.
    pub fn receive(&mut self, engine: &mut ClientEngine) -> bool {
        let mut has_heard = false;
        for (slot, duty) in self.slots.iter_mut().zip(Duty::ALL) {
            while let Some(pipe) = &mut slot.pipe {
                let received = pipe.receive(|arrival| {
                    match arrival {
                        Arrival::Proof => engine.on_pipe_opened(duty),
                        Arrival::Message(message) => {
                            self.bytes += 8 * message.len() as u64;
                            engine.on_steward_message(message)
                        }
                    }
                    has_heard = true;
                    Ok(())
                });
                match received {
                    Ok(true) => {}
                    Ok(false) => break,
                    Err(_) => {
                        slot.pipe = None;
                        engine.on_pipe_closed(duty);
                    }
                }
            }
        }
        has_heard
    }
}
