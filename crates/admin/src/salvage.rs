//! Going on without the members that held a shard's last complete replica, and saying which records that cost.

use crate::remnants::{Files, PerhapsOld};
use crate::restore::read_configuration;
use crate::surveyed::ANOTHER_CLUSTER;
use farline::rpc::{self, Rpc};
use farline::{Client, Error, Options, Result};
use farline_config::ConfigStore;
use farline_protocol::map::{Map, Member};
use farline_protocol::model::ids::{MemberIndex, NodeId, ShardId};
use farline_protocol::timing::PROMISED_FAILOVER;
use farline_protocol::wire::message::{
    ClientMetadata, Command, LAST_CUT_IS_UNKNOWN, MAP_IS_CHANGING, Rejection, Request, Response,
    SURVIVORS_MAY_LAG,
};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

/// A command starts one proposal at most, and that may fail.
const ORDER_INTERVAL: Duration = Duration::from_millis(100);

/// What an operator can do where no salvage is possible.
pub const WAY_ON: &str = "If none of the missing nodes can be brought back, start new ones and run \
    `farline restore --force --checkpoint NAME`, with a name from `farline checkpoint list`. \
    With no checkpoint, run `farline restore --force --empty`, \
    create the tables, and load the files with `farline load --by-id`.";

/// What a cluster is waiting for, when some shard has no complete replica within reach.
#[derive(Clone, Debug, Serialize)]
pub struct Shortfall {
    /// The members that nobody reaches.
    pub missing: Vec<SocketAddr>,
    /// The shards whose complete replicas are all among them.
    pub shards: Vec<StrandedShard>,
    /// How many shards there are in all.
    pub shard_count: usize,
    /// Whether three witnesses are missing, or all that there are, in this map or an earlier one. Then nothing can stop those
    /// members from serving old records to the clients that reach them, if they are only cut off or paused. So a salvage needs
    /// [`Fate::Ended`].
    pub missing_may_serve: bool,
    /// Whether all that are left trail, and cannot tell which updates they have missed. A salvage then only writes its files.
    pub only_trailing_are_left: bool,
    /// The same, where some that are left were active, but so few that all of them may have lagged.
    pub survivors_may_lag: bool,
}

/// A shard with no complete replica within reach.
#[derive(Clone, Debug, Serialize)]
pub struct StrandedShard {
    /// Its number.
    pub shard: u16,
    /// The members that have a part of it, or a copy that may have missed an update.
    pub partial: Vec<SocketAddr>,
}

/// What an operator knows of the members that are given up. The cluster cannot find it out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// They may be only cut off or paused.
    Unknown,
    /// Their processes have ended, or their machines are off.
    Ended,
}

/// What the members of the last opened map agree on.
struct Survey {
    map: Map,
    missing: Vec<NodeId>,
    stranded: Vec<ShardId>,
    knows_last_cut: bool,
    /// A member that can propose the next map.
    coordinator: Member,
}

impl Survey {
    /// A cluster that needs a salvage may still change its map, to take a node in or as replicas catch up.
    /// A member that has just begun to watch the others then takes a moment to miss those that are gone.
    fn take(client: &mut Client, deadline: Instant) -> Result<Survey> {
        let mut first_doubt = None;
        loop {
            if let Some(survey) = Survey::take_unless_changing(client, &mut first_doubt)? {
                return Ok(survey);
            }
            if Instant::now() >= deadline {
                return Err(Error::Failed(format!("{MAP_IS_CHANGING} all the time: try again")));
            }
            std::thread::sleep(ORDER_INTERVAL);
        }
    }

