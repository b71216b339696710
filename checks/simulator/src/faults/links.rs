//! Links lag and are reset, and machines are cut off from each other.

use super::{Remedy, Strike};
use crate::Violation;
use crate::dice::{Dice, millis};
use crate::network::paths::{Barrier, REGISTER, WORKERS};
use crate::stage::Machine;
use crate::world::World;
use farline_protocol::Time;

/// How a machine is cut off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Severance {
    Whole,
    OneWay,
    FromSome,
}

/// What stands between a machine that is cut off and another.
type Between = fn(Machine, Machine) -> Vec<Barrier>;

const ONE_WAY: [Between; 4] = [
    |near, far| vec![Barrier::Packets(near, far)],
    |near, far| vec![Barrier::Packets(far, near)],
    |near, far| vec![Barrier::Links(near, far)],
    |near, far| vec![Barrier::Links(far, near)],
];

fn both_ways(near: Machine, far: Machine) -> Vec<Barrier> {
    vec![Barrier::Packets(near, far), Barrier::Packets(far, near)]
}

impl World {
    pub(super) fn lag_link(&mut self, until: Time) {
        let Some(link) = self.network.busy_link(&mut self.stage) else { return };
        self.disturb("fault: link lags", format_args!("{link:?}"));
        self.network.lag(&mut self.stage, link, until);
        self.watch.links_failed = true;
        self.heal_at(until, Remedy::EndLag);
    }

    /// One reset is no excuse for dropping a node, so this does not count as links having failed.
    pub(super) fn reset_link(&mut self) {
        let Some(link) = self.network.busy_link(&mut self.stage) else { return };
        self.disturb("fault: link reset", format_args!("{link:?}"));
        self.network.reset(&mut self.stage, link);
    }

    pub(super) fn flap_links(&mut self, until: Time) {
        self.disturb("fault: links flap", format_args!("until {until:?}"));
        self.network.flapping += 1;
        self.watch.links_failed = true;
        self.heal_at(until, Remedy::EndFlapping);
    }

    /// `how_many` chooses among so many peers.
    pub(super) fn lose_peers(&mut self, what: &'static str, how_many: fn(&mut Dice, usize) -> usize) {
        let Some(near) = self.victim().map(|node| self.stage[node].machine) else { return };
        let dice = &mut self.stage.dice;
        let mut lost: Vec<_> = self.plan.nodes.iter().copied().filter(|&other| other != near).collect();
        dice.shuffle(&mut lost);
        lost.truncate(how_many(dice, lost.len()));
        let until = self.stage.now + dice.time(millis(1000), millis(2000));
        self.disturb(what, format_args!("{near:?} and {lost:?}, until {until:?}"));
        self.partition(lost.into_iter().flat_map(|far| both_ways(near, far)).collect(), until);
    }

    /// Waits are timed from the first of the two, since a large network is always losing some peers.
    pub(super) fn lose_peers_and_crash_two(&mut self) -> Result<(), Violation> {
        let mut both =
            [self.stage.dice.pick(&[Strike::LoseOnePeer, Strike::LoseManyPeers]), Strike::CrashTwo];
        self.stage.dice.shuffle(&mut both);
        self.strike(both[0])?;
        let gap = self.stage.dice.up_to(millis(2000));
        self.run_for(gap)?;
        let struck = self.watch.struck;
        self.strike(both[1])?;
        self.watch.struck = struck;
        self.stage.diary.count("fault: lost peers overlap with two crashes");
        Ok(())
    }

    pub(super) fn cut_off_victims(&mut self, severance: Severance, until: Time) {
        let count = if severance == Severance::Whole && self.stage.dice.one_in(3) { 2 } else { 1 };
        let victims: Vec<_> = (0..count).filter_map(|_| self.victim()).collect();
        let side: Vec<_> = victims.into_iter().map(|node| self.stage[node].machine).collect();
        self.cut_off(&side, severance, until);
    }

    /// Half the time they keep the configuration store.
    pub(super) fn cut_off(&mut self, side: &[Machine], severance: Severance, until: Time) {
        let dice = &mut self.stage.dice;
        let mut others: Vec<_> = (0..self.plan.nodes_max).map(Machine).chain([WORKERS]).collect();
        others.extend(dice.bool().then_some(REGISTER));
        others.retain(|other| !side.contains(other) && (severance != Severance::FromSome || dice.one_in(3)));
        let one_way = ONE_WAY[usize::from(dice.u8(..ONE_WAY.len() as u8))];
        let (what, between): (_, Between) = match severance {
            Severance::Whole => ("fault: machine cut off", both_ways),
            Severance::OneWay => ("fault: machine cut off one way", one_way),
            Severance::FromSome => ("fault: machine cut off from some", both_ways),
        };
        let mut all = Vec::new();
        for &near in side {
            let barriers: Vec<_> = others.iter().flat_map(|&far| between(near, far)).collect();
            self.hurt(what, near, format_args!("{barriers:?}"));
            all.extend(barriers);
        }
        self.partition(all, until);
    }

    fn partition(&mut self, barriers: Vec<Barrier>, until: Time) {
        let partition = self.network.paths.raise(barriers);
        self.watch.links_failed = true;
        self.heal_at(until, Remedy::Reconnect(partition));
    }
}
