//! What the cluster says of itself.

use crate::restore::read_configuration;
use crate::{Activity, CheckpointStatus, Durability, Outage, jobs, salvage};
use farline::rpc::{self, Rpc};
use farline::{Client, Error, Options, Result};
use farline_config::{ClusterName, EtcdHealth};
use farline_protocol::map::{COPIES, Cause, Configuration, Map, Member};
use farline_protocol::model::activity::Lag;
use farline_protocol::model::ids::{MemberIndex, ShardId};
use farline_protocol::timing::SILENCE_LIMIT;
use farline_protocol::wire::message::{ClientMetadata, Report, Request, Response};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

/// Each node that is asked by a client with no description sends the whole map, so only so many are asked.
const FIRST_DESCRIBERS_MAX: usize = 8;
/// How long a member that trails has to answer. The map and the sequencer say what matters most about it.
const TRAILING_WAIT: Duration = Duration::from_millis(300);
/// How much longer the others have.
const ACTIVE_WAIT: Duration = Duration::from_millis(1700);
/// How often the client's other operations move while the configuration store is read.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Fewer packets that were sent again may be chance.
const RESENT_MIN: u64 = 10;

/// The state of a cluster.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// The number of the map in force.
    pub epoch: u64,
    /// How many shards have fewer than three complete replicas on members that answer. It does not wait for the map
    /// to change, so it tells at once whether another node may be taken down.
    pub short_shards: usize,
    /// Whether any replica is being sent its shard.
    pub rebuilding: bool,
    /// The members, the sequencer first.
    pub nodes: Vec<NodeStatus>,
    /// For each table that has lost records in a [salvage](crate::salvage()), how many. Only a node that
    /// serves names the tables, so this is empty if the client has yet to hear from one.
    pub lost_records: BTreeMap<String, u64>,
    /// What is wrong with the configuration store, if a member has found that it went back or was emptied, and it has
    /// not been put right. [`repair`](crate::repair()) is the remedy.
    pub store_trouble: Option<String>,
    /// How the etcd of `farline start` stands, if that was found out within the client's timeout. No node can fail over without it.
    pub etcd: Option<EtcdHealth>,
    /// The last checkpoint, and any failure since.
    pub checkpoint: CheckpointStatus,
    /// How far the redo log has come, if any member keeps one and the sequencer has answered.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub durability: Option<Durability>,
    /// What has happened, if the cluster waits for members that have been restarted, as after a power cut.
    pub outage: Option<Outage>,
}

/// The state of one member. Its figures are zero if it did not answer.
#[derive(Clone, Debug, Serialize)]
pub struct NodeStatus {
    /// Where its agent listens.
    pub address: SocketAddr,
    /// The machine that it is on.
    pub machine: String,
    /// `"active"`, or `"trailing"` if nobody waits for it. After a power cut it is `"restarted"` or `"missing"`.
    pub state: &'static str,
    /// Why it trails, if it does: it is `"late"`, `"behind"`, `"lost"`, `"draining"` or `"drained"`.
    pub cause: Option<&'static str>,
    /// If it trails: how many cuts it has yet to replay, as the sequencer sees it.
    pub cuts_behind: u64,
    /// How long it takes to respond to the sequencer.
    pub response_ms: f64,
    /// The mean time in this epoch from the sequencer's sending it a cut to hearing that it has applied that.
    pub lag_ms: Option<f64>,
    /// A time within which 99% of those were. It is up to twice the 99th percentile.
    pub lag_p99_ms: Option<f64>,
    /// The share of the packets from its machine, or else of those to it, that were sent again in the last five seconds,
    /// whichever is larger. It is zero if there were fewer than ten such.
    pub resent_share: f64,
    /// Whether it answered. A new process at its address does not count.
    pub answering: bool,
    /// Whether it is handing its shards over, in order to leave.
    pub draining: bool,
    /// How many shards it holds, whole or not.
    pub shards: usize,
    /// Its process id, on its machine.
    pub pid: u32,
    /// The processor time that it has used.
    pub cpu_seconds: f64,
    /// The bytes that its agent has received and sent.
    pub wire_bytes: u64,
    /// Gaps that its agent has opened between the lines of an operation.
    pub gaps_opened: u64,
    /// WRITEs that its agent has held back.
    pub writes_held: u64,
    /// Requests that its agent has rejected for their key.
    pub keys_rejected: u64,
    /// Lines that its agent has fetched for READs.
    pub lines_read: u64,
    /// What it may spend on tables.
    pub memory_bytes: u64,
    /// Where it serves `/metrics` and `/health`, if it does.
    pub metrics: Option<SocketAddr>,
    /// What it has done, and how it stands.
    pub activity: Activity,
}