    fn take_unless_changing(
        client: &mut Client,
        first_doubt: &mut Option<Instant>,
    ) -> Result<Option<Survey>> {
        let map = opened_map(client)?;
        let responses = client.ask_each(map.members.iter().map(|member| request(&map, member, None, &[])));
        let (mut missing, mut opinions, mut denial) = (Vec::new(), Vec::new(), None);
        for (member, response) in map.members.iter().zip(responses) {
            match response {
                Ok(Response::Missing { members, stranded, knows_last_cut }) => {
                    opinions.push((member, members, stranded, knows_last_cut))
                }
                // It is there, but does not watch the others.
                Ok(Response::NoNews) => {}
                Ok(Response::Rejected(Rejection::Invalid(reason))) if reason == MAP_IS_CHANGING => {
                    return Ok(None);
                }
                Ok(other) => denial = denial.or(Some((member.address, Error::unexpected(other)))),
                Err(denied @ Error::Connect { .. }) => return Err(denied),
                Err(_) => missing.push(member.id),
            }
        }
        // The members take longer than this machine to miss those that have just crashed.
        let mut may_yet_notice =
            || first_doubt.get_or_insert_with(Instant::now).elapsed() < PROMISED_FAILOVER;
        if let Some((address, reason)) = denial {
            let is_missing = |member: &MemberIndex| missing.contains(&map.members[member.index()].id);
            let is_cut_short = map.shards.iter().any(|it| it.serving().iter().all(is_missing))
                || map.are_a_quorum(|witness| is_missing(&witness));
            if is_cut_short && may_yet_notice() {
                return Ok(None);
            }
            return Err(Error::Invalid(format!("there is nothing to salvage, says {address}: {reason}")));
        }
        let Some(&(coordinator, _, ref stranded, knows_last_cut)) = opinions.first() else {
            return Err(Error::Failed("no member responds, so only a checkpoint is left to restore".into()));
        };
        let (coordinator, stranded) = (coordinator.clone(), stranded.clone());
        // A member that some can still reach may be brought back with all that it holds.
        if let Some((Member { address, .. }, ..)) =
            opinions.iter().find(|(_, members, ..)| *members != missing)
        {
            if may_yet_notice() {
                return Ok(None);
            }
            return Err(Error::Failed(format!(
                "{address} and this machine do not miss the same members: mend the network, or try again"
            )));
        }
        Ok(Some(Survey { map, missing, stranded, knows_last_cut, coordinator }))
    }

    /// Whether a salvage would give up only what it would have when `first` was taken.
    fn is_within(&self, first: &Survey) -> bool {
        BTreeSet::from_iter(&self.missing) == BTreeSet::from_iter(&first.missing)
            && self.stranded.iter().all(|shard| first.stranded.contains(shard))
    }

    /// Orders the salvage until a map opens, and returns that.
    fn order(&self, client: &mut Client) -> Result<Map> {
        let (Survey { map, missing, stranded, coordinator, .. }, started) = (self, Instant::now());
        let spared = Vec::from_iter(map.shard_ids().filter(|shard| !stranded.contains(shard)));
        loop {
            // Unless it has given the salvage up, only the configuration store can say whether a map has opened.
            let response = client.ask_each([request(map, coordinator, Some(missing.clone()), &spared)]).pop();
            if let Some(Ok(Response::Rejected(Rejection::TooLarge(reason)))) = response {
                return Err(Error::Failed(reason));
            }
            std::thread::sleep(ORDER_INTERVAL);
            let reason = match opened_map(client) {
                Ok(opened) if opened.cluster != map.cluster => {
                    return Err(Error::Failed(ANOTHER_CLUSTER.into()));
                }
                Ok(opened) if opened.epoch > map.epoch => return Ok(opened),
                Ok(_) => format!("{} has opened no new map, and its log may say why", coordinator.address),
                Err(error) => error.to_string(),
            };
            if started.elapsed() >= client.timeout() {
                return Err(Error::Unknown { reason, update: None });
            }
        }
    }

