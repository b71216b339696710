//! Saving what the nodes that were left out still hold, when no member is left to inherit it.
//!
//! That takes a map of two machines, and the loss of both. Such a map takes no updates, so the relics of the
//! nodes that were left out last have all that was ever acknowledged.

use crate::checkpoint::walk_order;
use crate::errands::{self, Progress};
use crate::salvage::opened_map;
use crate::{Checkpoint, Client, Error, Options, Result};
use farline_protocol::errand::{Finding, StateId};
use farline_protocol::map::{Holder, Map, Parting};
use farline_protocol::message::{Answer, Question};
use std::collections::BTreeSet;
use std::net::SocketAddr;

/// The relics after which nothing has been updated, and that have a whole replica of some shard.
pub(crate) fn current_relics(map: &Map) -> Vec<(&Parting, &Holder)> {
    let is_current = |parting: &Parting| !map.takes_updates() && parting.updated == map.lineage.updated;
    let relics = map.lineage.relics().filter(|(parting, _)| is_current(parting));
    relics.filter(|(_, holder)| holder.whole_shards().next().is_some()).collect()
}

impl Client {
    /// Writes a checkpoint from the memory of nodes that have been left out of the map, for
    /// [`restore`](Self::restore) to bring back. It has every update that was acknowledged, or else it fails.
    ///
    /// This is for a cluster that was down to two machines, and has lost both. It changes nothing in the
    /// cluster, and removes no checkpoint. Each shard may be on only one disk, and the tables are those that
    /// existed when the nodes were left out.
    pub fn rescue(cluster: &str, mut observe: impl FnMut(Progress)) -> Result<Checkpoint> {
        let mut client = Client::open(cluster, Options::default())?;
        let map = opened_map(&client)?;
        let relics = current_relics(&map);
        let Some(&(last, _)) = relics.last() else {
            return Err(Error::Invalid(
                "no node that was left out has a copy that is up to date, so there is nothing to rescue"
                    .into(),
            ));
        };
        if !map.losses.is_empty() {
            return Err(Error::Invalid("a checkpoint cannot hold a table that has lost records".into()));
        }
        let (order, cluster) = (walk_order(true), map.cluster);
        let state =
            StateId { unix_milliseconds: order.unix_milliseconds, cluster, epoch: last.epoch, cut: last.cut };
        let question = |&(parting, holder): &(&Parting, &Holder)| {
            (holder.address, Question::Rescue { node: holder.node, parting: parting.epoch, state, order })
        };
        let answers = client.ask_each(relics.iter().map(question));
        let (saving, silent): (Vec<_>, Vec<_>) =
            relics.iter().zip(answers).partition(|(_, answer)| matches!(answer, Ok(Answer::Done)));
        let nodes: Vec<_> = saving.iter().map(|((_, holder), _)| holder.address).collect();
        let saved: BTreeSet<_> = saving.iter().flat_map(|((_, holder), _)| holder.whole_shards()).collect();
        let lacking: Vec<_> =
            map.shard_ids().filter(|shard| !saved.contains(shard)).map(|shard| shard.0).collect();
        let walked = if lacking.is_empty() {
            let walks = nodes.iter().map(|&address| (address, None));
            client.follow_errands("saving", order.errand, walks, &mut observe).and_then(saved_bytes)
        } else {
            let silent: Vec<SocketAddr> = silent.iter().map(|((_, holder), _)| holder.address).collect();
            Err(Error::Failed(format!(
                "no node that answers has a whole and up-to-date copy of shards {lacking:?}; these others may: {silent:?}"
            )))
        };
        let bytes = walked.inspect_err(|_| client.abandon_walk(order, &nodes))?;
        client.confirm(state, &nodes, &mut observe)?;
        Ok(Checkpoint { name: state.to_string(), bytes })
    }
}

/// The nodes must have saved the same tables, and the same records where they share a shard.
fn saved_bytes(findings: Vec<Finding>) -> Result<u64> {
    let (mut table_sets, mut sums, mut bytes) = (BTreeSet::new(), BTreeSet::new(), 0);
    for finding in findings {
        let Finding::Walked { digests, saved_bytes, .. } = finding else {
            return Err(errands::unexpected(finding));
        };
        table_sets.insert(digests.iter().map(|digest| digest.table).collect::<BTreeSet<_>>());
        sums.extend(digests.iter().map(|digest| (digest.table, digest.shard, digest.sum)));
        bytes += saved_bytes;
    }
    let parts: BTreeSet<_> = sums.iter().map(|&(table, shard, _)| (table, shard)).collect();
    if table_sets.len() > 1 || parts.len() < sums.len() {
        return Err(Error::Failed("the nodes that were left out do not agree on the tables".into()));
    }
    Ok(bytes)
}
