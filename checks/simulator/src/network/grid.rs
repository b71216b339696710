//! A model of two hops, for racing them against direct sweeps in a fleet with no faults.
//!
//! `XGROUP` machines form a group. A request goes to one machine of its agent's group, which passes it on, and gathers the
//! responses. Three give planes, and the root of the members a grid. Sweeps are `XSWEEP` µs apart, and `XINNER` within a group.

use super::link::{Homeward, LinkId, Outward};
use super::meter::Load;
use super::metering::Weighed;
use super::{LinkEvent, Network};
use crate::stage::{Event, Machine, Stage};
use farline_protocol::Time;
use std::collections::BTreeMap;
use std::sync::LazyLock;

fn setting(name: &str) -> u64 {
    std::env::var(name).map_or(0, |it| it.parse().unwrap())
}
static GROUP: LazyLock<u64> = LazyLock::new(|| setting("XGROUP"));
static GAPS: LazyLock<[u64; 3]> = LazyLock::new(|| [setting("XSWEEP"), setting("XINNER"), 1]);
static DIRECT: LazyLock<u64> = LazyLock::new(|| setting("XDIRECT"));

#[derive(Debug)]
pub enum Parcel {
    Out(Outward),
    Home(Homeward),
}
type Parcels = Vec<(LinkId, Parcel)>;

#[derive(Debug, Default)]
pub struct Grid {
    pub witnesses: Vec<Machine>,
    pub count: u16,
    waiting: BTreeMap<(Machine, usize), BTreeMap<Machine, Parcels>>,
    flying: BTreeMap<u64, (Machine, usize, Parcels)>,
    serial: u64,
}

impl Grid {
    pub fn carries(&self, [near, far]: [Machine; 2]) -> bool {
        *GROUP > 0 && self.count > 0 && near != far && !(*DIRECT > 0 && self.witnesses.contains(&far))
    }

    fn via(&self, [near, far]: [Machine; 2]) -> Machine {
        let size = *GROUP as u16;
        let first = (far.0 - 256) / size * size;
        if (near.0 - 256) / size * size == first {
            return near;
        }
        let size = size.min(self.count - first);
        let candidates = (0..size)
            .map(|it| Machine(256 + first + (near.0 + it + if it > 0 { near.0 / size } else { 0 }) % size));
        candidates.into_iter().find(|it| !self.witnesses.contains(it)).unwrap_or(far)
    }
}

impl Network {
    pub(super) fn pass_on(&mut self, stage: &mut Stage, at: Machine, link: LinkId, parcel: Parcel) {
        let ends @ [near, far] = self.links[link].ends(stage);
        let via = self.grid.via(ends);
        let (next, class) = match parcel {
            Parcel::Out(Outward::Request(request)) if at == far => {
                let (callee, queue) = (self.listeners[&self.links[link].address], request.queue);
                self.links[link].callee = Some(callee);
                self.accept(stage, callee, request);
                return self.handle(stage, LinkEvent::Serve(queue));
            }
            Parcel::Home(frame) if at == near => return self.deliver(stage, link, frame),
            Parcel::Out(_) if at == via => (far, 1),
            Parcel::Out(_) => (via, 0),
            Parcel::Home(_) if at == via => (near, 0),
            Parcel::Home(_) => (via, 2),
        };
        let waiting = self.grid.waiting.entry((at, class)).or_default();
        if waiting.is_empty() {
            let (gap, now) = (GAPS[class], stage.now.as_micros() as u64);
            let due = now + gap - (now + u64::from(at.0) * 7919) % gap;
            stage.schedule(Time::from_micros(due), Event::Link(LinkEvent::Sweep(at, class)));
        }
        waiting.entry(next).or_default().push((link, parcel));
    }

    pub(super) fn sweep(&mut self, stage: &mut Stage, at: Machine, class: usize) -> bool {
        for (next, parcels) in self.grid.waiting.remove(&(at, class)).unwrap_or_default() {
            let bytes = parcels.iter().map(|(_, parcel)| match parcel {
                Parcel::Out(frame) => frame.real_bytes(stage),
                Parcel::Home(frame) => frame.real_bytes(stage),
            });
            let bytes: usize = bytes.sum();
            let kind = self.meter.named("relayed", "in two hops");
            self.meter.count(
                kind,
                [at, next],
                Load { frames: parcels.len() as u64, messages: 1, bytes: bytes as u64 },
            );
            let left = stage.work(at, stage.costs.of_traffic(1, bytes));
            let arrival = left + stage.site.as_ref().unwrap().crossing(at, next, stage.now);
            self.grid.serial += 1;
            self.grid.flying.insert(self.grid.serial, (next, bytes, parcels));
            let last = self.last_arrivals.entry((at, next)).or_default();
            *last = arrival.max(*last + Time::from_nanos(1));
            stage.schedule(*last, Event::Link(LinkEvent::Hop(self.grid.serial)));
        }
        true
    }

    pub(super) fn arrive(&mut self, stage: &mut Stage, serial: u64) -> bool {
        let (at, bytes, parcels) = self.grid.flying.remove(&serial).unwrap();
        stage.work(at, stage.costs.of_traffic(1, bytes));
        parcels.into_iter().for_each(|(link, parcel)| self.pass_on(stage, at, link, parcel));
        true
    }
}
