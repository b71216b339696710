//! One try at a recovery: it takes an epoch, seals (P11), loads, brings a receipt into force, and opens a map (P13).
//!
//! Any step may be its last. Nothing on the disks is given up before the new cluster has bases of its own.

use super::findings::{Findings, list};
use super::muster::Muster;
use super::verdict::Verdict;
use crate::Time;
use crate::map::{Configuration, Map, Member};
use crate::model::history::History;
use crate::model::ids::{Epoch, MemberIndex, ShardId};
use crate::model::metadata::Metadata;
use crate::model::reach::{CATALOG, Origin};
use crate::model::receipt::{DiskId, Receipt, Stake};
use crate::model::stop::Bequest;
use crate::node::context::Shared;
use crate::node::reconfig::participant::announce;
use crate::node::reconfig::store::ConfigStore;
use crate::redo::{Catalog, Proof};
use crate::timing::DISK_LAG_MAX;
use crate::wire::checks::EPOCH_MAX;
use crate::wire::comeback::{Attendance, Loading, Order, Step, StepResult};
use farline_verbs::Outbox;
use farline_verbs::rules::Rule;
use std::sync::Arc;

/// Why a round has ended without a map.
#[derive(Debug)]
pub struct Setback {
    pub reason: String,
    /// How many shards the cluster has turned out to have.
    pub shard_count: u16,
    /// Whether every try with these nodes will end so.
    pub is_lasting: bool,
}

impl From<String> for Setback {
    fn from(reason: String) -> Setback {
        Setback { reason, shard_count: 0, is_lasting: false }
    }
}

/// What it waits for.
#[derive(Debug)]
enum Stage {
    Epoch,
    Seals,
    /// From the node with this place.
    Catalog(Verdict, usize),
    Loads(Arc<Map>, Arc<Receipt>),
    Receipts(Arc<Map>, Arc<Receipt>),
    Store(Arc<Map>),
}

#[derive(Debug)]
pub struct Round {
    began_at: Time,
    epoch: Epoch,
    history: History,
    order: Option<Order>,
    /// The new cluster's members, and what each has said once it was sealed.
    members: Vec<Member>,
    sealed: Vec<Attendance>,
    /// P18: what the nodes that take no part had said before. Their disks still show who has ended.
    outsiders: Vec<Attendance>,
    /// The newest receipt, and what the new cluster releases.
    last: Arc<Receipt>,
    released: Vec<Stake>,
    shard_count_min: u16,
    /// Whether the state that comes back has ever had a table. No restore is due then.
    has_had_tables: bool,
    is_overruled: bool,
    /// What it loses, once R is known.
    pub loses: Option<String>,
    stage: Stage,
}

impl Round {
    pub fn begin(
        shared: &mut Shared,
        store: &mut ConfigStore,
        findings: &Findings,
        verdict: &Verdict,
        order: Option<Order>,
        shard_count_min: u16,
    ) -> Round {
        let (stored, last) = (findings.stored, verdict.receipt.number);
        let stocks = findings.present.iter().filter_map(|it| it.stock.as_ref());
        let known = stored.map().map_or(stored.history, |map| map.history.max(stored.history));
        let history =
            stocks.map(|it| it.seal).fold(known.max(last.history), Ord::max).next(shared.random.u64(..));
        let sealed =
            findings.present.iter().map(|it| it.sealed).chain([last.epoch]).filter(|&it| it < EPOCH_MAX);
        let mut value = Configuration { proposed: sealed.fold(stored.proposed, Ord::max), ..stored.clone() };
        // C10: a store that has forgotten some epochs may have forgotten later ones too.
        if stored.proposed < last.epoch || stored.is_in_doubt {
            value.proposed = value.trusted(shared.random.u32(..)).proposed;
        }
        let epoch = value.proposed.next();
        value.other_build = None;
        // If the old members go on after all, the disks that have been sealed will take only a later history's receipts.
        (value.proposed, value.coordinator, value.history) =
            (epoch, shared.me.id, history.next(shared.random.u64(..)));
        tracing::warn!(%epoch, ordered = order.is_some(), "the cluster is to come back from its disks");
        store.swap(shared, value);
        let (outsiders, insiders): (Vec<_>, Vec<_>) =
            findings.present.iter().copied().partition(|it| verdict.outsiders.contains(&it.member.id));
        Round {
            began_at: shared.now,
            epoch,
            history,
            order,
            members: insiders.iter().map(|it| it.member.clone()).collect(),
            sealed: Vec::new(),
            outsiders: outsiders.into_iter().map(|it| Attendance { result: None, ..it.clone() }).collect(),
            last: Arc::clone(&verdict.receipt),
            released: Vec::new(),
            shard_count_min,
            has_had_tables: false,
            is_overruled: false,
            loses: None,
            stage: Stage::Epoch,
        }
    }

