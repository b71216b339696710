//! What happened between two polls of a cluster.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::SocketAddr;

use farline::{StageMeans, StageTimes};
use farline_admin::{
    Activity, BusyRecord, CheckpointStatus, ClientTotals, Eviction, NodeStatus, Status, TableTotals, Totals,
    Waits,
};
use serde::Serialize;

const LISTED_MAX: usize = 10;
/// A healthy network sends fewer of its packets again.
const LOSSY_SHARE_MIN: f64 = 0.002;

#[derive(Serialize)]
pub struct Rates {
    pub epoch: u64,
    pub short_shards: usize,
    pub rebuilding: bool,
    pub rebuild_left_bytes: u64,
    pub runs: Vec<farline_graph::Standing>,
    pub checkpoint: CheckpointStatus,
    pub writers: u64,
    pub committed_per_second: f64,
    pub refused_per_second: f64,
    pub combined_per_second: f64,
    pub lock_conflicts_per_second: f64,
    pub lines_read_per_second: f64,
    pub commits: Durations,
    pub cuts: Durations,
    /// Of the clients that also update.
    pub read_stages_ms: StageMeans,
    pub update_stages_ms: StageMeans,
    /// By reason, since the present members started.
    pub evictions: BTreeMap<&'static str, u64>,
    pub nodes: Vec<NodeRates>,
    /// The machine with the largest share of packets that were sent again, if that is large.
    pub lossy_machine: Option<String>,
    /// These two have the busiest first.
    pub clients: Vec<ClientRates>,
    pub tables: Vec<TableRates>,
    pub hottest: Vec<BusyRecord>,
    pub most_contended: Vec<BusyRecord>,
}

#[derive(Serialize)]
pub struct NodeRates {
    pub address: SocketAddr,
    pub machine: String,
    pub state: String,
    /// Why it trails, if it does.
    pub cause: Option<&'static str>,
    pub cuts_behind: u64,
    pub response_ms: f64,
    pub lag_ms: Option<f64>,
    pub lag_p99_ms: Option<f64>,
    pub resent_share: f64,
    pub healthy: bool,
    pub shards: usize,
    pub table_bytes: u64,
    pub memory_bytes: u64,
    pub rebuild_left_bytes: u64,
    pub cores: f64,
    pub wire_bytes_per_second: f64,
    pub lines_read_per_second: f64,
    pub slots_applied_per_second: f64,
}

#[derive(Serialize)]
pub struct ClientRates {
    pub writer: u64,
    pub machine: Option<String>,
    pub updates_per_second: f64,
    pub reads_per_second: f64,
    pub read_stages_ms: StageMeans,
    pub update_stages_ms: StageMeans,
}

#[derive(Serialize)]
pub struct TableRates {
    pub table: String,
    pub lines_read_per_second: f64,
    pub changes_per_second: f64,
}

#[derive(Serialize)]
pub struct Durations {
    pub per_second: f64,
    pub mean_seconds: Option<f64>,
    /// The limit of the bucket that holds the 99th percentile, which is up to twice that.
    pub p99_below_seconds: Option<f64>,
}

/// One node, at both looks.
struct Span<'a> {
    before: &'a NodeStatus,
    after: &'a NodeStatus,
}