    fn shortfall(&self) -> Shortfall {
        let Survey { map, missing, stranded, .. } = self;
        let is_left = |member: MemberIndex| !missing.contains(&map.members[member.index()].id);
        let address = |member: MemberIndex| map.members[member.index()].address;
        let stranded = stranded.iter().map(|&shard| {
            let partial = map.placement(shard).replicas().filter(|&member| is_left(member));
            StrandedShard { shard: shard.0, partial: partial.map(address).collect() }
        });
        let survivors_may_lag = !self.knows_last_cut && map.active().any(is_left);
        Shortfall {
            missing: map.indexes().filter(|&member| !is_left(member)).map(address).collect(),
            shards: stranded.collect(),
            shard_count: map.shards.len(),
            missing_may_serve: map.are_a_quorum(|witness| !is_left(witness)) || !map.unsealed.is_empty(),
            only_trailing_are_left: !self.knows_last_cut && !survivors_may_lag,
            survivors_may_lag,
        }
    }
}

pub(crate) fn opened_map(client: &Client) -> Result<Map> {
    map_in(&mut client.config_store())
}

pub(crate) fn map_in(store: &mut ConfigStore) -> Result<Map> {
    let (_, configuration) = read_configuration(store)?;
    configuration
        .map()
        .map(|map| Map::clone(map))
        .ok_or_else(|| Error::Failed("the cluster is being bootstrapped anew".into()))
}

fn request(
    map: &Map,
    member: &Member,
    given_up: Option<Vec<NodeId>>,
    spared: &[ShardId],
) -> (SocketAddr, Request) {
    (
        member.address,
        Request::Salvage { node: member.id, epoch: map.epoch, given_up, spared: spared.to_vec() },
    )
}

/// For each table that has lost records, how many.
pub(crate) fn lost_records(description: &ClientMetadata) -> BTreeMap<String, u64> {
    let losses = description.losses();
    let counts = description.tables.iter().map(|entry| (&entry.spec.name, losses.lost_count(entry.shape)));
    counts.filter(|&(_, count)| count > 0).map(|(name, count)| (name.clone(), count)).collect()
}

/// What [`salvage`] would give up. It changes nothing, and fails unless the cluster is
/// waiting for a complete replica of some shard.
pub fn shortfall(cluster: &str) -> Result<Shortfall> {
    let mut client = rpc::open(cluster, Options::default())?;
    let deadline = Instant::now() + client.timeout();
    Ok(Survey::take(&mut client, deadline)?.shortfall())
}

/// Has the cluster go on without the members `given_up`, which must be those that it is waiting for.
/// This cannot be undone, even if they come back.
///
/// Of the shards that they leave with no complete replica, it keeps the records that a partial replica is
/// known to have right. Reads and updates of the others fail with [`Error::Lost`].
///
/// If those members [could go on serving](Shortfall::missing_may_serve), it is refused unless their `fate`
/// is [`Fate::Ended`]. Should that be untrue, clients beside them may read stale records.
///
/// Whatever a survivor still has of the lost records is first written to files, in a new folder in the working directory.
/// If [only nodes that trail are left](Shortfall::only_trailing_are_left), or [all may have lagged](Shortfall::survivors_may_lag),
/// that is all: it then fails, and names those files.
pub fn salvage(cluster: &str, given_up: &[SocketAddr], fate: Fate) -> Result<Vec<PerhapsOld>> {
    salvage_into(cluster, given_up, fate, Path::new("."))
}

/// As [`salvage`], with the new folder in `directory`. If the files cannot be written, nothing is given up.
pub fn salvage_into(
    cluster: &str,
    given_up: &[SocketAddr],
    fate: Fate,
    directory: &Path,
) -> Result<Vec<PerhapsOld>> {
    let mut client = rpc::open(cluster, Options::default())?;
    let deadline = Instant::now() + client.timeout();
    let survey = Survey::take(&mut client, deadline)?;
    check_consent(survey.shortfall(), given_up, fate)?;
    let survivors = survey.map.members.iter().filter(|member| !survey.missing.contains(&member.id));
    let survivors = Vec::from_iter(survivors.map(|member| member.address));
    let since_1970 = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    let folder = std::path::absolute(directory)?.join(format!("farline-salvage-{}", since_1970.as_millis()));
    let files = Files::write(&mut client, &survivors, &survey.stranded, folder)?;
    if !survey.knows_last_cut {
        let reason =
            if survey.shortfall().survivors_may_lag { SURVIVORS_MAY_LAG } else { LAST_CUT_IS_UNKNOWN };
        return Err(refusal(reason, &files.trimmed(None)));
    }
    match give_up(&mut client, survey, given_up, fate) {
        Ok(()) => Ok(files.trimmed(Client::connect(cluster).ok().as_ref().map(Rpc::description))),
        Err(error) if error.may_have_happened() => Err(error),
        Err(error) => {
            files.remove();
            Err(error)
        }
    }
}

