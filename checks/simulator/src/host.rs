//! A node process: it drives a [`Node`] as the real host does.

use super::network::Network;
use super::network::paths::machine_of;
use super::stage::{Input, ProcessId, Stage};
use super::{Violation, config_store};
use farline_protocol::Time;
use farline_protocol::map::{Configuration, Map, Member};
use farline_protocol::model::ids::{Epoch, NodeId};
use farline_protocol::node::{Effect, Node, Settings, StoreCheck};
use farline_protocol::wire::message::{self, Report, Request, Response};
use farline_protocol::wire::tail::TailRequest;
use farline_verbs::outbox::Header;
use farline_verbs::{Memory, Outbox};
use std::net::SocketAddr;
use std::time::Duration;

#[derive(Debug)]
pub struct Host {
    pub id: ProcessId,
    pub member: Member,
    pub node: Node,
    outbox: Outbox,
    /// Until when it is touching fresh memory, which holds its copying back.
    prefaulting_until: Time,
    /// How many records its machine has been charged for.
    records_applied: u64,
    /// The epoch of the last map that it has sent to the configuration store.
    pub drawn: Epoch,
    /// When it was last told to copy an epoch's tail, and last asked for a part of one.
    pub copied_tail_at: Option<Time>,
    pub gave_tail_at: Option<Time>,
    /// Whether it has been drained.
    pub has_left: bool,
    /// When its lookout next looks at the configuration store.
    pub next_look: Time,
    wants_store_check: bool,
    /// The configuration store's restarts at the last check.
    pub checked_restarts: Option<u32>,
}

impl Host {
    pub fn start(
        stage: &mut Stage,
        network: &mut Network,
        id: NodeId,
        address: SocketAddr,
        settings: Settings,
        waits_for_all: bool,
    ) -> Host {
        let (machine, memory) = (machine_of(address), Memory::default());
        let member = Member {
            id,
            address,
            machine: format!("{machine:?}"),
            pid: 0,
            network: 1 + stage.boots,
            memory_bytes: 32 << 30,
            draining: false,
            waits_for_all,
            keeps_log: settings.redo.is_some(),
        };
        let id = stage.spawn(machine, Some(memory.clone()));
        network.listen(address, id);
        network.try_parked(stage);
        Host {
            id,
            node: Node::new(member.clone(), settings, memory),
            member,
            outbox: Outbox::default(),
            prefaulting_until: Time::ZERO,
            records_applied: 0,
            drawn: Epoch(0),
            copied_tail_at: None,
            gave_tail_at: None,
            has_left: false,
            next_look: Time::ZERO,
            wants_store_check: false,
            checked_restarts: None,
        }
    }

    fn ask_store(&mut self, stage: &mut Stage, value: Option<Box<Configuration>>) {
        self.wants_store_check = self.node.wants_store_check();
        self.drawn = value.as_ref().and_then(|it| it.map()).map_or(self.drawn, |map| map.epoch);
        config_store::ask(stage, self.id, value);
    }

    /// Whether it lets the readers of this map in.
    pub fn serves(&self, stage: &Stage, map: &Map) -> bool {
        stage[self.id].memory.as_ref().is_some_and(|it| it.registry().admits(map.reader_key()))
    }

    fn note_part_in_tail(&mut self, stage: &Stage, message: &[u64]) {
        if self.node.map().is_some_and(|map| map.spare_witnesses() > 0 && !self.serves(stage, map)) {
            match message::decode(message) {
                Ok(Request::Tail(TailRequest::Copy { .. })) => self.copied_tail_at = Some(stage.now),
                Ok(Request::Tail(TailRequest::Give { .. })) => self.gave_tail_at = Some(stage.now),
                _ => {}
            }
        }
    }

    /// Takes one turn, and carries out all that the node asks for.
    pub fn run(&mut self, stage: &mut Stage, network: &mut Network) -> Result<(), Violation> {
        while let Some(input) = stage[self.id].inputs.pop_front() {
            match input {
                Input::Response(tag, result) => {
                    self.node.on_response(stage.clock(self.id), tag, result.as_deref().map_err(Clone::clone))
                }
                Input::Rpc(rpc, message) => {
                    self.note_part_in_tail(stage, &message);
                    self.node.rpc(rpc, &message)
                }
                Input::ConfigStore(response) => {
                    let (configuration, restarts) = response.unzip();
                    if let Some(restarts) =
                        restarts.filter(|_| self.wants_store_check || self.checked_restarts.is_none())
                    {
                        self.node.config_store_checked(match self.checked_restarts.replace(restarts) {
                            None => StoreCheck::First,
                            Some(before) if before == restarts => StoreCheck::Unbroken,
                            Some(_) => StoreCheck::Broken,
                        });
                    }
                    self.node.config_store_holds(configuration.map(|boxed| *boxed))
                }
            }
        }
        let (now, is_prefaulting) = (stage.clock(self.id), stage.now < self.prefaulting_until);
        self.node.set_prefaulting(is_prefaulting);
        network.knock(stage, self.id, &mut self.node);
        let wake = self
            .node
            .drive(now, &mut self.outbox)
            .map_err(|error| format!("{:?} gave up: {error}", self.id))?;
        let applied = self.node.totals().slots_applied;
        let records = applied - std::mem::replace(&mut self.records_applied, applied);
        stage.work(stage[self.id].machine, stage.costs.record.0 * records as u32);
        while let Some(effect) = self.node.next_effect() {
            match effect {
                Effect::Response(rpc, response) => network.response_rpc(stage, rpc, response),
                Effect::Report(rpc) => {
                    network.response_rpc(stage, rpc, message::encode(&Response::Reported(Report::default())))
                }
                Effect::ReadConfiguration => self.ask_store(stage, None),
                Effect::SwapConfiguration(value) => self.ask_store(stage, Some(value)),
                Effect::Prefault(..) => {
                    self.prefaulting_until = stage.now + stage.dice.up_to(stage.weather.touch)
                }
                Effect::Release(_) => {}
                Effect::Exit => self.has_left = true,
                other => {
                    return Err(format!("no simulated client asks for anything that leads to {other:?}"));
                }
            }
        }
        if self
            .outbox
            .frames()
            .any(|(header, _)| header.kind == Header::RPC && header.key != Header::PRIORITY)
        {
            return Err(format!("{:?} made a call that clients could crowd out", self.id));
        }
        network.send(stage, self.id, &mut self.outbox);
        stage.set_alarm(self.id, wake.min(now + Duration::from_secs(1)));
        Ok(())
    }
}
