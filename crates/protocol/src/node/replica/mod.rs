//! A member's part in the cluster, and the commit loop: take a cut, apply it, log it, and say so.
//!
//! `spare` is about whole records on members that have no replica of them. `epochs` is what happens between two maps,
//! and `tail` and `levelling` what that takes besides where members may lag. From a seal until the next map, and while it trails or catches up,
//! a member admits no key. So nothing of an earlier epoch touches its memory, and no client hears from it.

mod budget;
mod epochs;
mod feeding;
mod inspection;
mod levelling;
mod loading;
mod remnants;
mod spare;
mod tail;

use crate::Time;
use crate::map::{Floors, Inventory, Map, Opened};
use crate::model::activity::Activity;
use crate::model::ids::{CutNumber, Epoch, MemberIndex};
use crate::model::job::StateId;
use crate::model::metadata::{Cut, Metadata};
use crate::model::rescued::Rescued;
use crate::node::acknowledgements::Acknowledgements;
use crate::node::applier::Applier;
use crate::node::context::{Role, RpcId, SPARE_ADDRESS_BYTES, Settings, Shared, purpose};
use crate::node::recovery::Recovery;
use crate::node::recovery::foresight::Foresight;
use crate::node::recovery::handed::Handed;
use crate::node::recovery::images::Images;
use crate::node::recovery::log::{Log, Outlook};
use crate::node::recovery::tail_copy::TailCopies;
use crate::node::sequencer::{Legacy, Sequencer};
use crate::node::store::Tables;
use crate::wire::fetching::CopyQuestion;
use crate::wire::layout::control;
use crate::wire::listening::Listener;
use crate::wire::log::{self, LogRequest, LogResponse};
use crate::wire::message::{ClientMetadata, Command, CutMessage, Fence, Rejection, Response, Version};
use crate::wire::stocktaking::StockQuestion;
use crate::wire::tags::Label;
use farline_verbs::rules::Rule;
use farline_verbs::{Memory, Outbox, Region};
use levelling::Levelling;
use std::io;
use std::sync::Arc;

/// About the most that one response has of the log. Replaying that takes a few milliseconds.
const LOG_RESPONSE_BYTES: u64 = 1 << 20;

/// What runs only while an active member takes part in an epoch.
#[derive(Debug)]
struct Serving {
    sequencer: Option<Sequencer>,
    /// The sequencer's RPCs, each of which gets its response when its cut has been applied.
    awaiting: Vec<(RpcId, CutNumber)>,
    acknowledgements: Acknowledgements,
    /// Whether it has put its last step off, so that some responses could leave.
    has_yielded: bool,
    foresight: Foresight,
}

/// What a node has while the map includes it.
#[derive(Debug)]
struct Membership {
    role: Role,
    applier: Applier,
    log: Log,
    images: Images,
    recovery: Recovery,
    serving: Option<Serving>,
    /// The last cut that the sequencer's probes have shown to have settled, or else the last before this epoch.
    settled: CutNumber,
    /// The last cut of this epoch that was too large for the configuration store.
    previewed: Option<Cut>,
}

/// P13: tables that its disk fills. No key admits anybody to them, and their map opens only once they are whole.
#[derive(Debug)]
struct Loaded {
    map: Arc<Map>,
    me: MemberIndex,
    metadata: Metadata,
    tables: Tables,
}

#[derive(Debug)]
pub struct Replica {
    memory: Memory,
    settings: Settings,
    /// R10: it ignores every step of an earlier epoch than this.
    pub sealed: Epoch,
    /// The maps up to this epoch are of a cluster that is gone. Its other nodes may not know that yet.
    wiped: Epoch,
    /// The last map that it knows of.
    pub opened: Option<Arc<Opened>>,
    membership: Option<Membership>,
    /// The metadata with which it is to begin an epoch that has been proposed.
    settled: Option<(Epoch, Metadata)>,
    /// The images with which it is to stand in for some shards in such an epoch.
    handed: Option<(Epoch, Handed)>,
    /// The records that count as rescued in such an epoch, as far as their names have come.
    rescued: Rescued,
    levelling: Levelling,
    loaded: Option<Loaded>,
    tail_copies: Option<TailCopies>,
    legacy: Option<Legacy>,
    /// No shard needs its log up to this cut.
    pub floor: CutNumber,
}

fn not_now(reason: &str) -> Response {
    Response::NotNow(reason.into())
}

