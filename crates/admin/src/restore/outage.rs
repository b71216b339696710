//! Has the leader of a recovery found the cluster into which a checkpoint is loaded, when the old one cannot serve.
//!
//! The new cluster has no tables and takes none but a restore's, so no older state is served in between. The leader sees
//! to it that no member serves on beside it. Whether the members and the logs may be given up is decided here.

use super::bootstrap::{self, BOOTSTRAP_TIMEOUT};
use super::sources::{self, Sources, Wanted};
use super::{Restore, endings, members, read_configuration};
use crate::jobs::Progress;
use crate::recover::{self, Phase, Prospect};
use farline::rpc;
use farline::{Error, Result};
use farline_config::{ClusterName, Presence};
use farline_protocol::map::{COPIES, Configuration, Map, Member};
use farline_protocol::timing::POLL_INTERVAL;
use farline_protocol::wire::comeback::Order;
use farline_protocol::wire::message::Response;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// When no further node has answered for so long, all are taken to have come.
const QUIET: Duration = Duration::from_secs(3);

/// A cluster whose nodes wait for an operator.
pub struct Outage {
    pub stored: Configuration,
    pub prospect: Prospect,
    /// Whether the new cluster is to restore the last stop by itself.
    pub resumes_stop: bool,
}

/// Waits until the cluster serves, or has no map and no logs that could come back, or else its nodes have found each other.
pub fn find(name: &ClusterName, restore: &Restore) -> Result<Option<Outage>> {
    let (cluster, started) = (name.to_string(), Instant::now());
    let (mut nodes, mut changed, mut reason) = (Vec::new(), started, String::new());
    loop {
        let (_, stored) = read_configuration(&mut name.config_store())?;
        if stored.map().is_some() {
            let Some(why) = members::why_not_serving(&mut members::open(&cluster)?, POLL_INTERVAL)? else {
                return Ok(None);
            };
            reason = why;
        }
        let is_overdue = started.elapsed() > BOOTSTRAP_TIMEOUT;
        match recover::any_prospect(&cluster) {
            None if stored.is_open_to_founders() => return Ok(None),
            Some(prospect) if prospect.is_vacant => return Ok(None),
            Some(prospect) if prospect.phase == Phase::Waiting => {
                if nodes != prospect.nodes {
                    (nodes, changed) = (prospect.nodes.clone(), Instant::now());
                }
                let are_enough = nodes.len() >= restore.nodes.unwrap_or(COPIES);
                if is_overdue || (are_enough && (prospect.missing.is_empty() || changed.elapsed() > QUIET)) {
                    return Ok(Some(Outage { stored, prospect, resumes_stop: false }));
                }
            }
            None if is_overdue && stored.map().is_none() => {
                return Err(Error::Failed("no node answers, so nothing was restored".into()));
            }
            prospect if is_overdue => {
                return Err(Error::Failed(format!(
                    "the cluster is not serving, but could still recover, and its nodes may still hold records, so nothing \
                     was given up; start those that have ended ({})",
                    prospect.map_or(reason, |it| it.reason)
                )));
            }
            _ => {}
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// The same, if a further node comes soon.
pub fn find_further(name: &ClusterName, restore: &Restore, last: &Outage) -> Result<Option<Outage>> {
    std::thread::sleep(QUIET);
    Ok(find(name, restore)?.filter(|it| it.prospect.nodes.len() > last.prospect.nodes.len()))
}

impl Outage {
    /// Gives the cluster up, once any checkpoint that is `wanted` has been found whole, and fits.
    pub fn begin_anew(
        &self,
        name: &ClusterName,
        restore: &Restore,
        wanted: Option<Wanted<'_>>,
        observe: &mut dyn FnMut(Progress),
    ) -> Result<Option<Sources>> {
        let (cluster, nodes) = (name.to_string(), &self.prospect.nodes);
        let mut client = rpc::open_without_map(&cluster)?;
        let mut founders = members::answering(&mut client, nodes.iter().copied());
        let without = self.require_leave(name, restore, &founders)?;
        let (count, least) = (founders.len(), restore.nodes.unwrap_or(COPIES));
        if count < least {
            return Err(Error::Failed(format!(
                "only {count} nodes answer, and the new cluster needs {least}, so nothing was given up"
            )));
        }
        let find = |wanted| sources::find(&mut client, nodes, wanted, &restore.from, None, observe);
        let checked = wanted.map(find).transpose()?;
        founders.retain(|node| !node.draining);
        let tables = checked.as_ref().map_or(&[][..], |it| &it.tables);
        let plan = |shards| bootstrap::require_room(shards, &founders, tables).map(|bytes| (shards, bytes));
        // More founders get more shards, which may take more room.
        let usual = Map::usual_shards(founders.len());
        let shards = plan(usual)
            .or_else(|_| plan(self.stored.map().map_or(usual, |old| usual.min(old.shards.len() as u16))))
            .map_err(|rejection| Error::unexpected(Response::Rejected(rejection)))?;
        if let Some(sources) = checked.as_ref().filter(|_| restore.force && !self.prospect.is_without_logs) {
            let give_up = "give them up with `farline restore --force --empty`";
            sources.make_up_copies(&mut client, (nodes, &restore.from), give_up, observe)?;
        }
        // A node with a log may have started while the checkpoint was being read.
        recover::any_prospect(&cluster).map_or(Ok(()), |it| require_no_logs(restore, &it))?;
        let resumes_stop = self.resumes_stop;
        let order = Order {
            without,
            is_empty: true,
            shards_for_restore: Some(shards),
            resumes_stop,
            ..Order::default()
        };
        let founding = |_: &str| observe(Progress { stage: "founding", done_bytes: 0, total_bytes: 0 });
        recover::carry_out(&cluster, &self.stored, order, founding).map_err(|error| match error {
            Error::Failed(why) if !restore.confirm_ended && !self.prospect.missing.is_empty() => {
                Error::Failed(format!("{why}; {CONFIRM}"))
            }
            other => other,
        })?;
        Ok(checked)
    }

    /// Fails unless the operator has said enough to give the old members up. Returns those that the leader is to take for ended.
    fn require_leave(
        &self,
        name: &ClusterName,
        restore: &Restore,
        nodes: &[Member],
    ) -> Result<Vec<SocketAddr>> {
        let successor = |old: &Member| nodes.iter().find(|it| it.address == old.address && it.id != old.id);
        let has_ended = |old: &&Member| match successor(old) {
            Some(new) if endings::has_taken_the_place(new, old, restore.confirm_ended) => true,
            _ => nodes.iter().all(|it| it.id != old.id) && endings::is_proven(name, old),
        };
        let members = self.stored.map().into_iter().flat_map(|map| &map.members);
        let (ended, holders): (Vec<_>, Vec<_>) = members.partition(has_ended);
        let addresses = |members: &[&Member]| Vec::from_iter(members.iter().map(|it| it.address));
        let has_twin =
            |old: &&Member| successor(old).is_some() && (!restore.force || Presence::is_shown(old.id.0));
        let are_twins = holders.iter().all(has_twin);
        if are_twins {
            require_no_logs(restore, &self.prospect)?;
        }
        if !holders.is_empty() && !restore.confirm_ended && are_twins {
            return Err(Error::Invalid(format!(
                "the nodes {:?} may still hold records: new ones answer at their addresses, as after a reboot, but \
                 another machine could have those addresses too; {CONFIRM}",
                addresses(&holders)
            )));
        } else if !holders.is_empty() && !restore.force {
            return Err(Error::Invalid(format!(
                "the cluster is not serving, but could still recover, by itself or through `farline salvage`, since the \
                 nodes {:?} may still hold records, even if they refuse connections; only a forced restore gives those up",
                addresses(&holders)
            )));
        }
        Ok(if restore.confirm_ended { self.prospect.missing.clone() } else { addresses(&ended) })
    }
}

const CONFIRM: &str = "make sure that the old nodes have ended, and say so (--confirm-ended)";

fn require_no_logs(restore: &Restore, prospect: &Prospect) -> Result<()> {
    if restore.force || prospect.is_without_logs { Ok(()) } else { Err(spare_logs(&prospect.reason)) }
}

/// The refusal of a restore that is not forced.
pub fn spare_logs(reason: &str) -> Error {
    Error::Invalid(format!(
        "the nodes' redo logs may have later updates than any checkpoint, so nothing was restored ({reason}); \
         `farline status` says how the cluster comes back from them, and only a forced restore gives them up"
    ))
}