impl NodeStatus {
    /// Its state with the cause, in a word or two: `active`, or `trailing: late`.
    pub fn standing(&self) -> String {
        self.cause.map_or(self.state.into(), |cause| format!("{}: {cause}", self.state))
    }
}

/// What the nodes have said. Any node answers these requests from its own memory, without waiting for a cut.
#[derive(Default)]
struct Survey {
    /// The newest that the client or a node has.
    description: Option<ClientMetadata>,
    /// Whether a node that serves has sent that, or knows of nothing newer.
    is_confirmed: bool,
    /// The nodes that were asked, and did not vouch for it.
    doubters: BTreeSet<SocketAddr>,
    reports: BTreeMap<SocketAddr, Result<Response>>,
    /// Then it is not waited for again.
    has_store_failed: bool,
    /// What the nodes have recorded in the store as wrong with it.
    store_trouble: Option<String>,
}

impl Survey {
    /// Asks those of `nodes` that have not been asked, all at once, so that silent ones cost one wait together.
    fn ask(&mut self, client: &mut Client, mut nodes: Vec<SocketAddr>) {
        nodes.retain(|address| !self.reports.contains_key(address));
        self.ask_within(client, TRAILING_WAIT, nodes.clone());
        nodes.retain(|address| {
            matches!(self.reports[address], Err(Error::TimedOut(_) | Error::Unknown { .. }))
        });
        // Only their answers tell who trails.
        if let Some(ClientMetadata { map, .. }) = self.description.as_ref().filter(|_| self.is_confirmed) {
            nodes.retain(|&address| {
                jobs::is_active(map, address) || self.responds_to_sequencer(client, map, address)
            });
        }
        self.ask_within(client, ACTIVE_WAIT, nodes);
    }

    /// Whether a member that has let the first wait pass is only far away. What a silent one owes has grown meanwhile.
    fn responds_to_sequencer(&self, client: &mut Client, map: &Map, member: SocketAddr) -> bool {
        let owed_seconds = |response: &Result<Response>| {
            let Ok(Response::Reported(report)) = response else { return None };
            Some(report.activity.observations.iter().find(|it| it.address == member)?.response_seconds)
        };
        let sequencer = map.members[map.sequencer().index()].address;
        let before = self.reports.get(&sequencer).and_then(owed_seconds);
        before.filter(|&before| before < SILENCE_LIMIT.as_secs_f64()).is_some_and(|before| {
            let again = client.ask_each_within(TRAILING_WAIT, [(sequencer, Request::Report)]);
            owed_seconds(&again[0]).is_some_and(|now| now < before + TRAILING_WAIT.as_secs_f64() / 2.0)
        })
    }

    fn ask_within(&mut self, client: &mut Client, wait: Duration, nodes: Vec<SocketAddr>) {
        let known = self.description.as_ref().map(|description| description.version);
        let describers = nodes.iter().take(if known.is_some() { nodes.len() } else { FIRST_DESCRIBERS_MAX });
        let reports = nodes.iter().map(|&address| (address, Request::Report));
        let descriptions = describers.map(|&address| (address, Request::Describe(known)));
        let mut responses = client.ask_each_within(wait, reports.chain(descriptions));
        let mut descriptions = responses.split_off(nodes.len());
        // The first after a salvage also waits for the names of the rescued records, which may be many.
        let are_overdue = descriptions.iter().all(Result::is_err);
        let has_only_reported = |(description, report): (&Result<_>, &Result<_>)| {
            matches!(description, Err(Error::Unknown { .. })) && report.is_ok()
        };
        if are_overdue && let Some(index) = descriptions.iter().zip(&responses).position(has_only_reported) {
            descriptions[index] =
                client.ask_each_within(ACTIVE_WAIT, [(nodes[index], Request::Describe(known))]).remove(0);
        }
        nodes.iter().zip(descriptions).for_each(|(&node, response)| self.take_description(node, response));
        self.reports.extend(nodes.into_iter().zip(responses));
    }

