//! Links lag and are reset, and machines are cut off from each other.

use super::script::{Caller, LinkPart, Mishap, Others, Span, Traffic, Victim};
use super::{Remedy, Struck};
use crate::Violation;
use crate::network::paths::{Barrier, REGISTER, WORKERS, machine_of};
use crate::network::{LinkId, Spoiling};
use crate::stage::Machine;
use crate::world::World;
use std::time::Duration;

/// What stands between a machine that is cut off and another.
fn barriers(stops: Traffic, near: Machine, far: Machine) -> Vec<Barrier> {
    match stops {
        Traffic::Everything => vec![Barrier::Packets(near, far), Barrier::Packets(far, near)],
        Traffic::PacketsOut => vec![Barrier::Packets(near, far)],
        Traffic::PacketsIn => vec![Barrier::Packets(far, near)],
        Traffic::LinksOut => vec![Barrier::Links(near, far)],
        Traffic::LinksIn => vec![Barrier::Links(far, near)],
        Traffic::CallsOut => vec![Barrier::Calls(near, far)],
        Traffic::CallsIn => vec![Barrier::Calls(far, near)],
    }
}

impl World {
    fn find_link(&self, from: Caller, to: usize) -> Option<LinkId> {
        let caller = match from {
            Caller::Node(number) => self.find(Victim::Node(number)),
            Caller::Worker(number) => self.find_worker(number),
        };
        self.network.link_between(caller?, *self.numbered_nodes.get(to)?)
    }

    /// A machine can be cut off while its node is down.
    fn find_machine(&self, victim: Victim) -> Option<Machine> {
        match victim {
            Victim::Node(number) => self.numbered_nodes.get(number).copied().map(machine_of),
            role => self.find(role).map(|node| self.stage[node].machine),
        }
    }

    pub(super) fn lag_link(
        &mut self,
        from: Caller,
        to: usize,
        part: LinkPart,
        lasts: Span,
    ) -> Result<Struck, Violation> {
        self.await_link(from, to)?;
        let Some(link) = self.find_link(from, to) else { return Ok(None) };
        let until = self.stage.now + lasts.0;
        self.network.lag(&mut self.stage, link, part, until);
        self.watch.links_failed = true;
        Ok(self.disturb_for("fault: link lags", lasts.0, Remedy::EndLag))
    }

    /// While links flap, a fault waits for the next if this one happens to be down.
    fn await_link(&mut self, from: Caller, to: usize) -> Result<(), Violation> {
        if self.network.flapping > 0 {
            self.run_until(Duration::from_secs(1), |world| world.find_link(from, to).is_some())?;
        }
        Ok(())
    }

    /// One reset is no excuse for dropping a node, so this does not count as links having failed.
    pub(super) fn reset_link(&mut self, from: Caller, to: usize) -> Result<Struck, Violation> {
        self.await_link(from, to)?;
        Ok(self.find_link(from, to).map(|link| {
            self.disturb("fault: link reset");
            self.network.reset(&mut self.stage, link);
        }))
    }

    pub(super) fn spoil_posts(&mut self, victim: Victim, mishap: Mishap, one_in: u32, lasts: Span) -> Struck {
        let node = self.find(victim)?;
        self.network.spoilings.push(Spoiling { node, mishap, one_in, until: self.stage.now + lasts.0 });
        if mishap == Mishap::Vanished {
            self.hurt("fault: node loses posts", self.stage[node].machine);
        } else {
            self.watch.links_failed = true;
        }
        self.disturb_for("fault: posts are spoilt", lasts.0, Remedy::EndLag)
    }

    pub(super) fn lose_peers(&mut self, victim: Victim, peers: &[Machine], lasts: Span) -> Struck {
        let side = [self.find_machine(victim)?];
        self.disturb(match peers {
            [_] => "fault: two machines lose each other",
            _ => "fault: machine loses many peers",
        });
        self.partition(&side, peers, Traffic::Everything, lasts)
    }

    pub(super) fn cut_off(&mut self, nodes: &[Victim], from: &Others, stops: Traffic, lasts: Span) -> Struck {
        let side: Vec<_> = nodes.iter().map(|&node| self.find_machine(node)).collect::<Option<_>>()?;
        let machines = (0..self.plan.nodes_max).map(Machine::numbered).chain([WORKERS]);
        let others: Vec<_> = match from {
            Others::All => machines.chain([REGISTER]).collect(),
            Others::AllButRegister => machines.collect(),
            Others::Only(some) => some.clone(),
        };
        let what = match (from, stops) {
            (Others::Only(_), Traffic::Everything) => "fault: machine cut off from some",
            (_, Traffic::Everything) => "fault: machine cut off",
            _ => "fault: machine cut off one way",
        };
        side.iter().for_each(|&near| self.hurt(what, near));
        // For C3: the workers beside it could go on reading a state that the others have left behind.
        self.stage.diary.add("fault: the sequencer is cut off", nodes.contains(&Victim::Sequencer).into());
        self.partition(&side, &others, stops, lasts)
    }

    fn partition(&mut self, side: &[Machine], others: &[Machine], stops: Traffic, lasts: Span) -> Struck {
        let others = others.iter().filter(|far| !side.contains(far));
        let all = others.flat_map(|&far| side.iter().flat_map(move |&near| barriers(stops, near, far)));
        let partition = self.network.paths.raise(all.collect());
        self.watch.links_failed = true;
        self.heal_at(self.stage.now + lasts.0, Remedy::Reconnect(partition));
        Some(())
    }
}