impl Membership {
    /// Applies some more of the committed cut, if there is one, and returns whether that finished it.
    fn step(&mut self, shared: &mut Shared) -> io::Result<bool> {
        let is_finished = self.applier.step(shared, &self.role)?;
        if is_finished {
            let cut = self.applier.metadata.cut;
            let chunks = self.applier.take_chunks(shared, &self.role);
            chunks
                .iter()
                .for_each(|(shard, chunk)| self.images.apply(&self.role, &mut self.applier, *shard, chunk));
            self.images.in_place.advance(cut);
            self.log.append(&self.role, cut, chunks.into_iter());
        }
        Ok(is_finished)
    }

    /// Whether responses are ready, and are to leave before the next step. Under load that takes milliseconds, and other members' cuts or
    /// this machine's writers wait for them. It is put off for one turn only.
    fn yields(&mut self, shared: &mut Shared) -> bool {
        let Some(Serving { acknowledgements, has_yielded, .. }) = &mut self.serving else { return false };
        acknowledgements.drive(shared);
        *has_yielded = !*has_yielded
            && !shared.effects.is_empty()
            && self.applier.is_applying()
            && self.applier.are_cuts_large();
        shared.wake = if *has_yielded { shared.now } else { shared.wake };
        *has_yielded
    }

    /// What counts against its budget for the log.
    fn log_bytes(&self) -> u64 {
        self.log.bytes + self.images.bytes()
    }

    /// The last cut that every active member is known to have, so that not even a salvage can lose it.
    fn last_safe_cut(&self) -> CutNumber {
        self.settled.max(self.applier.tail.latest().map_or(self.settled, |cut| cut.settled))
    }
}

impl Replica {
    pub fn new(memory: Memory, settings: Settings) -> Replica {
        let (sealed, floor) = (Epoch(0), CutNumber(0));
        Replica {
            memory,
            settings,
            sealed,
            wiped: Epoch(0),
            opened: None,
            membership: None,
            settled: None,
            handed: None,
            rescued: Rescued::default(),
            levelling: Levelling::default(),
            loaded: None,
            tail_copies: None,
            legacy: None,
            floor,
        }
    }

    pub fn map(&self) -> Option<&Arc<Map>> {
        self.opened.as_ref().map(|opened| &opened.map)
    }

    pub fn is_sealed(&self) -> bool {
        self.map().is_none_or(|map| map.epoch < self.sealed)
    }

    /// Whether `epoch` is the last that it has been sealed for, and has yet to open.
    fn is_sealed_for(&self, epoch: Epoch) -> bool {
        epoch == self.sealed && self.is_sealed()
    }

    pub fn metadata(&self) -> Option<&Metadata> {
        self.membership.as_ref().map(|membership| &membership.applier.metadata)
    }

    /// Whether it has the metadata with which this epoch began, or a later one.
    pub fn has_metadata(&self) -> bool {
        self.membership.as_ref().is_some_and(|it| it.applier.metadata.cut >= it.role.map.began)
    }

    /// The last cut that it has made, stored or applied.
    pub fn latest_cut(&self) -> Option<CutNumber> {
        let applier = &self.membership.as_ref()?.applier;
        Some(applier.tail.latest().map_or(applier.metadata.cut, |cut| cut.number))
    }

    pub fn sequencer(&mut self) -> Option<&mut Sequencer> {
        self.membership.as_mut()?.serving.as_mut()?.sequencer.as_mut()
    }

    /// Its membership, if that is in this very map.
    fn under(&mut self, cluster: u64, epoch: Epoch) -> Option<&mut Membership> {
        self.membership.as_mut().filter(|it| (it.role.map.cluster, it.role.map.epoch) == (cluster, epoch))
    }

    pub fn inventory(&self) -> Inventory {
        let mut inventory = Inventory::default();
        if let Some(membership @ Membership { role, log, recovery, .. }) = &self.membership {
            recovery.list(&mut inventory);
            let mut outlook = if self.is_sealed() { Outlook::Sealed } else { Outlook::GoesOn };
            if self.is_behind() && Rule::E7.holds() {
                membership.list_replicas_as_behind(&mut inventory);
                outlook = Outlook::Behind;
            }
            log.list(role, outlook, &mut inventory);
        }
        inventory
    }

    /// Whether a replica that is to be brought up to date here makes no progress, or updates wait for images.
    pub fn is_stalled(&self, now: Time) -> bool {
        self.membership.as_ref().is_some_and(|Membership { recovery, serving, .. }| {
            recovery.is_stalled(now)
                || serving.as_ref().is_some_and(|it| it.foresight.fetcher.is_stalled(now))
        })
    }