    fn take_description(&mut self, node: SocketAddr, response: Result<Response>) {
        if !matches!(response, Ok(Response::Described(_) | Response::NoNews)) {
            self.doubters.insert(node);
            return;
        }
        self.doubters.remove(&node);
        self.is_confirmed = true;
        if let Ok(Response::Described(news)) = response
            && self.description.as_ref().is_none_or(|known| known.version < news.version)
        {
            self.description = Some(news);
        }
    }

    /// The map that the nodes serve in, or else the last that was opened. Without the store, it is the newer of theirs
    /// and the one that was chosen `earlier`.
    fn map(&mut self, client: &mut Client, earlier: Option<Arc<Map>>) -> Result<Arc<Map>> {
        let known = match self.description.as_ref().map(|description| Arc::clone(&description.map)) {
            Some(map) if self.is_current(map.active().map(|it| &map.members[it.index()])) => return Ok(map),
            known => earlier.into_iter().chain(known).max_by_key(|map| map.epoch),
        };
        match known {
            Some(map) if self.has_store_failed => Ok(map),
            _ => stored(client).and_then(|it| self.map_in(&it)).or_else(|error| {
                self.has_store_failed = true;
                known.ok_or(error)
            }),
        }
    }

    /// Where two sets of nodes claim the store, this is the map of the set that answers.
    fn map_in(&mut self, configuration: &Configuration) -> Result<Arc<Map>> {
        self.store_trouble = configuration.trouble();
        let answers = |member: &Member| matches!(self.reports.get(&member.address), Some(Ok(Response::Reported(it))) if it.node == member.id);
        let mut maps = configuration.opened.iter().chain(&configuration.displaced).map(|it| &it.map);
        let map = maps.find(|map| map.members.iter().any(answers)).or(configuration.map());
        map.cloned().ok_or_else(|| Error::Failed("the cluster is being bootstrapped anew".into()))
    }

    /// Nodes that have been left behind know of nothing newer either. But a later map needs one of the `active` members.
    fn is_current<'a>(&self, mut active: impl Iterator<Item = &'a Member>) -> bool {
        let is_heard = |member: &Member| {
            let is_its_own =
                |it: &_| matches!(it, Ok(Response::Reported(report)) if report.node == member.id);
            self.reports.get(&member.address).is_none_or(is_its_own)
                && !self.doubters.contains(&member.address)
        };
        self.is_confirmed && active.all(is_heard)
    }

    /// Fails if no node has answered. Being refused says more than silence does.
    fn require_answer(&mut self) -> Result<()> {
        if self.reports.values().any(Result::is_ok) {
            return Ok(());
        }
        let errors = std::mem::take(&mut self.reports).into_values().filter_map(Result::err);
        let telling = errors.max_by_key(|error| matches!(error, Error::Connect { .. }));
        Err(telling.map_or_else(|| Error::Failed("no node is known".into()), Error::harmless))
    }
}

/// The store has a timeout of its own, which may be longer than the client's, and longer than the client may stay away.
pub(crate) fn stored(client: &mut Client) -> Result<Configuration> {
    let read = |mut store| read_configuration(&mut store).map(|(_, configuration)| configuration);
    let (store, (sender, result), began) = (client.config_store(), mpsc::channel(), Instant::now());
    if thread::Builder::new().spawn(move || _ = sender.send(read(store))).is_err() {
        return read(client.config_store());
    }
    loop {
        if let Ok(configuration) = result.recv_timeout(POLL_INTERVAL) {
            return configuration;
        }
        client.poll(Duration::ZERO);
        if began.elapsed() >= client.timeout() || client.is_interrupted() {
            return Err(Error::TimedOut("the configuration store has not answered".into()));
        }
    }
}

/// As [`Admin::status`](crate::Admin::status), without connecting first, which needs a cluster that serves.
pub fn status(cluster: &str, options: Options) -> Result<Status> {
    survey(&mut rpc::open(cluster, options)?)
}

/// Whether the configuration store is known to hold the map of a cluster that has served.
pub fn has_served(cluster: &str) -> bool {
    let stored =
        cluster.parse::<ClusterName>().ok().and_then(|it| read_configuration(&mut it.config_store()).ok());
    stored.is_some_and(|(_, it)| it.opened.is_some() && !it.is_unused)
}

