//! Makes the calls that a node's [`Knocks`] ask for. Those carry nothing but their handshakes, so they need no link.

use super::Network;
use super::paths::machine_of;
use super::stalls::STANDBY_TRIPS;
use crate::stage::{Health, ProcessId, Stage};
use farline_protocol::Time;
use farline_protocol::node::{Knocks, Node};
use farline_transport::SILENCE_LIMIT;
use std::net::SocketAddr;

#[derive(Debug, Default)]
pub struct Knocker {
    knocks: Knocks,
    /// Each with the time at which it was sent.
    calls: Vec<(SocketAddr, Time)>,
}

impl Network {
    /// `caller` has sent a scout over `bridge`.
    pub(super) fn ask_for_bridge(
        &mut self,
        stage: &Stage,
        caller: ProcessId,
        bridge: SocketAddr,
        sought: SocketAddr,
    ) {
        if let Some(node) =
            self.takes_call(stage, caller, bridge).filter(|_| machine_of(bridge) != machine_of(sought))
        {
            self.knockers.entry(node).or_default().knocks.begin(sought);
        }
    }

    fn takes_call(&self, stage: &Stage, caller: ProcessId, address: SocketAddr) -> Option<ProcessId> {
        let node = self.listeners.get(&address).copied();
        node.filter(|&node| {
            stage[node].agent_runs() && self.paths.reach(stage[caller].machine, machine_of(address))
        })
    }

    /// To be called before each of a node's turns.
    pub fn knock(&mut self, stage: &mut Stage, id: ProcessId, node: &mut Node) {
        let Knocker { mut knocks, mut calls } = std::mem::take(self.knockers.entry(id).or_default());
        calls.retain(|&(address, sent)| {
            let is_answered = self.takes_call(stage, id, address).is_some_and(|callee| {
                let drag = if let Health::Slow(by) = stage[callee].health { by / 2 } else { Time::ZERO };
                stage.now >= sent + STANDBY_TRIPS * 2 * stage.weather.latency + drag
            });
            if is_answered {
                stage.diary.count("fabric: knock answered");
                knocks.on_answer(address);
            }
            !is_answered && stage.now < sent + SILENCE_LIMIT
        });
        calls
            .extend(node.knock(stage.clock(id), &mut knocks).into_iter().map(|address| (address, stage.now)));
        self.knockers.insert(id, Knocker { knocks, calls });
    }
}
