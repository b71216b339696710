//! The coordinator's part in a salvage that keeps what the spares have (C8).
//!
//! Before it draws the map, it asks all who have logged a stranded shard for their images of it, and hands those that the
//! stand-in lacks to that. The proposal then tells every node which records those are. So the map opens only when the
//! stand-in has them, and nobody can begin its epoch without their names.

use super::footprint::Footprint;
use crate::Time;
use crate::map::{Loss, Map, Position, Remains, Survey};
use crate::model::ids::{Epoch, MemberIndex};
use crate::model::metadata::Metadata;
use crate::model::rescued::{Rescued, SlotId};
use crate::model::table::Place;
use crate::node::context::{Shared, purpose};
use crate::timing::RETRY_INTERVAL;
use crate::wire::log::Image;
use crate::wire::message::{self, Request, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;

/// One member's images of one shard.
#[derive(Debug)]
struct Errand {
    remains: Remains,
    keeper: MemberIndex,
    /// Where those begin that it has yet to give.
    from: Position,
}

#[derive(Debug)]
pub struct Rescue {
    /// What it was planned for.
    pub remains: Vec<Remains>,
    /// The last of them is under way.
    errands: Vec<Errand>,
    /// What the stand-in has yet to take.
    carried: Vec<Image>,
    /// What the stand-ins have taken.
    taken: Vec<SlotId>,
    footprint: Footprint,
    /// Why it cannot go on, if a stand-in has no room for what is to be carried to it.
    pub shortage: Option<String>,
    /// Once they have taken all: the losses that are left, and the records among those that are rescued.
    outcome: Option<(Vec<Loss>, Rescued)>,
    serial: Option<u32>,
    response: Option<Response>,
    next_try: Time,
}

impl Rescue {
    pub fn new(remains: Vec<Remains>, survey: &Survey) -> Rescue {
        let errands = remains.iter().flat_map(|&remains| {
            survey.members_with_log(remains.loss.from.shard).map(move |keeper| Errand {
                remains,
                keeper,
                from: remains.loss.from,
            })
        });
        Rescue {
            errands: errands.collect(),
            remains,
            carried: Vec::new(),
            taken: Vec::new(),
            footprint: Footprint::default(),
            shortage: None,
            outcome: None,
            serial: None,
            response: None,
            next_try: Time::ZERO,
        }
    }

    pub fn on_response(&mut self, label: Label, response: Option<Response>) {
        if self.serial.take_if(|serial| *serial == label.serial).is_some() {
            self.response = response;
        }
    }

    /// Returns the rescued records, once the stand-ins have them all. It then leaves in the `salvaged` map only the
    /// losses that remain. `metadata` has the last cut of `map` in it, and `epoch` has been proposed.
    pub fn drive(
        &mut self,
        shared: &mut Shared,
        (map, metadata, epoch): (&Map, &Metadata, Epoch),
        salvaged: &mut Map,
        outbox: &mut Outbox,
    ) -> Option<&Rescued> {
        if let Some(response) = self.response.take() {
            self.take(map, metadata, response);
        }
        if self.serial.is_some() || !shared.is_due(self.next_try) {
            return None;
        }
        let (address, request) = match self.errands.last() {
            Some(&Errand { remains, keeper, from }) if self.carried.is_empty() => {
                let request = Request::ListImages { epoch, from, since: remains.logged_after };
                (map.members[keeper.index()].address, request)
            }
            Some(Errand { remains, .. }) => {
                let (member, maps) = (remains.member, (map, &*salvaged));
                self.shortage = self.footprint.shortage(member, &self.remains, maps, metadata.shard_bytes());
                if self.shortage.is_some() {
                    return None;
                }
                let request = Request::TakeImages { epoch, images: self.carried.clone() };
                (salvaged.members[remains.member.index()].address, request)
            }
            None => {
                let (losses, rescued) = self.outcome.get_or_insert_with(|| {
                    let rescued = salvaged.name_rescued(
                        &Vec::from_iter(self.remains.iter().map(|it| it.loss)),
                        std::mem::take(&mut self.taken),
                        metadata,
                        epoch,
                    );
                    (salvaged.losses.clone(), rescued)
                });
                salvaged.losses.clone_from(losses);
                return Some(rescued);
            }
        };
        let tag = tags::tag(purpose::RESCUE, *self.serial.insert(shared.serials.take(purpose::RESCUE)), 0);
        let peer = outbox.peer(address);
        outbox.priority_rpc(peer, tag, &message::encode(&request));
        self.next_try = shared.now + RETRY_INTERVAL;
        None
    }

    fn take(&mut self, map: &Map, metadata: &Metadata, response: Response) {
        let Some(Errand { remains, from, .. }) = self.errands.last_mut() else { return };
        match response {
            Response::Images(mut images) if self.carried.is_empty() => {
                match images.last().map(|image| image.at).filter(|at| at >= from) {
                    Some(last) => *from = Position { offset: last.offset.saturating_add(1), ..last },
                    None => {
                        self.errands.pop();
                        self.next_try = Time::ZERO;
                        return;
                    }
                }
                images.retain(|image @ &Image { at, as_of, .. }| {
                    let place =
                        Place { offset: at.offset, table: at.table, shard: at.shard, record_bytes: 0 };
                    metadata.tables.get(&at.table).is_some_and(|entry| image.fits(entry.shape))
                        && (remains.logged_after..=metadata.cut).contains(&as_of)
                        && remains.loss.covers(at)
                        && !map.losses_but(&metadata.rescued).is_lost(place)
                });
                images.iter().for_each(|image| self.footprint.add(image));
                self.carried = images;
            }
            Response::Done => {
                self.taken.extend(self.carried.drain(..).map(|image| (image.at.table, image.at.offset)));
            }
            _ => return,
        }
        self.next_try = Time::ZERO;
    }
}
