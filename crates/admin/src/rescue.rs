//! Saving every acknowledged update as a checkpoint, when some shard has neither a complete replica nor an heir left.
//!
//! Two crashes can do that only to a map that takes no updates, for lack of machines or of room. Each shard is
//! then saved by a member that has it, or else by a node that was left out. If that one was still rebuilding,
//! it is first sent the older relics.

use crate::Checkpoint;
use crate::checkpoint::{abandon_scan, confirm, refuse_unfit_tables, scan_command};
use crate::jobs::{self, Progress};
use crate::salvage::opened_map;
use farline::rpc::{self, Rpc};
use farline::{Client, Error, Options, Result};
use farline_protocol::map::{Holder, Map, Parting, WHOLE};
use farline_protocol::model::ids::{Epoch, NodeId, ShardId};
use farline_protocol::model::job::{JobResult, StateId};
use farline_protocol::model::table::TableEntry;
use farline_protocol::wire::excerpt::Passage;
use farline_protocol::wire::message::{Request, Response};
use farline_protocol::wire::rescue::{Holding, Inventory, Saving, Step};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

/// A member's tables, or a relic.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Source {
    node: NodeId,
    address: SocketAddr,
    holding: Holding,
    /// That of the last map.
    epoch: Epoch,
}

impl Source {
    fn of(map: &Map, (parting, holder): (&Parting, &Holder)) -> Source {
        Source {
            node: holder.node,
            address: holder.address,
            holding: Holding::Relic(parting.epoch),
            epoch: map.epoch,
        }
    }

    fn request(self, step: Step) -> (SocketAddr, Request) {
        (self.address, Request::Rescue { node: self.node, epoch: self.epoch, holding: self.holding, step })
    }
}

/// Sources that together have every change of a shard.
struct Chain {
    shard: ShardId,
    /// The oldest comes first.
    older: Vec<Source>,
    saver: Source,
}

/// The sources that the map names.
struct Survey {
    map: Map,
    /// Relics come first, oldest first, and then members. So the last has the newest tables.
    found: Vec<(Source, Inventory)>,
    silent: Vec<SocketAddr>,
}

impl Survey {
    fn take(client: &mut Client, map: Map) -> Result<Survey> {
        let (holding, epoch) = (Holding::Member, map.epoch);
        let members = map.members.iter().map(|member| Source {
            node: member.id,
            address: member.address,
            holding,
            epoch,
        });
        let sources: Vec<_> =
            map.lineage.relics().map(|relic| Source::of(&map, relic)).chain(members).collect();
        // A node that has only just woken, or cannot reach the configuration store, has yet to hear of the map.
        let news = Request::Open(Arc::new(map.clone()));
        client.ask_each(sources.iter().map(|source| (source.address, news.clone())));
        let responses = client.ask_each(sources.iter().map(|source| source.request(Step::Survey)));
        let (mut found, mut silent) = (Vec::new(), Vec::new());
        for (source, response) in sources.into_iter().zip(responses) {
            match response {
                Ok(Response::Inventory(inventory)) => found.push((source, inventory)),
                Err(denied @ Error::Connect { .. }) => return Err(denied),
                _ => silent.push(source.address),
            }
        }
        Ok(Survey { map, found, silent })
    }

    fn chain(&self, shard: ShardId) -> Option<Chain> {
        let has_it = self.found.iter().filter(|(_, inventory)| inventory.shards.contains(&shard));
        let checkpoint_stores: Vec<_> = has_it.map(|&(source, _)| source).collect();
        if let Some(&saver) = checkpoint_stores.iter().find(|source| source.holding == Holding::Member) {
            return Some(Chain { shard, older: Vec::new(), saver });
        }
        let (lineage, mut older, mut covered) = (&self.map.lineage, Vec::new(), WHOLE);
        while covered < lineage.updated {
            let relics =
                lineage.relics().filter(|(parting, holder)| parting.continues(holder, shard, covered));
            let answering = relics.filter(|&relic| checkpoint_stores.contains(&Source::of(&self.map, relic)));
            let furthest = answering.max_by_key(|(parting, _)| parting.until)?;
            older.push(Source::of(&self.map, furthest));
            covered = furthest.0.until;
        }
        // A node writes one folder, so from its newest tables alone.
        let node = older.last()?.node;
        let &(saver, _) = self.found.iter().rfind(|(source, _)| source.node == node)?;
        older.pop_if(|last| *last == saver);
        Some(Chain { shard, older, saver })
    }

    fn chains(&self) -> Result<Vec<Chain>> {
        let chains: Vec<_> = self.map.shard_ids().map(|shard| self.chain(shard)).collect();
        let lacking: Vec<_> = (0..chains.len()).filter(|&shard| chains[shard].is_none()).collect();
        chains.into_iter().collect::<Option<_>>().ok_or_else(|| {
            Error::Failed(format!(
                "the nodes that answer do not have every update of shards {lacking:?}; these others may: {:?}",
                self.silent
            ))
        })
    }
}