pub(crate) fn survey(client: &mut Client) -> Result<Status> {
    let (store, began) = (client.config_store(), Instant::now());
    let asking_etcd = store.is_guarded().then(|| thread::Builder::new().spawn(move || store.health()));
    let addresses = |map: &Map| map.members.iter().map(|member| member.address).collect();
    let (description, nodes) = match client.description_or_addresses() {
        Ok(description) => (Some(description.clone()), addresses(&description.map)),
        Err(nodes) => (None, nodes.to_vec()),
    };
    let mut survey = Survey { description, ..Survey::default() };
    survey.ask(client, nodes);
    let mut map = survey.map(client, None);
    // What its further members say, or fail to, may show that this map is old too.
    while let Ok(known) = &map
        && !known.members.iter().all(|member| survey.reports.contains_key(&member.address))
    {
        survey.ask(client, addresses(known));
        map = survey.map(client, map.ok());
    }
    survey.require_answer()?;
    let map = map?;
    let report = |member: &Member| match survey.reports.remove(&member.address) {
        Some(Ok(Response::Reported(report))) => Some(report),
        _ => None,
    };
    let mut reports = Vec::from_iter(map.members.iter().map(report));
    let (mut checkpoint, outage) = (CheckpointStatus::of(&map, &reports), Outage::of(&map, &reports));
    // A process that serves under another map has not been restarted, and has lost nothing.
    let serves_another = |(member, report): (&Member, &Option<Report>)| {
        report.as_ref().is_some_and(|it| it.node != member.id && it.activity.epoch.is_some())
    };
    let outage = outage.filter(|_| !map.members.iter().zip(&reports).any(serves_another));
    let needs_advice = match outage {
        Some(_) => checkpoint.last.is_none() || !map.keeps_logs(),
        None => {
            let is_empty = client.description_or_addresses().is_ok_and(|it| it.tables.is_empty());
            is_empty && checkpoint.last.is_some() && !checkpoint.is_own
        }
    };
    if needs_advice {
        checkpoint.search_disks(client, &map, &reports)?;
    }
    let sequencers = reports[map.sequencer().index()].as_mut();
    let durability = sequencers.and_then(|report| report.durability.take()).map(|it| *it);
    let describe = |index: MemberIndex| {
        let (member, report) = (&map.members[index.index()], &mut reports[index.index()]);
        let own = report.take_if(|report| report.node == member.id);
        let status = node_status(member, map.cause(index), map.shards_of(index).count(), own);
        match (&outage, report) {
            (Some(_), Some(new)) => NodeStatus { state: "restarted", cause: None, pid: new.pid, ..status },
            (Some(Outage { survivors: 0, .. }), None) => {
                NodeStatus { state: "missing", cause: None, ..status }
            }
            _ => status,
        }
    };
    let mut nodes: Vec<_> = map.indexes().map(describe).collect();
    let short_shards = short_shards(&map, |member| nodes[member.index()].answering);
    nodes[..=map.sequencer().index()].rotate_right(1);
    for observation in nodes[0].activity.observations.clone() {
        if let Some(node) = nodes.iter_mut().find(|node| node.address == observation.address) {
            node.cuts_behind = observation.cuts_behind;
            node.response_ms = 1e3 * observation.response_seconds;
        }
    }
    for Lag { address, cuts, .. } in nodes[0].activity.lags.clone() {
        if let Some(node) = nodes.iter_mut().find(|node| node.address == address) {
            [node.lag_ms, node.lag_p99_ms] =
                [cuts.mean_seconds(), cuts.p99_below_seconds()].map(|it| it.map(|seconds| 1e3 * seconds));
        }
    }
    note_resent_shares(&mut nodes);
    let asking_etcd =
        asking_etcd.transpose().map_err(|error| Error::Failed(format!("cannot ask etcd: {error}")))?;
    while asking_etcd.as_ref().is_some_and(|it| !it.is_finished())
        && began.elapsed() < client.timeout()
        && !client.is_interrupted()
    {
        client.poll(Duration::ZERO);
        thread::sleep(POLL_INTERVAL);
    }
    let machines =
        BTreeSet::from_iter(nodes.iter().filter(|it| it.answering && !it.draining).map(|it| &it.machine));
    Ok(Status {
        etcd: asking_etcd
            .filter(|it| it.is_finished())
            .and_then(|it| it.join().ok()?)
            .map(|it| it.among(machines.len())),
        epoch: map.epoch.0.into(),
        short_shards,
        rebuilding: map.is_rebuilding(),
        store_trouble: nodes
            .iter()
            .find_map(|node| node.activity.store_trouble.clone())
            .or(survey.store_trouble),
        nodes,
        checkpoint,
        durability,
        outage,
        lost_records: survey.description.as_ref().map(salvage::lost_records).unwrap_or_default(),
    })
}

