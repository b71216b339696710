//! How nodes find each other: each adds itself to the register, and the last one draws the map.

use super::{Effect, Shared};
use crate::Time;
use crate::ids::MemberIndex;
use crate::map::{Map, Member, Registered};
use std::io;
use std::time::Duration;

#[derive(Debug)]
pub struct Founding {
    me: Member,
    founders: usize,
    /// `None` while the register has been asked.
    next_look: Option<Time>,
    map: Option<Map>,
}

impl Founding {
    pub fn new(me: Member, founders: usize) -> Founding {
        Founding { me, founders, next_look: Some(Time::ZERO), map: None }
    }

    pub fn register_holds(&mut self, shared: &mut Shared, registered: Option<Registered>) {
        match registered {
            Some(Registered { opened: Some(map), .. }) => self.map = Some(map),
            Some(mut registered) if !registered.founders.contains(&self.me) => {
                // An earlier process at this address is gone.
                registered.founders.retain(|founder| founder.address != self.me.address);
                registered.founders.push(self.me.clone());
                if registered.founders.len() >= self.founders {
                    registered.opened =
                        Some(Map::first(shared.random.u64(..), std::mem::take(&mut registered.founders)));
                }
                shared.effects.push_back(Effect::SwapRegister(Box::new(registered)));
            }
            _ => self.next_look = Some(shared.now + Duration::from_millis(shared.random.u64(10..50))),
        }
    }

    pub fn drive(&mut self, shared: &mut Shared) -> io::Result<Option<(Map, MemberIndex)>> {
        if self.next_look.take_if(|&mut moment| shared.is_due(moment)).is_some() {
            shared.effects.push_back(Effect::ReadRegister);
        }
        let Some(map) = self.map.take() else { return Ok(None) };
        let me = map
            .index_of(self.me.id)
            .ok_or_else(|| io::Error::other("the cluster was founded without this node"))?;
        Ok(Some((map, me)))
    }
}