    /// Gives way to an order that does without one of its nodes.
    pub fn hear_of(&mut self, order: &Order) {
        let is_new = |it: &Member| order.without.contains(&it.address) && !self.does_without(it);
        self.is_overruled |= self.members.iter().any(is_new) && !matches!(self.stage, Stage::Store(_));
    }

    fn does_without(&self, member: &Member) -> bool {
        self.order.as_ref().is_some_and(|order| order.without.contains(&member.address))
    }

    pub fn dismiss(&self, muster: &mut Muster) {
        self.members.iter().for_each(|member| muster.ask(member.address, None));
    }

    fn ask(&self, muster: &mut Muster, place: usize, step: Step) {
        let member = &self.members[place];
        muster.ask(member.address, Some((member.id, self.epoch, step)));
    }

    fn ask_all(&self, muster: &mut Muster, step: impl Fn(usize) -> Step) {
        (0..self.members.len()).for_each(|place| self.ask(muster, place, step(place)));
    }

    /// Goes on as far as it can, and says what it waits for.
    pub fn drive(
        &mut self,
        shared: &mut Shared,
        store: &mut ConfigStore,
        muster: &mut Muster,
    ) -> Result<String, Setback> {
        let stored = &store.known;
        if store.is_swapping || (matches!(self.stage, Stage::Epoch | Stage::Store(_)) && store.is_asked()) {
            return Ok("it waits for the configuration store".into());
        } else if (stored.proposed, stored.coordinator) != (self.epoch, shared.me.id) || self.is_overruled {
            return Err(String::from("something else has come first").into());
        }
        let answers: Vec<_> =
            self.members.iter().map(|it| muster.answer_of(it.address)).collect::<Result<_, _>>()?;
        let result = |place: usize| answers[place].and_then(|it| it.result.as_ref());
        let awaited = |is_done: &dyn Fn(usize) -> bool| {
            let places = (0..self.members.len()).filter(|&place| !is_done(place));
            Some(list(&Vec::from_iter(places.map(|it| self.members[it].address)))).filter(|it| !it.is_empty())
        };
        let failure = |place: usize| {
            let StepResult::Failed(error) = result(place)? else { return None };
            Some(format!("the disk at {} has failed: {error}", self.members[place].address))
        };
        self.stage = match &self.stage {
            Stage::Epoch => {
                self.ask_all(muster, |_| Step::Seal(self.history));
                Stage::Seals
            }
            Stage::Seals => {
                // A disk that the operator has given up is still used if it works. It may hang after it has been read.
                let is_overdue = shared.is_due(self.began_at + DISK_LAG_MAX);
                let is_excused = |it: usize| {
                    answers[it].is_some_and(|it| {
                        self.does_without(&it.member)
                            && (is_overdue || it.stock.as_ref().is_none_or(|it| it.holdings.is_none()))
                    })
                };
                if let Some(nodes) = awaited(&|place| result(place).is_some() || is_excused(place)) {
                    return Ok(format!("it waits for the disks at {nodes} to be sealed"));
                }
                self.sealed = answers.into_iter().flatten().cloned().collect();
                let verdict = self.findings(stored).verdict(self.order.as_ref())?;
                let (stage, loses) = self.choose(shared, stored, muster, verdict.clone())?;
                (self.loses, self.last, self.released) = (Some(loses), verdict.receipt, verdict.released);
                stage
            }
            Stage::Catalog(verdict, place) => match result(*place) {
                None => {
                    return Ok(format!("the node at {} is reading the tables", self.members[*place].address));
                }
                Some(StepResult::Catalog(bytes)) => {
                    let catalog =
                        Catalog::decode(bytes).ok_or_else(|| String::from("the tables are malformed"))?;
                    self.has_had_tables = catalog.facts.table_changes > 0;
                    self.load(shared, stored, muster, verdict, catalog)?
                }
                Some(_) => return Err(failure(*place).unwrap_or_default().into()),
            },
            Stage::Loads(map, receipt) => {
                (0..self.members.len()).find_map(failure).map_or(Ok(()), Err)?;
                if let Some(nodes) = awaited(&|place| result(place).is_some()) {
                    return Ok(format!("the nodes at {nodes} are loading their records"));
                } else if Rule::P13.holds() && !receipt.is_blank() {
                    self.ask_all(muster, |_| Step::Receive(Arc::clone(receipt), self.released.clone()));
                    Stage::Receipts(Arc::clone(map), Arc::clone(receipt))
                } else {
                    Stage::Store(Arc::clone(map))
                }
            }
            Stage::Receipts(map, receipt) => {
                let holders = answers.iter().flatten().filter(|it| it.has_succeeded());
                let holders: Vec<DiskId> = holders.filter_map(|it| Some(it.stock.as_ref()?.disk)).collect();
                if !receipt.has_majorities(|disk| holders.contains(&disk)) {
                    let failure = || (0..self.members.len()).find_map(failure).unwrap_or_default().into();
                    let nodes =
                        awaited(&|place| result(place).is_some()).ok_or_else::<Setback, _>(failure)?;
                    return Ok(format!("it waits for the disks at {nodes} to take the new receipt"));
                }
                Stage::Store(Arc::clone(map))
            }
            Stage::Store(map) => {
                if store.can_swap(shared.now) {
                    let mut value = stored.come_back(map, &self.last, &self.released);
                    value.is_for_restore &= !self.has_had_tables;
                    if let Some(order) = self.order.as_ref().filter(|order| order.is_empty) {
                        value.is_for_restore = order.shards_for_restore.is_some();
                        // A checkpoint that a stop has left beside the logs is now due as any other.
                        let left =
                            stored.stopped.clone().filter(|it| order.resumes_stop && it.checkpoint.is_some());
                        value.stopped = left.map(|it| Bequest { is_in_log: false, cluster: None, ..it });
                    }
                    store.swap(shared, value);
                }
                return Ok("it waits for the configuration store".into());
            }
        };
        self.drive(shared, store, muster)
    }

