//! Each node adds itself to the configuration store, and the last one draws the first map.
//!
//! Only one swap can succeed at a time. So in a large cluster the founders spread their tries out, look
//! seldom, and are told of the first map by the node that draws it.

use super::{Reconfiguration, UNPACED_MAX};
use crate::map::Map;
use crate::node::context::Shared;
use crate::node::detector::announce;
use crate::node::replica::Replica;
use crate::timing::{SPACING, TICK};
use farline_verbs::Outbox;
use std::io;
use std::sync::Arc;
use std::time::Duration;

/// A wait that spreads the requests of so many nodes out.
fn stagger(shared: &mut Shared, nodes: usize) -> Duration {
    if nodes == 0 { Duration::ZERO } else { SPACING * shared.random.u32(..nodes as u32) }
}

impl Reconfiguration {
    /// How many founders there are beyond those that need no pacing.
    fn crowd(&self) -> usize {
        self.founders.saturating_sub(UNPACED_MAX)
    }

    pub(super) fn await_first_map(&mut self, shared: &mut Shared) {
        let interval = 2 * TICK + stagger(shared, self.crowd());
        self.poll(shared, interval);
    }

    /// The configuration store holds no map. An operator who clears it, to restore a checkpoint, brings every node back here.
    pub(super) fn found(&mut self, shared: &mut Shared, replica: &mut Replica) -> io::Result<()> {
        if self.detector.as_ref().is_some_and(|detector| detector.map.epoch > self.known.proposed) {
            // The configuration store's answer was overtaken by the first map.
            return Ok(());
        }
        (self.detector, self.proposal, self.obstacle) = (None, None, None);
        replica.wipe(shared)?;
        let has_just_tried = std::mem::take(&mut self.is_enrolling);
        if self.known.founders.iter().any(|founder| founder.id == shared.me.id) {
            return Ok(());
        }
        let rivals = self.crowd().saturating_sub(self.known.founders.len());
        if has_just_tried && rivals > 0 {
            self.next_poll = shared.now + stagger(shared, rivals);
            return Ok(());
        }
        let mut configuration = self.known.clone();
        // An earlier process at this address is gone.
        configuration.founders.retain(|founder| founder.address != shared.me.address);
        configuration.founders.push(shared.me.clone());
        if configuration.founders.len() >= self.founders {
            configuration.open_first_map(shared.random.u64(..));
        }
        self.is_enrolling = true;
        self.swap(shared, configuration);
        Ok(())
    }

    /// The configuration store holds a map.
    pub(super) fn end_bootstrap(&mut self, outbox: &mut Outbox, opened: &Arc<Map>) {
        if std::mem::take(&mut self.is_enrolling) && self.crowd() > 0 {
            announce(outbox, opened, opened.members.iter().map(|member| member.address));
        }
    }
}
