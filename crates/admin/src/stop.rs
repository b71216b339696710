//! Stops a cluster without losing an acknowledged update: it refuses changes, saves all, and only then ends the nodes.

use crate::checkpoint::{self, Checkpoint, Kind};
use crate::jobs::{self, Progress};
use crate::restore::{bootstrap, endings, members};
use crate::surveyed::{self, Surveyed};
use crate::uncounted::Listing;
use crate::{logs, resume, salvage, schedule, status, uncounted, will};
use farline::rpc::{Rpc, draw_random};
use farline::{Client, Error, Result};
use farline_config::ClusterName;
use farline_protocol::map::{COPIES, Configuration, Map, Member};
use farline_protocol::model::ids::JobId;
use farline_protocol::model::job::{ALREADY_SCANNING, Job, NO_DATA_DIRECTORY, Present};
use farline_protocol::model::reach::Origin;
use farline_protocol::model::stop::{Bequest, Dismissal, StopStep, Will};
use farline_protocol::timing::{POLL_INTERVAL, SILENCE_LIMIT, STANDSTILL_MAX, STOP_LEASE, STOP_LINGER};
use farline_protocol::wire::message::{ClientMetadata, Command, Request, Response};
use serde::Serialize;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

const RENEWAL_INTERVAL: Duration = STOP_LEASE.checked_div(20).unwrap();
/// How long it waits for a scan that was under way, unless that is a save which makes progress.
const TURN_TIMEOUT: Duration = STANDSTILL_MAX.saturating_mul(2);
/// How long nodes may take to free their memory.
const ENDING_TIMEOUT: Duration = Duration::from_secs(30);

/// A cluster that has been stopped.
#[derive(Clone, Debug, Serialize)]
pub struct Stopped {
    /// What has every acknowledged update. There is none if the redo logs have, or if the cluster had no tables.
    pub checkpoint: Option<Checkpoint>,
    /// Whether the redo logs have every acknowledged update, so that the same disks bring the cluster back by themselves.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_in_log: bool,
    /// Whether the logs stay beside the checkpoint, since that has fewer than three copies. The next start needs every disk then.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub keeps_logs_too: bool,
    /// How many nodes have ended.
    pub ended: usize,
    /// The members that did not answer, and so may still be running.
    pub unreached: Vec<SocketAddr>,
    /// Whether the configuration store has let go of the old members. If not, a restore must be told that they have ended.
    pub is_map_cleared: bool,
}

/// Has the cluster refuse all changes with [`Error::Stopping`], waits for the redo logs or else takes a checkpoint as
/// [`checkpoint_keeping`](crate::Admin::checkpoint_keeping) does, and ends the nodes. Reads go on until then.
///
/// If the checkpoint fails, no node ends, and changes are taken again. So they are a few seconds after this process has died.
/// While a table has lost records, it takes the checkpoint and ends no node, since no checkpoint says which those are.
pub fn stop(cluster: &str, keep: NonZeroUsize, observe: impl FnMut(Progress)) -> Result<Stopped> {
    stop_saving(cluster, keep, false, observe)
}

/// The same. Unless it `wants_checkpoint`, it takes one only if the redo logs cannot bring the cluster back (P16).
pub fn stop_saving(
    cluster: &str,
    keep: NonZeroUsize,
    wants_checkpoint: bool,
    mut observe: impl FnMut(Progress),
) -> Result<Stopped> {
    let name = cluster.parse::<ClusterName>().map_err(|error| Error::Invalid(error.to_string()))?;
    let (mut client, renewer) = (Client::connect(cluster)?, Client::connect(cluster)?);
    schedule::holding(&mut client, &mut observe, |client, observe| {
        carry_out(client, renewer, &name, (keep, wants_checkpoint), observe)
    })
}

