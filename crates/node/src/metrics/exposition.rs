//! A report as Prometheus metrics. `docs/operations/watching.md` says which to watch.

use crate::log_queue;
use farline_config::EtcdHealth;
use farline_protocol::map::Cause;
use farline_protocol::model::activity::{
    Activity, ClientTotals, Eviction, Lag, Observation, TableTotals, Waits,
};
use farline_protocol::wire::message::Report;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn render(report: &Report, etcd: Option<EtcdHealth>, healthy: bool) -> String {
    let (mut registry, mut text) = (Registry::with_prefix("farline"), String::new());
    registry.register_collector(Box::new(Scrape { report: report.clone(), etcd, healthy }));
    text::encode(&mut text, &registry).expect("a string takes anything");
    text
}

#[derive(Debug)]
struct Scrape {
    report: Report,
    etcd: Option<EtcdHealth>,
    healthy: bool,
}

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (encoder, report) = (&mut encoder, &self.report);
        let (activity, totals) = (&report.activity, &report.activity.totals);
        for (name, help, value) in [
            ("healthy", "Whether /health says so.", self.healthy.into()),
            ("epoch", "The epoch that it serves in, or 0.", activity.epoch.unwrap_or(0).into()),
            ("sequencer", "Whether it is the sequencer.", activity.writers.is_some().into()),
            ("writers", "Writers with a writer id.", activity.writers.unwrap_or(0)),
            (
                "under_replicated_shards",
                "Shards with fewer than three complete replicas.",
                activity.short_shards,
            ),
            ("rebuild_left_bytes", "What it has yet to fetch.", activity.rebuild_left_bytes),
            ("log_bytes", "The log that it keeps for replicas which are behind.", activity.log_bytes),
            ("table_bytes", "The memory that its shards take.", activity.table_bytes),
            ("budget_bytes", "The memory that its shards may take.", report.memory_bytes),
            (
                "checkpoint_failed",
                "Whether its last checkpoint has failed.",
                report.saving.failure.is_some().into(),
            ),
        ] {
            single(encoder, name, help, ConstGauge::new(value as i64))?;
        }
        if let Some(disk) = &report.disk {
            single(
                encoder,
                "redo_bytes",
                "What its redo log takes on disk.",
                ConstGauge::new(disk.bytes as i64),
            )?;
            let help = "Whether its disk is behind, damaged or too small.";
            single(encoder, "disk_troubled", help, ConstGauge::new(i64::from(disk.trouble.is_some())))?;
        }
        if let Some(durability) = &report.durability {
            let help = "The age of the first change that is not durable.";
            single(encoder, "durable_behind_seconds", help, ConstGauge::new(durability.behind_seconds))?;
        }
        for (name, help, value) in [
            ("lines_read", "Lines that its agent fetched for READs.", report.lines_read),
            ("wire_bytes", "Bytes that its agent received and sent.", report.wire_bytes),
            ("keys_rejected", "Requests of evicted writers or old epochs.", report.keys_rejected),
            ("links_denied", "Connections that did not know the secret.", report.links_denied),
            ("frames_damaged", "Frames to or from it whose checksum was wrong.", report.frames_damaged),
            ("log_lines_lost", "Lines that standard error did not take.", log_queue::lines_lost()),
            ("slots_applied", "Slots written or unlocked.", totals.slots_applied),
            ("bytes_copied", "Slots that it has copied from other replicas.", totals.bytes_copied),
            ("bytes_replayed", "Log that it has replayed.", totals.bytes_replayed),
            ("packets_sent", "Packets with data that its machine sent to others.", activity.packets.sent),
            ("packets_resent", "Those of them that had been sent before.", activity.packets.resent),
            ("updates_combined", "Updates that the combiner decided.", totals.updates_combined),
            ("lock_conflicts", "Times that an update found a lock taken.", totals.lock_conflicts),
        ] {
            single(encoder, name, help, ConstCounter::new(value))?;
        }
        single(encoder, "cpu_seconds", "Processor time used.", ConstCounter::new(report.cpu_seconds))?;
        let taken = report.saving.unix_milliseconds.map(|it| UNIX_EPOCH + Duration::from_millis(it));
        if let Some(age) = taken.map(|taken| taken.elapsed().unwrap_or_default().as_secs_f64()) {
            single(
                encoder,
                "checkpoint_age_seconds",
                "The age of its newest checkpoint.",
                ConstGauge::new(age),
            )?;
        }
        let outcomes = [("committed", totals.updates_committed), ("refused", totals.updates_refused)];
        family(encoder, "updates", "Updates decided.", "outcome", outcomes)?;
        let evictions = Eviction::ALL.map(Eviction::name).into_iter().zip(totals.evictions);
        family(encoder, "evictions", "Writers evicted.", "reason", evictions)?;
        trailing(encoder, activity)?;
        lags(encoder, activity)?;
        users(encoder, activity)?;
        self.etcd.iter().try_for_each(|health| etcd(encoder, health))?;
        histogram(encoder, "cut_seconds", "From the making of a cut to its closing.", &totals.cuts)?;
        histogram(
            encoder,
            "commit_seconds",
            "From the start of a batch to its acknowledgement.",
            &totals.commits,
        )
    }
}