    /// Those figures that follow from its place in the map.
    pub fn standing(&self) -> Activity {
        let Some(membership @ Membership { role, applier, recovery, serving, .. }) = &self.membership else {
            return Activity::default();
        };
        let shard_bytes: u64 = applier.tables.shapes().map(|shape| shape.shard_bytes()).sum();
        Activity {
            epoch: (serving.is_some() || !role.is_active).then_some(role.map.epoch.0),
            trailing: role.map.cause(role.me).map(|cause| cause.name().into()),
            takes_updates: role.takes_updates,
            short_shards: role.short_shards as u64,
            table_bytes: shard_bytes.saturating_mul(role.shard_count),
            rebuild_left_bytes: recovery.uncopied_bytes(&applier.tables),
            log_bytes: membership.log_bytes(),
            tables: applier.tables.totals(&applier.metadata),
            ..serving.as_ref().and_then(|it| Some(it.sequencer.as_ref()?.activity(role))).unwrap_or_default()
        }
    }

    pub fn describe(&self, known: Option<Version>) -> Response {
        let Some(Membership { role, applier, serving: Some(_), .. }) = &self.membership else {
            return not_now("the node is waiting for a map in which it is active");
        };
        if Some(((role.map.history, role.map.epoch), applier.metadata.table_changes)) > known {
            Response::Described(ClientMetadata::new(&role.map, &applier.metadata))
        } else {
            Response::NoNews
        }
    }

    /// Whether it knows that a restore has taken the place of this state, in this cluster or by founding it.
    pub fn has_discarded(&self, state: StateId) -> bool {
        self.map().is_some_and(|map| !state.is_of_cluster(map.cluster))
            || self.metadata().is_some_and(|metadata| metadata.has_discarded(state.cut))
    }

    /// Another process at the sequencer's address has another clock, and is no member of that map.
    pub fn tell_time(&mut self, now: Time, cluster: u64, epoch: Epoch) -> Response {
        match self.under(cluster, epoch) {
            Some(Membership { role, .. }) if role.me == role.map.sequencer() => Response::clock(now),
            _ => not_now("the node is not the sequencer of that epoch"),
        }
    }

    /// Whether it could take on tables of so many bytes, and still have addresses for all else that it may need.
    pub fn try_address_space(&self, shared: &Shared, bytes: u64) -> Response {
        let spare_bytes = self.settings.log_bytes.saturating_add(SPARE_ADDRESS_BYTES);
        if Region::would_fit(bytes.saturating_add(spare_bytes)) {
            return Response::Done;
        }
        Response::Rejected(Rejection::TooLarge(format!(
            "node {} is short of address space: it needs {} MiB more for whole tables, though it holds only its share, \
             and {} MiB to spare; raise its `ulimit -v`, or let its kernel overcommit memory",
            shared.me.address,
            bytes.div_ceil(1 << 20),
            spare_bytes >> 20
        )))
    }

    pub fn command(
        &mut self,
        shared: &Shared,
        rpc: RpcId,
        command: Command,
        fence: Option<Fence>,
    ) -> Option<Response> {
        let Some(sequencer) = self.sequencer() else { return Some(not_now("the node is not the sequencer")) };
        sequencer.command(shared.now, rpc, command, fence)
    }

    /// Stores a cut, and applies it if `rpc` is to be told of that. `None` means that the response comes then.
    pub fn take_cut(
        &mut self,
        shared: &mut Shared,
        message: CutMessage,
        rpc: Option<RpcId>,
    ) -> Option<Response> {
        let CutMessage { cluster, epoch, cut, closed } = message;
        // R10: an RPC has no key to revoke, so this is what keeps an earlier epoch's cuts out.
        let Some(Membership { role, applier, serving: Some(serving), .. }) = self.under(cluster, epoch)
        else {
            return Some(not_now("the node is not serving in that epoch"));
        };
        let number = cut.number;
        if !role.map.makes_cuts() {
            applier.repeat_last_cut(shared, role, &cut);
            return Some(Response::Done);
        }
        serving.acknowledgements.learn(closed, role.map.began);
        if !applier.store(role, cut) {
            return Some(not_now("that cut does not follow from what the node has applied"));
        }
        serving.acknowledgements.hold(applier.tail.latest());
        let Some(rpc) = rpc else { return Some(Response::Done) };
        applier.commit(number);
        serving.awaiting.push((rpc, number));
        None
    }

    /// `None` means that the response comes later.
    pub fn listen(&mut self, shared: &mut Shared, rpc: RpcId, listener: Listener) -> Option<Response> {
        match self.under(listener.map.0, listener.map.1).and_then(|it| it.serving.as_mut()) {
            Some(serving) => serving.acknowledgements.listen(shared, rpc, listener),
            None => Some(not_now("the node is not serving in that epoch")),
        }
    }