    /// Tells the members of its map, if the store has recorded that.
    pub fn announce(&self, stored: &Configuration, outbox: &mut Outbox) {
        if let (Stage::Store(map), Some(opened)) = (&self.stage, &stored.opened)
            && opened.map == *map
        {
            announce(outbox, opened, map.members.iter().map(|member| member.address));
        }
    }

    fn findings<'a>(&'a self, stored: &'a Configuration) -> Findings<'a> {
        Findings::new(stored, self.sealed.iter().chain(&self.outsiders).collect(), self.shard_count_min)
    }

    /// P12, by what the disks have said since they were sealed. It also says what is lost.
    fn choose(
        &self,
        shared: &mut Shared,
        stored: &Configuration,
        muster: &mut Muster,
        verdict: Verdict,
    ) -> Result<(Stage, String), Setback> {
        let findings = self.findings(stored);
        if verdict.receipt.number.history >= self.history {
            return Err(String::from("a later history has begun").into());
        }
        let loses = findings.recovery_loses(&verdict);
        tracing::warn!("the recovery loses {loses}");
        let Some((origin, cut)) = verdict.state else {
            let mut catalog = Catalog::default();
            let planned = self.order.as_ref().and_then(|order| Some(order.shards_for_restore?.0));
            let usual = Map::usual_shards(self.members.len());
            catalog.facts.shards = planned.filter(|&it| it.is_power_of_two() && it <= usual).unwrap_or(usual);
            catalog.facts.next_table = Metadata::new(shared.random.u64(..)).next_table;
            return Ok((self.load(shared, stored, muster, &verdict, catalog)?, loses));
        };
        let (owners, found) = findings.witnesses(&verdict.receipt);
        let mut sources = Proof(&found).sources((origin, cut), CATALOG);
        sources.retain(|&(_, last, _)| last == cut);
        let place = owners[shared.random.choice(sources).expect("some disk reaches R").0];
        self.ask(muster, place, Step::Catalog(origin, cut));
        Ok((Stage::Catalog(verdict, place), loses))
    }