impl Span<'_> {
    /// By the node's own clock, so a slow response from another does not bend it.
    fn rate(&self, count: impl Fn(&NodeStatus) -> f64) -> f64 {
        self.per_second(count(self.after) - count(self.before))
    }

    fn per_second(&self, count: f64) -> f64 {
        let seconds = self.after.activity.uptime_seconds - self.before.activity.uptime_seconds;
        if seconds > 0.0 { count / seconds } else { 0.0 }
    }

    /// The cuts that a member has applied, if this is the sequencer.
    fn lag_of(&self, member: SocketAddr) -> Option<Waits> {
        let [before, after] = [self.before, self.after].map(|it| &it.activity);
        let cuts = |it: &Activity| Some(it.lags.iter().find(|lag| lag.address == member)?.cuts.clone());
        Some(cuts(after)?.since(&cuts(before).filter(|_| before.epoch == after.epoch).unwrap_or_default()))
    }

    fn client_rates(&self) -> Vec<ClientRates> {
        let earlier = BTreeMap::from_iter(self.before.activity.clients.iter().map(|it| (it.writer, it)));
        let rates = |after: &ClientTotals| {
            let before = earlier.get(&after.writer);
            let stages = after.stages - before.map(|it| it.stages).unwrap_or_default();
            ClientRates {
                writer: after.writer,
                machine: after.machine.clone(),
                updates_per_second: self.per_second(stages.updates()),
                reads_per_second: self.per_second(stages.reads()),
                read_stages_ms: stages.read_means(),
                update_stages_ms: stages.update_means(),
            }
        };
        self.after.activity.clients.iter().map(rates).collect()
    }

    fn node_rates(&self, sequencer: &Span) -> NodeRates {
        let node = self.after;
        let lag = sequencer.lag_of(node.address).unwrap_or_default();
        let (state, healthy) = match &node.activity {
            _ if !node.answering => ("not answering", false),
            Activity { obstacle: Some(_), .. } => ("blocked", false),
            Activity { epoch: None, .. } => ("changing map", false),
            Activity { takes_updates: false, .. } => ("reads only", false),
            Activity { rebuild_left_bytes: 1.., .. } => ("rebuilding", true),
            _ if node.draining => ("draining", true),
            Activity { writers: Some(_), .. } => ("sequencer", true),
            _ => ("serving", true),
        };
        NodeRates {
            address: node.address,
            machine: node.machine.clone(),
            state: if node.cause.is_some() { node.standing() } else { state.into() },
            cause: node.cause,
            cuts_behind: node.cuts_behind,
            response_ms: node.response_ms,
            lag_ms: lag.mean_seconds().map(|it| 1e3 * it),
            lag_p99_ms: lag.p99_below_seconds().map(|it| 1e3 * it),
            resent_share: node.resent_share,
            healthy: healthy && node.cause.is_none(),
            shards: node.shards,
            table_bytes: node.activity.table_bytes,
            memory_bytes: node.memory_bytes,
            rebuild_left_bytes: node.activity.rebuild_left_bytes,
            cores: self.rate(|node| node.cpu_seconds),
            wire_bytes_per_second: self.rate(|node| node.wire_bytes as f64),
            lines_read_per_second: self.rate(|node| node.lines_read as f64),
            slots_applied_per_second: self.rate(|node| node.activity.totals.slots_applied as f64),
        }
    }
}