    pub fn learn_closed(&mut self, (cluster, epoch): (u64, Epoch), cut: CutNumber) -> Response {
        if let Some(Membership { role, serving: Some(serving), .. }) = self.under(cluster, epoch) {
            serving.acknowledgements.learn(cut, role.map.began);
        }
        Response::Done
    }

    pub fn preview(&mut self, CutMessage { cluster, epoch, cut, .. }: CutMessage) -> Response {
        let Some(Membership { previewed, serving: Some(_), .. }) = self.under(cluster, epoch) else {
            return not_now("the node is not serving in that epoch");
        };
        if previewed.as_ref().is_none_or(|earlier| earlier.number < cut.number) {
            *previewed = Some(cut);
        }
        Response::Done
    }

    /// E3: it needs no key, so a seal changes nothing. The copies go when the next map is opened.
    pub fn give_copies(&mut self, question: &CopyQuestion) -> Response {
        match self.under(question.cluster, question.epoch) {
            Some(membership) => Response::Copies(question.answer(&membership.applier.inboxes)),
            None => not_now("the node has another map"),
        }
    }

    pub fn take_stock(&mut self, question: StockQuestion) -> Response {
        let membership = self.under(question.map.0, question.map.1);
        let serving =
            membership.filter(|it| it.serving.is_some() && it.role.served.contains(&question.shard));
        let store = serving.and_then(|it| it.applier.tables.get(question.table));
        let stock = store.and_then(|store| question.answer(store.shape, &store.region));
        stock.map_or_else(|| not_now("the node does not serve those records in that epoch"), Response::Stock)
    }

    pub fn serve_log(&mut self, request: LogRequest) -> Response {
        let Some(membership) = self.under(request.cluster, request.epoch) else {
            return not_now("the node has another map");
        };
        // A member that trails has no say in how the epoch ends, so it is given nothing that could still be undone.
        let (safe, trails) = (membership.last_safe_cut(), request.table_changes.is_some());
        let until = if trails { request.until.min(safe) } else { request.until };
        let Membership { role, applier, log, images, .. } = membership;
        let (tables, mut room_bytes) = (&applier.tables, LOG_RESPONSE_BYTES);
        let is_news = request.table_changes.is_some_and(|known| known < tables.changes);
        if is_news && applier.tables_changed_in > safe {
            return not_now("the tables have changed in a cut that has yet to settle");
        }
        let piece = |cursor: log::Cursor, room_bytes: &mut u64| {
            let exists = cursor.shard.index() < role.map.shards.len();
            let piece = exists.then(|| log.piece(role, cursor, until, room_bytes))?;
            piece.or_else(|| log.condensed_piece((images, tables), cursor, until, room_bytes))
        };
        let fetched = request.cursors.iter().map(|&cursor| piece(cursor, &mut room_bytes));
        let (metadata, names) = (&applier.metadata, applier.metadata.rescued.edition());
        let can_use = |edition: &_| metadata.cut == role.map.began && (names == *edition || names.pages == 0);
        Response::Log(LogResponse {
            metadata: request.wants_metadata.filter(can_use).map(|_| metadata.clone().into()),
            tables: is_news.then(|| (tables.changes, tables.shapes().collect())),
            pieces: fetched.chain(request.inquiries.iter().map(|&cursor| piece(cursor, &mut 0))).collect(),
        })
    }