    /// Draws the map, and has each member load its part.
    fn load(
        &self,
        shared: &mut Shared,
        stored: &Configuration,
        muster: &mut Muster,
        verdict: &Verdict,
        mut catalog: Catalog,
    ) -> Result<Stage, Setback> {
        let (findings, shard_count, history) = (self.findings(stored), catalog.facts.shards, self.history);
        if verdict.state.is_some() && shard_count != verdict.shard_count {
            return Err(Setback {
                reason: "some shards are on no disk".into(),
                shard_count,
                is_lasting: false,
            });
        }
        // The new cluster descends from the old one's checkpoints as if it had restored the last, and so may replace them.
        let restore_began = catalog.facts.last_restore.as_ref().map_or(0, |it| it.began);
        let last_checkpoint =
            verdict.state.and_then(|state| findings.checkpoint_within(state, restore_began));
        catalog.facts.restored_from = last_checkpoint.or(catalog.facts.restored_from);
        // Until the store has a map, the nodes take every epoch that it shows for one of a cluster that is gone.
        let (cluster, epoch) = (shared.random.u64(..), self.epoch.next());
        let mut map = Map::first_with_shards(cluster, epoch, shard_count, self.members.clone());
        (map.history, map.began, map.losses) = (history, history.first_cut(), catalog.facts.losses.clone());
        map.waits_for_all |= stored.map().is_some_and(|old| old.waits_for_all);
        let mut last = Arc::clone(&verdict.receipt);
        if !verdict.lost_shards.is_empty() {
            catalog.rescued =
                map.give_up_shards(&verdict.lost_shards, &catalog.clone().into_metadata(map.began));
            (catalog.facts.losses, last) = (map.losses.clone(), last.after_salvage().into());
        }
        let (owners, found) = findings.witnesses(&verdict.receipt);
        let chains_of = |shard: ShardId| match verdict.state {
            Some(_) if verdict.lost_shards.binary_search(&shard).is_ok() => {
                Vec::from_iter(map.indexes().map(|member| (member, None, true)))
            }
            Some(state) => Vec::from_iter(
                Proof(&found)
                    .sources(state, shard)
                    .into_iter()
                    .map(|(stock, cut, is_whole)| (MemberIndex(owners[stock] as u16), Some(cut), is_whole)),
            ),
            None => Vec::from_iter(map.placement(shard).holders.iter().map(|&member| (member, None, true))),
        };
        let chains = Vec::from_iter(map.shard_ids().map(chains_of));
        let sources =
            Vec::from_iter(chains.iter().map(|it| Vec::from_iter(it.iter().map(|it| (it.0, it.2)))));
        let (encoded, shard_bytes) = (catalog.encode(), catalog.into_metadata(map.began).shard_bytes());
        let restored_bytes = self.order.as_ref().and_then(|order| Some(order.shards_for_restore?.1));
        let placed = map.place_on_disks(&sources, restored_bytes.unwrap_or(shard_bytes));
        // The command has counted on another placement, and nothing has been given up yet.
        if restored_bytes.is_some() && !placed.as_ref().is_ok_and(Map::has_placed_every_replica) {
            let reason = "the checkpoint does not fit in the nodes' memory; start them with more";
            return Err(Setback { is_lasting: true, ..String::from(reason).into() });
        }
        let map = Arc::new(placed.map_err(|shard| {
            let reason =
                format!("no node whose disk has shard {shard} has the memory for it; start them with more");
            Setback { is_lasting: true, ..reason.into() }
        })?);
        let kept = verdict.state.map(|(_, cut)| cut);
        let receipt = last.after_recovery((Origin { cluster, history }, epoch), kept, verdict.rolls.clone());
        let (receipt, origin) =
            (Arc::new(receipt), verdict.state.map(|(origin, _)| origin).unwrap_or_default());
        self.ask_all(muster, |place| {
            let me = MemberIndex(place as u16);
            let served = map.shard_ids().filter(|&shard| map.placement(shard).serving().contains(&me));
            let cut_of =
                |shard: ShardId| Some((shard, chains[shard.index()].iter().find(|it| it.0 == me)?.1?));
            let (shards, catalog) = (served.filter_map(cut_of).collect(), encoded.clone());
            Step::Load(
                Loading { map: Arc::clone(&map), receipt: Arc::clone(&receipt), catalog, origin, shards }
                    .into(),
            )
        });
        Ok(Stage::Loads(map, receipt))
    }
}
