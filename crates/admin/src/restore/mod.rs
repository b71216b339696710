//! Restoring a checkpoint.
//!
//! `sources` finds a good copy of every shard. Only then is anything given up: by `outage` if the cluster cannot serve, or
//! else in one cut that replaces all tables with empty ones. The nodes load their files into those, which have passing
//! names, and take their real ones in another cut.

pub(crate) mod bootstrap;
mod empty;
pub(crate) mod endings;
mod last_stop;
pub(crate) mod members;
mod outage;
mod reservation;
pub(crate) mod sources;
pub(crate) mod table;

pub use bootstrap::permit_first_cluster;
pub(crate) use bootstrap::{read_configuration, swap};
pub use empty::begin_empty;

use crate::jobs::{self, Progress};
use crate::{logs, schedule, surveyed};
use farline::rpc::{Rpc, draw_random};
use farline::{Client, Error, Result};
use farline_config::ClusterName;
use farline_protocol::map::COPIES;
use farline_protocol::model::job::{Job, Part, RESERVATION_LEASE, RestoreCommand, StateId};
use farline_protocol::model::table::TableSpec;
use farline_protocol::wire::message::Command;
use reservation::Reservation;
use serde::Serialize;
use sources::{Sources, Wanted};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Instant;

const NO_STOP: &str = "the configuration store knows of no stop, so nothing says which checkpoint is the last: name one \
                       (--checkpoint), as `farline status` does";

/// What to restore, and how.
#[derive(Clone, Debug, Default)]
pub struct Restore {
    /// The checkpoint's name. Without one, only the checkpoint of the stop before this cluster is taken.
    pub checkpoint: Option<String>,
    /// Copies of other nodes' data directories. Each node looks for these paths on its own machine.
    pub from: Vec<PathBuf>,
    /// If the cluster has to be bootstrapped anew: wait for so many nodes, whatever they were told to wait for.
    pub nodes: Option<usize>,
    /// Give up what the cluster holds, even if it is serving or could still recover.
    pub force: bool,
    /// States that the members which are out of reach have ended. A forced restore needs that if they hold every replica
    /// of the witnesses' shard. A plain one needs it if their machines or containers have been restarted, since the new nodes there look
    /// like those of other machines with the same addresses. Should it be untrue, the old records are lost, and clients beside
    /// them may go on with those for a while.
    pub confirm_ended: bool,
}

/// What has been restored.
#[derive(Clone, Debug, Serialize)]
pub struct Restored {
    /// The checkpoint's name.
    pub checkpoint: String,
    /// When it was taken.
    pub unix_milliseconds: u64,
    /// Whether it was taken unasked, and so perhaps in the middle of somebody's work.
    pub scheduled: bool,
    /// Its tables.
    pub tables: Vec<String>,
    /// The damage and the silent nodes that were met, for which other copies made up.
    pub damage: Vec<String>,
    /// The other confirmed checkpoints that were found.
    pub others: Vec<String>,
    /// Why the redo logs do not have the tables yet, if they are stuck. After a power cut the restore may have to be run again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub log_holdup: Option<String>,
}

/// Restores a checkpoint into a cluster of any size. Unless [`Restore::force`] is set, that must have no tables, or
/// all its members must have ended. No record is given up before a good copy of the whole checkpoint has been found.
/// Clients must connect or open their tables again.
///
/// The tables appear together, once they are whole. A restore that stops after it has bootstrapped the
/// cluster anew, or begun to replace its tables, ends with [`Error::Partial`] and can be run again.
pub fn restore(cluster: &str, restore: &Restore, mut observe: impl FnMut(Progress)) -> Result<Restored> {
    let mut has_changed = false;
    carry_out(cluster, restore, &mut has_changed, &mut observe)
        .map_err(|error| if has_changed { error.into_partial() } else { error })
}

/// Gives up the logs of a cluster that waits with no map, and no table of one that an operator has brought back meanwhile.
pub(crate) fn replace_logs(cluster: &str, plain: Restore) -> Result<()> {
    let name = cluster.parse::<ClusterName>().map_err(|error| Error::Invalid(error.to_string()))?;
    let forced = Restore { force: true, ..plain.clone() };
    let Some(found) = outage::find(&name, &forced)?.filter(|it| it.stored.awaits_redo_logs()) else {
        return Ok(());
    };
    outage::Outage { resumes_stop: true, ..found }
        .begin_anew(&name, &forced, Some(Wanted::of(plain.checkpoint.as_deref(), None)?), &mut |_| {})
        .map(drop)
}