    /// C5: drops what the sequencer of this map has found to be of no more use. A member that is sealed has said
    /// what it has, and must keep it.
    pub fn trim(&mut self, floors: &Floors) {
        if !self.is_sealed()
            && let Some(Membership { role, log, images, settled, .. }) = &mut self.membership
        {
            *settled = floors.closed.max(*settled);
            log.trim(role, floors);
            images.trim(floors);
            if log.bytes + images.bytes() >= self.settings.log_bytes / 2 {
                log.condense(role, floors);
            }
            self.floor = floors.lowest();
        }
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, words: Option<&[u64]>) {
        if let purpose::COPY | purpose::LOG = label.purpose {
            self.membership.iter_mut().for_each(|it| it.recovery.on_response(shared.clock.now, label, words));
        } else if label.purpose == purpose::TAIL {
            self.tail_copies.iter_mut().for_each(|copies| copies.on_response(shared.now, label, words));
        } else if label.purpose == purpose::IMAGE {
            let serving = self.membership.iter_mut().flat_map(|membership| &mut membership.serving);
            serving.for_each(|serving| serving.foresight.fetcher.on_response(label, words));
        } else if label.purpose == purpose::FETCH {
            for Membership { applier, .. } in self.membership.iter_mut() {
                applier.fetched.on_response(shared.clock.now, &applier.metadata, label, words);
            }
        } else if let Some(sequencer) = self.sequencer() {
            sequencer.on_response(shared, label, words);
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, outbox: &mut Outbox) -> io::Result<()> {
        self.drive_cuts(shared, outbox)?;
        self.drive_tail(shared, outbox);
        Ok(())
    }

    /// The commit loop.
    fn drive_cuts(&mut self, shared: &mut Shared, outbox: &mut Outbox) -> io::Result<()> {
        let is_sealed = self.is_sealed();
        let Some(membership) = &mut self.membership else { return Ok(()) };
        let has_finished_a_cut = !membership.yields(shared) && membership.step(shared)?;
        membership.applier.fetch(shared, &membership.role, outbox);
        // Well before half, at which members are replaced for the sake of the log.
        let is_room_short = membership.log_bytes() >= self.settings.log_bytes / 4;
        let room_ahead_bytes = if membership.log_bytes() < self.settings.log_bytes / 2 {
            self.settings.log_bytes / 16
        } else {
            0
        };
        let Membership { role, applier, images, recovery, serving, .. } = membership;
        if let Some(Serving { sequencer, awaiting, acknowledgements, foresight, .. }) = serving {
            foresight.drive(shared, role, applier, (images, room_ahead_bytes), outbox);
            for (rpc, _) in awaiting.extract_if(.., |(_, cut)| *cut <= applier.metadata.cut) {
                shared.respond(rpc, &Response::Done);
            }
            if let Some(sequencer) = sequencer {
                sequencer.drive(shared, role, applier, outbox);
                acknowledgements.hold(applier.tail.latest());
                let (closed, settled) = sequencer.progress(role);
                acknowledgements.learn(closed, settled);
                acknowledgements.drive(shared);
            }
            applier.plan_ahead(shared, role);
        }
        // The tables must stand still while a cut is half applied, and a cut should not wait for this. But a slow
        // member may never be without one.
        if has_finished_a_cut || !applier.is_applying() {
            feeding::between_cuts(shared, role, applier, recovery, serving.is_some());
            recovery.drive(shared, role, is_sealed, applier, &images.in_place, outbox)?;
            applier.tables.discard_some(shared, |shard| !images.in_place.terms(shard).is_empty());
            // A stand-in that is being handed images goes by where its own are.
            if !is_sealed {
                images.move_some(shared, &applier.tables, is_room_short);
            }
            images.drop_some(shared, &applier.tables);
        }
        self.serve_if_ready(shared)
    }

    /// C4: an active member takes part in its epoch once it has every cut before that.
    fn serve_if_ready(&mut self, shared: &mut Shared) -> io::Result<()> {
        let is_sealed = self.is_sealed();
        let Some(Membership { role, applier, recovery, serving: serving @ None, .. }) = &mut self.membership
        else {
            return Ok(());
        };
        let has_metadata = role.is_active && applier.metadata.cut == role.map.began;
        if !has_metadata || !recovery.hand_over_serving_replicas(role) || is_sealed {
            return Ok(());
        }
        applier.control.store(control::APPLIED, role.map.began.0);
        applier.grants_keys = true;
        let opened = self.opened.as_deref().filter(|_| role.map.sequencer() == role.me);
        let sequencer =
            opened.map(|it| Sequencer::new(shared, role, it, applier, &self.settings, self.legacy.take()));
        let mut acknowledgements = Acknowledgements::new(role.map.began);
        if sequencer.is_some() {
            acknowledgements.publish_in(&applier.control, &self.memory)?;
        }
        let (awaiting, foresight) = Default::default();
        *serving = Some(Serving { sequencer, awaiting, acknowledgements, has_yielded: false, foresight });
        self.memory.grant(role.map.member_key());
        self.memory.grant(role.map.reader_key());
        shared.wake = shared.now;
        Ok(())
    }

    /// The latest cut of its epoch that it holds, if it is active.
    pub fn held_cut(&self) -> Option<&Cut> {
        self.membership.as_ref().filter(|it| it.role.is_active)?.applier.tail.latest()
    }

    /// The metadata as it will be after those of the `cuts` that follow from what this node has applied.
    pub fn metadata_after(&self, cuts: &[Cut]) -> Option<Metadata> {
        let Membership { role, applier, .. } = self.membership.as_ref()?;
        let mut metadata = applier.metadata.clone();
        for cut in cuts {
            if metadata.can_take(cut, &role.map) {
                metadata.take(cut);
            }
        }
        // That packs the sessions' outcomes, so that it fits in a message.
        metadata.evict_all();
        Some(metadata)
    }
}