/// The survivors lose their memory on either way on, so it says what has been kept of that.
fn refusal(reason: &str, kept: &[PerhapsOld]) -> Error {
    let describe = |PerhapsOld { table, file, records, changes }: &PerhapsOld| {
        let changes = changes.iter().map(|it| format!(", and some later changes in {}", it.display()));
        format!(
            "\n{table}: {records} records are kept, perhaps old, in {}{}",
            file.display(),
            String::from_iter(changes)
        )
    };
    Error::Failed(format!(
        "nothing was given up, since {reason}{}\n{WAY_ON}",
        String::from_iter(kept.iter().map(describe))
    ))
}

/// Waits for the replicas that have to catch up after a salvage, and says why any updates still wait.
pub fn why_updates_wait(client: &mut Client) -> Option<String> {
    // A description may overtake the first cut of an epoch, which this command does not.
    let answer = client.command(Command::DescribeWhole).map_err(Error::harmless);
    let catching_up =
        matches!(answer, Err(Error::TimedOut(_))).then(|| "a replica has yet to catch up".into());
    // This map is the sequencer's. A single node may still have the one before.
    client.description().why_updates_wait().or(catching_up)
}

fn give_up(client: &mut Client, mut survey: Survey, given_up: &[SocketAddr], fate: Fate) -> Result<()> {
    let deadline = Instant::now() + client.timeout();
    loop {
        check_consent(survey.shortfall(), given_up, fate)?;
        let opened = survey.order(client)?;
        let Err(overtaken) = judge(&survey.map, &opened, &survey.missing) else { return Ok(()) };
        // The operator's word still holds if the same nodes are missing, and no more is at stake.
        survey = match Survey::take(client, deadline) {
            Ok(next) if next.is_within(&survey) && Instant::now() < deadline => next,
            _ => return Err(overtaken),
        };
    }
}

/// This cannot go out of date: a node obeys the command only under the surveyed map, and for these very members.
fn check_consent(shortfall: Shortfall, given_up: &[SocketAddr], fate: Fate) -> Result<()> {
    let Shortfall {
        missing: addresses, missing_may_serve, only_trailing_are_left, survivors_may_lag, ..
    } = shortfall;
    if BTreeSet::from_iter(given_up) != BTreeSet::from_iter(&addresses) {
        return Err(Error::Invalid(format!("the missing members are {addresses:?}, and not {given_up:?}")));
    }
    if missing_may_serve && !(only_trailing_are_left || survivors_may_lag) && fate != Fate::Ended {
        return Err(Error::Invalid(format!(
            "{addresses:?} include too many of the witnesses, so they may serve old records if they are only cut \
             off or paused: make sure that they have ended, and say so (--confirm-ended, or Fate::Ended)"
        )));
    }
    Ok(())
}

/// Whether a `new` map is what the salvage was to bring about. Any other change of map voids the command.
fn judge(old: &Map, new: &Map, given_up: &[NodeId]) -> Result<()> {
    let listed = new.members.iter().filter(|member| given_up.contains(&member.id));
    let listed: Vec<_> = listed.map(|member| member.address).collect();
    // One that was given up may have joined again since, with nothing.
    if listed.is_empty() || new.losses.iter().any(|loss| !old.losses.contains(loss)) {
        return Ok(());
    }
    Err(Error::Failed(format!(
        "the map has changed meanwhile, and {listed:?} are members of the new one: see whether a salvage is still needed"
    )))
}