fn carry_out(
    cluster: &str,
    restore: &Restore,
    has_changed: &mut bool,
    observe: &mut dyn FnMut(Progress),
) -> Result<Restored> {
    let Target { mut client, is_new, checked, others } =
        serving_cluster(cluster, restore, true, has_changed, observe)?;
    // Any table of a cluster that was founded after the command set out is nothing that it was meant to give up.
    let restore = &Restore { force: restore.force && !is_new, ..restore.clone() };
    schedule::holding(&mut client, observe, |client, observe| {
        client.tables()?;
        replace_tables(client, restore, false, checked, &others, has_changed, observe)
            .and_then(|restored| crate::safety::unless_undone(client, restored))
    })
}

/// It yields to any restore that has begun since the client last looked at the tables.
pub(crate) fn replace_tables(
    client: &mut Client,
    restore: &Restore,
    is_unasked: bool,
    mut checked: Option<Sources>,
    others: &[SocketAddr],
    has_changed: &mut bool,
    observe: &mut dyn FnMut(Progress),
) -> Result<Restored> {
    let wanted = Wanted::of(restore.checkpoint.as_deref(), Some(client))?;
    // This only saves the work of checking. The cut that would drop the tables decides.
    let is_live = |name: &&str| !restore.force && !name.starts_with(RestoreCommand::PREFIX);
    if let Some(name) = client.description().tables.iter().map(|table| table.spec.name.as_str()).find(is_live)
    {
        return Err(Error::Invalid(RestoreCommand::refusal(name)));
    }
    let (cluster, (_, table_changes)) = client.description().metadata_version();
    // The logs give the old tables up as soon as they have the cut that drops them.
    let has_tables = !client.description().tables.is_empty();
    let mut are_copies_due = restore.force && has_tables && logs::may_have_saved(client);
    Reservation::during(client, |client, reservation| {
        // Checking takes long, and a checkpoint that is confirmed meanwhile removes the one before.
        let (sources, reserved) = loop {
            let state = checked.as_ref().map(|sources| sources.state);
            if state.is_some() {
                members::await_replicas(client)?;
            }
            let members = client.description().map.members.iter().map(|member| member.address);
            let nodes = Vec::from_iter(BTreeSet::from_iter(members.chain(others.iter().copied())));
            let reserved = Instant::now();
            state.or(wanted.named).map(|state| reservation.take(client, &nodes, state)).transpose()?;
            match sources::find(client, &nodes, wanted, &restore.from, checked, observe)? {
                sources if Some(sources.state) == state && !are_copies_due => break (sources, reserved),
                sources => {
                    if Some(sources.state) == state && std::mem::take(&mut are_copies_due) {
                        sources.make_up_copies(
                            client,
                            (&nodes, &restore.from),
                            "drop the tables",
                            observe,
                        )?;
                    }
                    checked = Some(sources);
                }
            }
        };
        observe(Progress { stage: "creating", done_bytes: 0, total_bytes: 0 });
        // A command that stands still renews nothing. The rest of the lease is for the order.
        if reserved.elapsed() > RESERVATION_LEASE * 2 / 3 {
            return Err(Error::Failed(
                "the restore has stood still for too long, so nothing was restored".into(),
            ));
        }
        let (attempt, tables) = (RestoreCommand::attempt(draw_random(), is_unasked), sources.tables.clone());
        let command = RestoreCommand { attempt, cluster, table_changes, force: restore.force, tables };
        fill(client, command, sources, has_changed, observe)
    })
}

/// Gives the order that drops the old tables, and fills the new ones.
fn fill(
    client: &mut Client,
    command: RestoreCommand,
    mut sources: Sources,
    has_changed: &mut bool,
    observe: &mut dyn FnMut(Progress),
) -> Result<Restored> {
    crate::safety::check_store(client)?;
    let passing: Vec<_> = (0..sources.tables.len()).map(|index| command.passing_name(index)).collect();
    // This also stops the loaders of an earlier attempt.
    let begun = client.command(Command::Restore(command));
    *has_changed |= begun.as_ref().map_or_else(Error::may_have_happened, |_| true);
    let tables = begun?;
    let name = |(passing, spec): (&String, &TableSpec)| {
        let table = tables.iter().find(|table| table.name() == passing)?;
        Some((table.shape().table, spec.name.clone()))
    };
    let names = passing.iter().zip(&sources.tables).map(name).collect::<Option<_>>();
    let names =
        names.ok_or_else(|| Error::Failed("a table was dropped while it was being restored".into()))?;
    crate::safety::record_restore(client, sources.state)?;
    client.await_touched_memory();

    load(client, std::mem::take(&mut sources.parts), &passing, observe)?;
    client.command(Command::Restored(sources.state, names))?;
    // Until the logs have the tables, a power cut would bring back half a restore, which must be run again.
    Ok(Restored { log_holdup: logs::sync(client, observe), ..sources.into() })
}