fn carry_out(
    client: &mut Client,
    mut renewer: Client,
    name: &ClusterName,
    (keep, wants_checkpoint): (NonZeroUsize, bool),
    observe: &mut dyn FnMut(Progress),
) -> Result<Stopped> {
    // A local cluster's checkpoint can be restored on any number of nodes, also after `farline down`.
    let may_use_log = !wants_checkpoint && !matches!(name, ClusterName::Directory(_)) && can_use_log(client)?;
    if let Some(node) = uncounted::list(client)?.diskless_node().filter(|_| !may_use_log) {
        return Err(Error::Invalid(format!("node {node} could save nothing: {NO_DATA_DIRECTORY}")));
    }
    let mut is_in_log = false;
    let attempt = JobId(draw_random());
    let order = move |client: &mut Client, step| client.command(Command::Stop(attempt, step)).map(drop);
    let (_renewing, is_over) = mpsc::channel::<()>();
    thread::Builder::new().name("stop".into()).spawn(move || {
        while is_over.recv_timeout(RENEWAL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            // Whether the refusal has lasted is tested in the cut that ends the nodes.
            let _ = order(&mut renewer, StopStep::Renew);
        }
    })?;
    let (checkpoint, Present { state: saved, .. }) = order(client, StopStep::Begin)
        .map_err(Error::harmless)
        .and_then(|()| {
            is_in_log = may_use_log && logs::sync(client, observe).is_none() && can_use_log(client)?;
            if is_in_log {
                Ok((None, present(&uncounted::list(client)?)?))
            } else {
                save(client, keep, observe)
            }
        })
        .and_then(|saved| require_no_rivals(client, name).map(|()| saved))
        // Should this fail too, the lease runs out.
        .inspect_err(|_| _ = order(client, StopStep::CallOff))?;

    // P16: what `sync` has confirmed is on three disks, so the logs are given up only for a checkpoint that is too.
    let keeps_logs_too =
        checkpoint.as_ref().is_some_and(|it| it.copies < COPIES) && logs::may_have_saved(client);
    let replaces_logs = checkpoint.as_ref().filter(|it| it.copies >= COPIES).map(|_| saved);
    observe(Progress { stage: "ending", done_bytes: 0, total_bytes: 0 });
    let handover = crate::etcd::await_handovers(name, &client.description().map);
    let answering = answering_nodes(client)?;
    let description = client.description();
    let ended = description.map.members.iter().filter(|it| answering.contains(&it.address) && !it.draining);
    let bequest = bequest(description, &Vec::from_iter(ended.cloned()), checkpoint.as_ref());
    let cluster = (is_in_log || keeps_logs_too).then_some(description.map.cluster);
    let leaves_nothing = cluster.is_none() && checkpoint.is_none();
    let lives = if leaves_nothing { bootstrap::lives_for_permit(name) } else { BTreeMap::new() };
    let will =
        draw_up(description, attempt, Bequest { is_in_log: cluster.is_some(), cluster, ..bequest }, lives);
    will::record(client, will.clone());
    order(client, StopStep::Finish(saved.cut, replaces_logs)).map_err(|error| match error {
        Error::Unknown { .. } => {
            Error::Partial(format!("all was saved, and the nodes may be ending: {error}"))
        }
        _ => Error::Partial(format!("all was saved, but no node was ended: {error}")),
    })?;
    let map = Map::clone(&client.description().map);
    observe(Progress { stage: "leaving", done_bytes: 0, total_bytes: 0 });
    dismiss(client, name, &map, &answering, Dismissal { attempt, saved, replaces_logs })?;
    let members = map.members.iter().map(|member| member.address);
    let clearing = clear_map(client, &map, will);
    // No cut has recorded the stop, and a node that has fallen silent may only be cut off.
    if let Err(error) = &clearing
        && !map.makes_cuts()
    {
        return Err(Error::Partial(format!(
            "all was saved, but the nodes {answering:?} may still run, and take updates once a third machine comes: {error}"
        )));
    }
    handover?;
    Ok(Stopped {
        is_map_cleared: clearing.is_ok(),
        checkpoint,
        is_in_log,
        keeps_logs_too,
        ended: answering.len(),
        unreached: members.filter(|address| !answering.contains(address)).collect(),
    })
}