/// Writes a checkpoint from whatever members and dropped nodes still hold, for [`restore`](crate::restore())
/// to bring back. It has every update that was acknowledged, or else it fails.
///
/// This is for a cluster that was taking no updates, and has then lost all the replicas of some shard. It
/// removes no checkpoint, and leaves the cluster as able to recover as it was. Each shard goes to only one
/// disk. If no member is left, the tables are those that existed at the last drop.
pub fn rescue(cluster: &str, mut observe: impl FnMut(Progress)) -> Result<Checkpoint> {
    let mut client = rpc::open(cluster, Options::default())?;
    let map = opened_map(&client)?;
    if map.takes_updates() {
        return Err(Error::Invalid(
            "every shard has three replicas in the map, so there is nothing to rescue".into(),
        ));
    }
    let survey = Survey::take(&mut client, map)?;
    let (chains, Survey { map, found, .. }) = (survey.chains()?, &survey);
    let mut tables = found.last().map_or(Vec::new(), |(_, inventory)| inventory.tables.clone());
    // A drop that only some have applied was never acknowledged or refused, so it may be taken to have happened.
    tables.retain(|entry| found.iter().all(|(_, inventory)| !inventory.has_dropped(entry.shape.table)));
    refuse_unfit_tables(tables.iter().map(|entry| entry.spec.name.as_str()))?;
    if let Some(entry) = tables.iter().find(|entry| map.lost_count(entry.shape) > 0) {
        return Err(Error::Invalid(format!("table {:?} has lost records", entry.spec.name)));
    }
    merge_chains(&mut client, &chains, &tables, &mut observe)?;

    let (command, cut) =
        (scan_command(true), found.iter().map(|(_, inventory)| inventory.cut).max().unwrap_or_default());
    let state =
        StateId { unix_milliseconds: command.unix_milliseconds, cluster: map.cluster, epoch: map.epoch, cut };
    let mut shares = BTreeMap::<Source, Vec<ShardId>>::new();
    chains.iter().for_each(|chain| shares.entry(chain.saver).or_default().push(chain.shard));
    let nodes: Vec<_> = shares.keys().map(|source| source.address).collect();
    let save = |(source, shards): (Source, _)| {
        source.request(Step::Save(Box::new(Saving { state, command, tables: tables.clone(), shards })))
    };
    // One that has not started says so when it is asked how it is going.
    client.ask_each(shares.into_iter().map(save));
    let scans = nodes.iter().map(|&address| (address, None));
    let results = jobs::follow_jobs(&mut client, "saving", command.job, scans, &mut observe)
        .and_then(|results| {
            let went_on =
                || Error::Failed("the cluster has gone on meanwhile, so take a checkpoint as usual".into());
            (opened_map(&client)?.epoch == map.epoch).then_some(results).ok_or_else(went_on)
        })
        .inspect_err(|_| abandon_scan(&mut client, command, &nodes))?;
    let saved_bytes = |result| match result {
        JobResult::Scanned { saved_bytes, .. } => Ok(saved_bytes),
        other => Err(jobs::unexpected(other)),
    };
    let bytes = results.into_iter().map(saved_bytes).sum::<Result<_>>()?;
    confirm(&mut client, state, &nodes, &mut observe)?;
    Ok(Checkpoint { name: state.to_string(), bytes })
}

/// Sends each saver what it lacks.
fn merge_chains(
    client: &mut Client,
    chains: &[Chain],
    tables: &[Arc<TableEntry>],
    observe: &mut dyn FnMut(Progress),
) -> Result<()> {
    let shard_bytes: u64 = tables.iter().map(|entry| entry.shape.shard_bytes()).sum();
    let total_bytes = shard_bytes * chains.iter().map(|chain| chain.older.len() as u64).sum::<u64>();
    let mut done_bytes = 0;
    for Chain { shard, older, saver } in chains {
        let passages = || tables.iter().flat_map(|entry| Passage::all(entry.shape, *shard));
        for (source, passage) in
            older.iter().flat_map(|source| passages().map(move |passage| (source, passage)))
        {
            let Holding::Relic(parting) = source.holding else { unreachable!("a member lacks nothing") };
            match ask_one(
                client,
                (
                    source.address,
                    Request::Excerpt { node: source.node, epoch: source.epoch, parting, passage },
                ),
            )? {
                Response::Excerpt(excerpt) => {
                    match ask_one(client, saver.request(Step::Merge(passage, excerpt)))? {
                        Response::Done => done_bytes += passage.bytes(),
                        other => return Err(Error::unexpected(other)),
                    }
                }
                other => return Err(Error::unexpected(other)),
            }
            observe(Progress { stage: "merging", done_bytes, total_bytes });
        }
    }
    Ok(())
}

fn ask_one(client: &mut Client, request: (SocketAddr, Request)) -> Result<Response> {
    client.ask_each([request]).remove(0).map_err(Error::harmless)
}