fn load(
    client: &mut Client,
    parts: BTreeMap<SocketAddr, Vec<Part>>,
    tables: &[String],
    observe: &mut dyn FnMut(Progress),
) -> Result<()> {
    let load = |(address, parts)| (address, Job::Load { parts, tables: tables.to_vec() });
    let loaded = jobs::run_jobs(client, "loading", parts.into_iter().map(load), &|_| false, observe)?;
    if loaded.absent.is_empty() { Ok(()) } else { Err(loaded.shortage("some shards were not loaded")) }
}

impl From<Sources> for Restored {
    fn from(sources: Sources) -> Restored {
        Restored {
            checkpoint: sources.state.to_string(),
            unix_milliseconds: sources.unix_milliseconds,
            scheduled: sources.is_scheduled,
            tables: sources.tables.into_iter().map(|spec| spec.name).collect(),
            damage: sources.damage.into_iter().collect(),
            others: sources.others.iter().map(StateId::to_string).collect(),
            log_holdup: None,
        }
    }
}

/// A cluster to restore into.
struct Target {
    client: Client,
    is_new: bool,
    /// The checkpoint that was checked before members of the old cluster were given up.
    checked: Option<Sources>,
    /// Nodes that are running, and may not be members.
    others: Vec<SocketAddr>,
}

/// The cluster as it is, if that serves, or else a new one.
fn serving_cluster(
    cluster: &str,
    restore: &Restore,
    needs_checkpoint: bool,
    has_changed: &mut bool,
    observe: &mut dyn FnMut(Progress),
) -> Result<Target> {
    if let Some(nodes) = restore.nodes.filter(|&it| it < COPIES) {
        return Err(Error::Invalid(format!("a cluster needs {COPIES} nodes to hold an update, not {nodes}")));
    }
    let name = cluster.parse::<ClusterName>().map_err(|error| Error::Invalid(error.to_string()))?;
    let (mut config_store, started) = (name.config_store(), Instant::now());
    let connect = |is_new, checked, mut others: Vec<_>| {
        let mut client = Client::connect(cluster)?;
        others.extend(members::await_newcomers(&mut client, is_new)?);
        Ok(Target { client, is_new, checked, others })
    };
    let (wanted, (_, first)) =
        (Wanted::of(restore.checkpoint.as_deref(), None)?, read_configuration(&mut config_store)?);
    let mut outage = outage::find(&name, restore)?;
    while let Some(found) = outage {
        if surveyed::forerunner(&found.stored) != surveyed::forerunner(&first) {
            return Err(Error::Failed(surveyed::ANOTHER_CLUSTER.into()));
        }
        match found.begin_anew(&name, restore, needs_checkpoint.then_some(wanted), observe) {
            Ok(checked) => {
                *has_changed = true;
                observe(Progress { stage: "bootstrapping", done_bytes: 0, total_bytes: 0 });
                return connect(true, checked, found.prospect.nodes);
            }
            // After a power cut, the nodes that have the checkpoint may still be starting.
            Err(error @ Error::Failed(_)) if started.elapsed() < bootstrap::BOOTSTRAP_TIMEOUT => {
                outage = outage::find_further(&name, restore, &found)?;
                outage.as_ref().ok_or(error)?;
            }
            Err(error) => return Err(error),
        }
    }
    bootstrap::withdraw_lapsed_permit(&mut config_store)?;
    let ((_, now), forerunner) = (read_configuration(&mut config_store)?, surveyed::forerunner(&first));
    // A cluster that has come back from the logs has the very tables that the command was meant to give up.
    let is_continued = now.map().is_some_and(|map| map.has_come_back() && !now.is_for_restore)
        && surveyed::forerunner(&now) == first.map().map(|map| map.cluster).or(forerunner);
    if first.map().is_some() || is_continued {
        return connect(!is_continued && surveyed::forerunner(&now) != forerunner, None, Vec::new());
    }
    if now.awaits_redo_logs() && !restore.force {
        return Err(outage::spare_logs("the last stop has left the records in them"));
    }
    if !now.may_found && now.map().is_none() {
        if needs_checkpoint
            && restore.checkpoint.is_none()
            && now.stopped.as_ref().is_none_or(|it| it.checkpoint.is_none())
        {
            return Err(Error::Invalid(NO_STOP.into()));
        }
        bootstrap::permit_for_restore(&mut config_store, forerunner, has_changed)?;
    }
    observe(Progress { stage: "bootstrapping", done_bytes: 0, total_bytes: 0 });
    bootstrap::await_founders(&mut config_store, forerunner, restore.nodes, true, has_changed)?;
    connect(true, None, Vec::new())
}