/// Whether the next start could bring the cluster back from its redo logs with no operator. That takes the disk of every
/// member. What is left of a restore that is due, and a cluster with no tables, are recorded in the store as they are without a log.
fn can_use_log(client: &mut Client) -> Result<bool> {
    if client.tables()?.is_empty() || client.description().map.members.iter().any(|it| it.draining) {
        return Ok(false);
    }
    // Without a receipt there is no log, and a survey would only wait for the silent members.
    Ok(client.durability().is_some_and(|it| it.holdup.is_none())
        && !resume::is_due(client)?
        && status::survey(client)?.nodes.iter().all(|node| node.answering))
}

fn present(listing: &Listing) -> Result<Present> {
    listing.present.ok_or_else(|| Error::Failed("no member answers".into()))
}

/// Returns the state that has been saved too.
fn save(
    client: &mut Client,
    keep: NonZeroUsize,
    observe: &mut dyn FnMut(Progress),
) -> Result<(Option<Checkpoint>, Present)> {
    let listing = uncounted::list(client)?;
    let present = present(&listing)?;
    let is_empty = client.tables()?.is_empty();
    // A user's table may have any name, so the sequencer must say that these are a restore's.
    if (is_empty || resume::is_due(client)?) && resume::is_untouched(client.description()) {
        return Ok((None, present));
    } else if is_empty {
        // No checkpoint would show that the logs are older, so only the store would keep them from bringing tables back.
        if let Some(holdup) = logs::sync(client, observe)
            && logs::may_have_saved(client)
        {
            return Err(Error::Failed(format!(
                "the redo logs may still have tables that were dropped: {holdup}"
            )));
        }
        let note = Job::NoteNoTables(listing.displaced());
        jobs::try_jobs(client, "tidying", listing.disks.keys().map(|&node| (node, note.clone())), observe)?;
        return Ok((None, present));
    }
    let started = Instant::now();
    loop {
        match checkpoint::checkpoint(client, Kind::AskedFor, keep, &mut *observe) {
            Err(Error::Failed(why))
                if why.contains(uncounted::STILL_SAVING)
                    || (why.contains(ALREADY_SCANNING) && started.elapsed() < TURN_TIMEOUT) =>
            {
                thread::sleep(POLL_INTERVAL);
            }
            Err(error) => return Err(error),
            Ok(taken) if let Some(table) = salvage::lost_records(client.description()).keys().next() => {
                return Err(Error::Partial(format!(
                    "all that is left was saved in checkpoint {}, but no node was ended, since table {table:?} has lost \
                     records and would not come back as it is: mend it or drop it first",
                    taken.name
                )));
            }
            Ok(taken) if taken.copies == 0 => {
                return Err(Error::Partial(format!(
                    "checkpoint {} was taken, but no node was ended, since it has some shards only on nodes that are draining: \
                     wait until they have handed those over",
                    taken.name
                )));
            }
            Ok(taken) => {
                return taken
                    .name
                    .parse()
                    .map(|state| (Some(taken), Present { state, ..present }))
                    .map_err(Error::Failed);
            }
        }
    }
}

/// Fails if other nodes may serve under the cluster's name. The stop would neither save nor end them, and the next cluster
/// would know nothing of them.
fn require_no_rivals(client: &mut Client, cluster: &ClusterName) -> Result<()> {
    let map = client.description().map.clone();
    // One witness that has ended is enough to stop the reads under its map.
    let has_ended = |&node: &_| {
        map.index_of(node).is_some_and(|it| endings::is_proven(cluster, &map.members[it.index()]))
    };
    let reason = if map.unsealed.iter().all(|witnesses| witnesses.iter().any(has_ended)) {
        // Nothing takes the losers of a dispute out of the store when they end.
        let is_gone = |rival: &Member| {
            let is_succeeded = |it: &Member| {
                it.address == rival.address
                    && it.id != rival.id
                    && endings::has_taken_the_place(it, rival, false)
            };
            map.members.iter().any(is_succeeded) || endings::is_proven(cluster, rival)
        };
        let has_rivals =
            |stored: &Configuration| stored.displaced.iter().any(|it| !it.map.members.iter().all(is_gone));
        will::stored_if_at_hand(client).filter(has_rivals).and_then(|it| it.trouble())
    } else {
        Some(
            "nodes that were passed over may still serve reads: start them again, or use `farline salvage` with \
             --give-up and --confirm-ended"
                .into(),
        )
    };
    reason.map_or(Ok(()), |it| {
        Err(Error::Partial(format!("these nodes' tables were saved, but no node was ended, since {it}")))
    })
}