impl Rates {
    /// A node that did not answer both times, as the same process, counts as having done nothing.
    pub fn between<'a>(before: &'a Status, after: &'a Status) -> Rates {
        let span = |after: &'a NodeStatus| {
            let is_same = |before: &&NodeStatus| {
                (before.address, before.pid, before.answering) == (after.address, after.pid, true)
            };
            Span { before: before.nodes.iter().find(is_same).unwrap_or(after), after }
        };
        let spans: Vec<_> = after.nodes.iter().map(span).collect();
        let activities = || after.nodes.iter().map(|node| &node.activity);
        let rate = |count: fn(&Totals) -> u64| sum(&spans, |totals| count(totals) as f64);
        let evictions = |(index, reason): (usize, Eviction)| {
            (reason.name(), activities().map(|activity| activity.totals.evictions[index]).sum())
        };
        let stages = spans.iter().fold(StageTimes::default(), |sum, Span { before, after }| {
            sum + (after.activity.totals.stages - before.activity.totals.stages)
        });
        let mut nodes: Vec<_> = spans.iter().map(|span| span.node_rates(&spans[0])).collect();
        let lossiest = nodes.iter().max_by(|one, other| one.resent_share.total_cmp(&other.resent_share));
        let lossy_machine =
            lossiest.filter(|it| it.resent_share >= LOSSY_SHARE_MIN).map(|it| it.machine.clone());
        let mut clients = Vec::from_iter(spans.iter().flat_map(Span::client_rates));
        clients.sort_by_key(|it| Reverse(it.updates_per_second as u64));
        // Trouble comes first, since a large cluster does not fit on the screen.
        nodes.sort_by_key(|node| (node.healthy, Some(&node.machine) != lossy_machine.as_ref()));
        Rates {
            epoch: after.epoch,
            runs: Vec::new(),
            checkpoint: after.checkpoint.clone(),
            short_shards: after.short_shards,
            rebuilding: after.rebuilding,
            rebuild_left_bytes: activities().map(|activity| activity.rebuild_left_bytes).sum(),
            writers: activities().filter_map(|activity| activity.writers).sum(),
            committed_per_second: rate(|totals| totals.updates_committed),
            refused_per_second: rate(|totals| totals.updates_refused),
            combined_per_second: rate(|totals| totals.updates_combined),
            lock_conflicts_per_second: rate(|totals| totals.lock_conflicts),
            lines_read_per_second: nodes.iter().map(|node| node.lines_read_per_second).sum(),
            commits: durations(&spans, |totals| &totals.commits),
            cuts: durations(&spans, |totals| &totals.cuts),
            read_stages_ms: stages.read_means(),
            update_stages_ms: stages.update_means(),
            evictions: Eviction::ALL.into_iter().enumerate().map(evictions).collect(),
            nodes,
            lossy_machine,
            clients,
            tables: table_rates(&spans),
            hottest: busiest(activities().flat_map(|activity| &activity.hottest)),
            most_contended: busiest(activities().flat_map(|activity| &activity.most_contended)),
        }
    }
}

fn table_rates(spans: &[Span]) -> Vec<TableRates> {
    let mut tables = BTreeMap::<_, [f64; 2]>::new();
    for span in spans {
        let earlier = BTreeMap::from_iter(span.before.activity.tables.iter().map(|it| (&it.table, it)));
        for after in &span.after.activity.tables {
            let counts = |it: &TableTotals| [it.lines_read, it.changes];
            let before = earlier.get(&after.table).map_or([0; 2], |it| counts(it));
            for (index, sum) in tables.entry(&after.table).or_default().iter_mut().enumerate() {
                *sum += span.per_second(counts(after)[index].saturating_sub(before[index]) as f64);
            }
        }
    }
    let rates = |(table, [lines_read_per_second, changes_per_second]): (&String, [f64; 2])| TableRates {
        table: table.clone(),
        lines_read_per_second,
        changes_per_second,
    };
    let mut tables = Vec::from_iter(tables.into_iter().filter(|it| it.1 != [0.0; 2]).map(rates));
    tables.sort_by_key(|it| Reverse((it.lines_read_per_second + it.changes_per_second) as u64));
    tables
}

fn sum(spans: &[Span], count: impl Fn(&Totals) -> f64) -> f64 {
    spans.iter().map(|span| span.rate(|node| count(&node.activity.totals))).sum()
}

fn durations(spans: &[Span], waits: fn(&Totals) -> &Waits) -> Durations {
    let up_to =
        |bucket: usize| sum(spans, |totals| waits(totals).buckets[..=bucket].iter().sum::<u64>() as f64);
    let per_second = up_to(Waits::BUCKETS - 1);
    let p99 = (0..Waits::BUCKETS).find(|&bucket| per_second > 0.0 && up_to(bucket) >= 0.99 * per_second);
    Durations {
        per_second,
        mean_seconds: p99.map(|_| sum(spans, |totals| waits(totals).sum_seconds) / per_second),
        p99_below_seconds: p99.map(Waits::limit_seconds),
    }
}

fn busiest<'a>(records: impl Iterator<Item = &'a BusyRecord>) -> Vec<BusyRecord> {
    let mut records: Vec<_> = records.cloned().collect();
    records.sort_by(|one, other| other.per_second.total_cmp(&one.per_second));
    records.truncate(LISTED_MAX);
    records
}