fn etcd(encoder: &mut DescriptorEncoder, health: &EtcdHealth) -> fmt::Result {
    let serving = health.members.iter().filter(|it| it.serving).count();
    for (name, help, value) in [
        ("etcd_quorum", "Whether etcd answers this node with a quorum.", health.has_quorum.into()),
        ("etcd_members", "The members of etcd.", health.members.len()),
        ("etcd_members_serving", "Those of them that serve this node.", serving),
        ("etcd_spare_machines", "How many further machines etcd can lose.", health.spare_machines),
    ] {
        single(encoder, name, help, ConstGauge::new(value as i64))?;
    }
    Ok(())
}

/// A node that is frozen cannot be scraped, so the sequencer speaks of every member.
fn trailing(encoder: &mut DescriptorEncoder, activity: &Activity) -> fmt::Result {
    let mut own = encoder.encode_descriptor("trailing", "Whether it trails.", None, MetricType::Gauge)?;
    for cause in Cause::ALL.map(Cause::name) {
        let trails = activity.trailing.as_deref() == Some(cause);
        ConstGauge::new(i64::from(trails)).encode(own.encode_family(&[("cause", cause)])?)?;
    }
    let members = activity.sequencer_observations();
    let labels = |it: &Observation| vec![("member", it.address.to_string()), ("machine", it.machine.clone())];
    let causes = members
        .iter()
        .filter_map(|it| Some(([labels(it), vec![("cause", it.cause.clone()?)]].concat(), 1.0)));
    gauges(encoder, "member_trailing", "The members that trail.", causes)?;
    let times = members.iter().map(|it| (labels(it), it.response_seconds));
    gauges(encoder, "member_response_seconds", "How long a member takes to respond.", times)?;
    let lags = members.iter().map(|it| (labels(it), it.cuts_behind as f64));
    gauges(encoder, "member_cuts_behind", "The cuts that a member has yet to replay.", lags)
}

fn lags(encoder: &mut DescriptorEncoder, activity: &Activity) -> fmt::Result {
    let resent = activity.packets.recent.resent_to.iter();
    let resent = resent.map(|&(peer, count)| (vec![("peer", peer.to_string())], count as f64));
    gauges(encoder, "packets_resent_lately", "Packets sent again to a peer in the last 5 s.", resent)?;
    let help = "From sending a cut to hearing that a member has applied it.";
    let mut family = encoder.encode_descriptor("member_lag_seconds", help, None, MetricType::Histogram)?;
    activity.lags.iter().try_for_each(|Lag { address, machine, cuts }| {
        buckets(family.encode_family(&[("member", address.to_string()), ("machine", machine.clone())])?, cuts)
    })
}

fn users(encoder: &mut DescriptorEncoder, Activity { clients, tables, .. }: &Activity) -> fmt::Result {
    let by_table = |count: fn(&TableTotals) -> u64| tables.iter().map(move |it| (&it.table[..], count(it)));
    family(
        encoder,
        "table_lines_read",
        "Lines fetched from a table.",
        "table",
        by_table(|it| it.lines_read),
    )?;
    family(
        encoder,
        "table_changes",
        "Changes to the records that it leads.",
        "table",
        by_table(|it| it.changes),
    )?;
    let mut by_client = |name, help, count: fn(&ClientTotals) -> u64| {
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
        clients.iter().try_for_each(|it| {
            let labels =
                [("writer", it.writer.to_string()), ("machine", it.machine.clone().unwrap_or_default())];
            ConstCounter::new(count(it)).encode(family.encode_family(&labels)?)
        })
    };
    by_client("client_updates", "A writer's updates.", |it| it.stages.updates() as u64)?;
    by_client("client_reads", "A writer's reads.", |it| it.stages.reads() as u64)
}

fn gauges(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    mut series: impl Iterator<Item = (Vec<(&'static str, String)>, f64)>,
) -> fmt::Result {
    let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
    series.try_for_each(|(labels, value)| ConstGauge::new(value).encode(family.encode_family(&labels)?))
}

fn single(encoder: &mut DescriptorEncoder, name: &str, help: &str, metric: impl EncodeMetric) -> fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}

fn family<'a>(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    label: &str,
    counts: impl IntoIterator<Item = (&'a str, u64)>,
) -> fmt::Result {
    let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
    counts.into_iter().try_for_each(|(value, count)| {
        ConstCounter::new(count).encode(family.encode_family(&[(label, value)])?)
    })
}

fn histogram(encoder: &mut DescriptorEncoder, name: &str, help: &str, waits: &Waits) -> fmt::Result {
    buckets(encoder.encode_descriptor(name, help, None, MetricType::Histogram)?, waits)
}

fn buckets(mut histogram: MetricEncoder, waits: &Waits) -> fmt::Result {
    let limits = (0..Waits::BUCKETS - 1).map(Waits::limit_seconds).chain([f64::INFINITY]);
    let buckets: Vec<_> = limits.zip(waits.buckets).collect();
    histogram.encode_histogram::<NoLabelSet>(waits.sum_seconds, waits.count(), &buckets, None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machines_name_is_escaped_once() {
        #[derive(Debug)]
        struct Members;
        impl Collector for Members {
            fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
                let (address, machine) = (([127, 0, 0, 1], 1).into(), r#"rack "a" \ b"#.into());
                let member =
                    Observation { address, machine, cause: None, response_seconds: 0.0, cuts_behind: 0 };
                trailing(
                    &mut encoder,
                    &Activity { writers: Some(0), observations: vec![member], ..Activity::default() },
                )
            }
        }
        let (mut registry, mut page) = (Registry::default(), String::new());
        registry.register_collector(Box::new(Members));
        text::encode(&mut page, &registry).unwrap();
        assert!(page.contains(r#"machine="rack \"a\" \\ b"}"#), "{page}");
    }
}