/// A cluster that has grown has fewer shards than as many founders would make, and a table takes a slot in each.
fn bequest(description: &ClientMetadata, ended: &[Member], checkpoint: Option<&Checkpoint>) -> Bequest {
    let (map, nodes) = (&description.map, ended.len());
    let tables = Vec::from_iter(description.tables.iter().map(|it| it.spec.clone()));
    // The machines that it has lost may be among the next founders.
    let usual = Map::usual_shards(map.members.len().max(map.most_machines));
    let lacks_room = || ended.is_empty() || bootstrap::require_room(usual, ended, &tables).is_err();
    let shards = Some(map.shards.len() as u16).filter(|&own| own < usual && lacks_room());
    Bequest {
        checkpoint: checkpoint.map(|it| it.name.clone()),
        nodes,
        shards,
        is_in_log: false,
        cluster: None,
    }
}

/// The members, and the nodes that have asked to become members, as far as they answer.
fn answering_nodes(client: &mut Client) -> Result<Vec<SocketAddr>> {
    client.tables()?;
    let map = client.description().map.clone();
    let mut nodes = Vec::new();
    let probes = map.members.iter().map(|member| (member.address, members::probe((map.cluster, map.epoch))));
    for response in client.ask_each_within(SILENCE_LIMIT, probes) {
        if let Ok(Response::Status(status)) = response {
            nodes.push(status.member.address);
            nodes.extend(status.applicants);
        }
    }
    nodes.sort_unstable();
    nodes.dedup();
    Ok(nodes)
}

/// The active members end by themselves, unless the map makes no cuts. This tells the others, and waits for all.
fn dismiss(
    client: &mut Client,
    cluster: &ClusterName,
    map: &Map,
    nodes: &[SocketAddr],
    dismissal: Dismissal,
) -> Result<()> {
    thread::sleep(STOP_LINGER);
    let (started, is_local) = (Instant::now(), matches!(cluster, ClusterName::Directory(_)));
    let is_lingering = |node: &SocketAddr| {
        map.members.iter().any(|it| is_local && it.address == *node && !endings::is_proven(cluster, it))
    };
    loop {
        let orders = nodes.iter().map(|&node| (node, Request::End(dismissal)));
        let mut running = Vec::new();
        for (&node, response) in nodes.iter().zip(client.ask_each_within(SILENCE_LIMIT / 2, orders)) {
            if let Ok(Response::Rejected(reason)) = response {
                return Err(Error::Partial(format!("node {node} has not ended, since {reason}")));
            }
            // A process that has started since holds nothing.
            let has_obeyed = matches!(response, Ok(Response::Done));
            running.extend((has_obeyed || is_lingering(&node)).then_some(node));
        }
        if running.is_empty() {
            return Ok(());
        } else if started.elapsed() > ENDING_TIMEOUT {
            return Err(Error::Partial(format!("all was saved, but the nodes {running:?} have not ended")));
        }
        thread::sleep(POLL_INTERVAL);
    }
}