fn note_resent_shares(nodes: &mut [NodeStatus]) {
    // The nodes of one machine all report the same packets.
    let by_machine = BTreeMap::from_iter(
        nodes.iter().filter(|it| it.answering).map(|it| (it.address.ip(), &it.activity.packets.recent)),
    );
    let mut resent_to = BTreeMap::<_, u64>::new();
    for &(peer, count) in by_machine.values().flat_map(|it| &it.resent_to) {
        *resent_to.entry(peer).or_default() += count;
    }
    let share = |resent: u64, all: u64| {
        if resent < RESENT_MIN { 0.0 } else { resent as f64 / all.max(resent) as f64 }
    };
    for node in nodes.iter_mut().filter(|it| it.answering) {
        let (own, to_it) = (&node.activity.packets.recent, resent_to.get(&node.address.ip()));
        node.resent_share = share(own.resent, own.sent).max(share(*to_it.unwrap_or(&0), own.received));
    }
}

/// A replica that trails needs the log which the shard's holders keep, so it counts only if they all answer too.
fn short_shards(map: &Map, answers: impl Fn(MemberIndex) -> bool) -> usize {
    let is_short = |&shard: &ShardId| {
        map.machines_of(map.complete_replicas(shard).filter(|&member| answers(member))) < COPIES
            || !map.placement(shard).holders.iter().all(|&holder| answers(holder))
    };
    map.shard_ids().filter(is_short).count()
}

fn node_status(member: &Member, cause: Option<Cause>, shards: usize, report: Option<Report>) -> NodeStatus {
    let (answering, report) = (report.is_some(), report.unwrap_or_default());
    NodeStatus {
        address: member.address,
        machine: member.machine.clone(),
        state: if cause.is_some() { "trailing" } else { "active" },
        cause: cause.map(Cause::name),
        cuts_behind: 0,
        response_ms: 0.0,
        lag_ms: None,
        lag_p99_ms: None,
        resent_share: 0.0,
        answering,
        draining: member.draining,
        shards,
        pid: member.pid,
        cpu_seconds: report.cpu_seconds,
        wire_bytes: report.wire_bytes,
        gaps_opened: report.gaps_opened,
        writes_held: report.writes_held,
        keys_rejected: report.keys_rejected,
        lines_read: report.lines_read,
        memory_bytes: member.memory_bytes,
        metrics: report.metrics,
        activity: *report.activity,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use farline_protocol::model::ids::NodeId;

    fn report(id: u64) -> Result<Response> {
        Ok(Response::Reported(Report { node: NodeId(id), ..Report::default() }))
    }

    /// Of two active members, the first knows of nothing newer. These are the second's answers.
    fn is_current(second_report: Result<Response>, second_description: Result<Response>) -> bool {
        let active = [1, 2].map(|port: u16| {
            let (id, address, machine) = (NodeId(port.into()), ([127, 0, 0, 1], port).into(), "a".into());
            Member {
                id,
                address,
                machine,
                pid: 2,
                network: 0,
                memory_bytes: 0,
                draining: false,
                waits_for_all: false,
                keeps_log: false,
            }
        });
        let reports = [(active[0].address, report(1)), (active[1].address, second_report)].into();
        let mut survey = Survey { reports, ..Survey::default() };
        survey.take_description(active[0].address, Ok(Response::NoNews));
        survey.take_description(active[1].address, second_description);
        survey.is_current(active.iter())
    }

    #[test]
    fn a_map_is_not_taken_for_current_on_the_word_of_only_some_of_its_active_members() {
        let reports = [report(2), report(3), Err(Error::TimedOut(String::new()))];
        assert_eq!(reports.map(|report| is_current(report, Ok(Response::NoNews))), [true, false, false]);
    }

    #[test]
    fn nor_if_one_of_them_is_there_but_does_not_serve() {
        assert!(!is_current(report(2), Ok(Response::NotNow("it is waiting for a map".into()))));
    }
}