/// What the stop leaves, given what the store holds. If there is a checkpoint, the next cluster takes no other tables in
/// place of the restore's.
fn draw_up(
    description: &ClientMetadata,
    attempt: JobId,
    bequest: Bequest,
    lives: BTreeMap<String, String>,
) -> impl Fn(&Configuration) -> Will + Clone + use<> {
    let origin = Origin { cluster: description.map.cluster, history: description.map.history };
    let is_untouched = bequest.checkpoint.is_none() && resume::is_untouched(description);
    move |before| {
        // A cluster that is stopped before it has been restored passes on what it was left.
        let inherited = before.stopped.clone().filter(|it| is_untouched && it.checkpoint.is_some());
        let bequest = inherited.unwrap_or(bequest.clone());
        let is_for_restore = bequest.checkpoint.is_some() || (is_untouched && before.is_for_restore);
        let permitted_in = if is_for_restore { BTreeMap::new() } else { lives.clone() };
        Will { attempt, origin, is_final: false, bequest, is_for_restore, permitted_in }
    }
}

/// Lets the nodes that are started next found a cluster, on whichever machines.
fn clear_map(client: &Client, last: &Map, will: impl Fn(&Configuration) -> Will) -> Result<()> {
    // The nodes may have set one another aside as they ended. But without cuts, only those that were reached know of the stop.
    let surveyed = if last.makes_cuts() { Surveyed::History(last) } else { Surveyed::Map(last) };
    let mut store = client.config_store();
    let cleared = surveyed.amend(&mut store, &mut false, |stored| {
        *stored = stored.left_by(will(stored));
        Ok(())
    });
    let has_changed = || Error::Failed("the map has just changed, so nothing was done".into());
    let clearing = cleared.and_then(|it| it.map(drop).ok_or_else(has_changed));
    // Others carry out the will if the command takes long.
    let is_done = |(_, it): (_, Configuration)| {
        it.stopped.is_some() && it.map().is_none() && surveyed::forerunner(&it) == Some(last.cluster)
    };
    clearing.or_else(|error| {
        bootstrap::read_configuration(&mut store).is_ok_and(is_done).then_some(()).ok_or(error)
    })
}

/// Clears the map, if a stop has ended its nodes and has not done so.
pub fn carry_out_will(cluster: &ClusterName) -> Result<()> {
    let mut store = cluster.config_store();
    let (version, stored) = bootstrap::read_configuration(&mut store)?;
    let Some(will) = stored.final_will() else { return Ok(()) };
    bootstrap::swap(&mut store, version, &stored.left_by(will.clone())).map(drop)
}

/// What the configuration store says of the end of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parting {
    /// Its cluster has been stopped.
    Stopped {
        /// Whether it has saved a checkpoint.
        has_checkpoint: bool,
        /// Whether it has left the records in the redo logs. With neither, there were no tables.
        is_in_log: bool,
    },
    /// Its cluster has gone on without it.
    Left,
    /// Neither, so far.
    Pending,
}

/// Asks the configuration store about the node at this address.
pub fn parting(cluster: &ClusterName, node: SocketAddr) -> Result<Parting> {
    let (_, configuration) = bootstrap::read_configuration(&mut cluster.config_store())?;
    Ok(match configuration.map() {
        _ if configuration.founders.iter().any(|founder| founder.address == node) => Parting::Pending,
        None if let Some(it) = &configuration.stopped => {
            Parting::Stopped { has_checkpoint: it.checkpoint.is_some(), is_in_log: it.is_in_log }
        }
        Some(_) if !configuration.addresses().contains(&node) => Parting::Left,
        _ => Parting::Pending,
    })
}

/// Whether the cluster has been stopped, and no other founded since.
pub fn is_stopped(cluster: &ClusterName) -> Result<bool> {
    let (_, stored) = bootstrap::read_configuration(&mut cluster.config_store())?;
    Ok(stored.opened.is_none() && stored.stopped.is_some())
}

/// Takes a node that has ended off the list of the next cluster's founders. Another build takes over only from an empty list.
pub fn withdraw(cluster: &ClusterName, node: SocketAddr) -> Result<()> {
    let mut store = cluster.config_store();
    let forerunner = surveyed::forerunner(&bootstrap::read_configuration(&mut store)?.1);
    let amended = Surveyed::Succession(forerunner).amend(&mut store, &mut false, |stored| {
        stored.founders.retain(|founder| founder.address != node);
        Ok(())
    });
    amended.map(drop)
}
