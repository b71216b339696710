//! A run's figures, as one JSON object and as text. `docs/benchmarks.md` defines each.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use farline::StageMeans;
use serde::Serialize;

use crate::clock::{MILLISECOND_NS, SECOND_NS};
use crate::settings::{Settings, Workload};
use crate::tally::{Count, Finding, Second, Tally, Violation, Waits};
use crate::tickets;
use crate::usage::Usage;

/// The figures of a whole run.
#[derive(Serialize)]
pub struct Report {
    workload: Workload,
    seed: u64,
    records: u64,
    workers: usize,
    parts: usize,
    window: usize,
    call: Option<usize>,
    seconds: f64,
    rate: Option<u64>,

    moves_per_s: f64,
    refused_per_s: f64,
    refused_for_label_per_s: f64,
    refused_for_limit_per_s: f64,
    stayed_per_s: f64,
    reads_per_s: f64,
    visit_reads_per_s: f64,
    move_p50_ms: f64,
    move_p99_ms: f64,
    move_max_ms: f64,
    read_p50_ms: f64,
    read_p99_ms: f64,
    read_max_ms: f64,
    move_stages_ms: StageMeans,
    read_stages_ms: StageMeans,
    longest_stall_ms: f64,
    cpu_cores: f64,
    node_cpu_cores: f64,
    wire_bytes_per_move: f64,
    hottest_share: f64,
    top_vertices_share: f64,
    popular_fill: Option<f64>,
    big_reads: Vec<SetReport>,
    timeline: Vec<u64>,
    timeline_update_max_ms: Vec<u64>,
    timeline_read_max_ms: Vec<u64>,
    stalls: Vec<StallReport>,

    failed: u64,
    unknown: u64,
    unfinished: u64,
    never_started: u64,
    evictions: u64,
    workers_lost: u64,
    parts_lost: usize,
    updates_in_doubt: u64,
    updates_in_doubt_committed: u64,

    torn_reads_caught: u64,
    closed_sets_checked: u64,
    acknowledgements_checked: u64,
    refusals_checked: u64,
    refusals_checked_exactly: u64,
    tickets_checked: u64,
    records_audited: u64,
    /// How many times a check failed. One fails the run.
    pub violations: u64,
    findings: BTreeMap<Violation, Finding>,
}

#[derive(Serialize)]
struct SetReport {
    records: u64,
    reads: u64,
    finished_under_load: u64,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
}

/// The longest wait among one part's workers.
#[derive(Serialize)]
struct StallReport {
    part: usize,
    operation: &'static str,
    ms: f64,
    ended_at_s: f64,
}

/// Each part's longest wait, the longest first.
fn stalls(settings: &Settings, tally: &Tally) -> Vec<StallReport> {
    let mut stalls: Vec<_> = tally.stalls.iter().map(|(&worker, &stall)| (stall, worker)).collect();
    stalls.sort_unstable();
    let mut seen = BTreeSet::new();
    let by_part = stalls.into_iter().rev().map(|(stall, worker)| StallReport {
        part: settings.part_of(worker),
        operation: if stall.is_read { "read" } else { "update" },
        ms: milliseconds(stall.wait_ns),
        ended_at_s: stall.end_ns as f64 / SECOND_NS as f64,
    });
    by_part.filter(|stall| seen.insert(stall.part)).collect()
}

fn milliseconds(nanoseconds: u64) -> f64 {
    nanoseconds as f64 / MILLISECOND_NS as f64
}

impl Report {
    pub(crate) fn new(settings: &Settings, tally: Tally, nodes: Usage, parts_lost: usize) -> Self {
        let seconds = settings.duration.as_secs_f64();
        let per_second = |count| tally[count] as f64 / seconds;
        // A run with no moves is charged as if it had made one, since JSON has no infinity.
        let moves = tally[Count::Moves].max(1) as f64;
        let quantile_ms = |waits: &Waits, quantile| milliseconds(waits.quantile_ns(quantile));
        let set_report = |(&records, waits): (&u64, &Waits)| SetReport {
            records,
            reads: waits.operations(),
            finished_under_load: waits.operations() - waits.unfinished,
            p50_ms: quantile_ms(waits, 0.5),
            p99_ms: quantile_ms(waits, 0.99),
            max_ms: milliseconds(waits.longest_ns),
        };
        let timeline = |figure: fn(&Second) -> u64| {
            (0..seconds.ceil() as u64).map(|second| tally.timeline.get(&second).map_or(0, figure)).collect()
        };
        let stalls = stalls(settings, &tally);
        Self {
            workload: settings.workload,
            seed: settings.seed,
            records: settings.vertices(),
            workers: settings.all_workers(),
            parts: settings.parts,
            window: settings.window,
            call: settings.calls.then_some(settings.window),
            seconds,
            rate: settings.rate,
            moves_per_s: per_second(Count::Moves),
            refused_per_s: per_second(Count::Refused),
            refused_for_label_per_s: per_second(Count::RefusedForLabel),
            refused_for_limit_per_s: per_second(Count::RefusedForLimit),
            stayed_per_s: per_second(Count::Stayed),
            reads_per_s: per_second(Count::RecordsRead),
            visit_reads_per_s: per_second(Count::RecordsReadByVisits),
            move_p50_ms: quantile_ms(&tally.move_waits, 0.5),
            move_p99_ms: quantile_ms(&tally.move_waits, 0.99),
            move_max_ms: milliseconds(tally.move_waits.longest_ns),
            read_p50_ms: quantile_ms(&tally.read_waits, 0.5),
            read_p99_ms: quantile_ms(&tally.read_waits, 0.99),
            read_max_ms: milliseconds(tally.read_waits.longest_ns),
            move_stages_ms: tally.stages.update_means(),
            read_stages_ms: tally.stages.read_means(),
            longest_stall_ms: stalls.first().map_or(0.0, |stall| stall.ms),
            cpu_cores: nodes.cpu_cores + per_second(Count::CpuNanoseconds) / SECOND_NS as f64,
            node_cpu_cores: nodes.cpu_cores,
            wire_bytes_per_move: nodes.wire_bytes_per_s * seconds / moves,
            hottest_share: tally[Count::MovesToHottest] as f64 / moves,
            top_vertices_share: tally[Count::MovesOfTopVertices] as f64 / moves,
            popular_fill: (tally[Count::PopularPlaces] > 0)
                .then(|| tally[Count::PopularMembers] as f64 / tally[Count::PopularPlaces] as f64),
            big_reads: tally.set_waits.iter().map(set_report).collect(),
            timeline: timeline(|second| second.moves),
            timeline_update_max_ms: timeline(|second| second.longest_update_ns / MILLISECOND_NS),
            timeline_read_max_ms: timeline(|second| second.longest_read_ns / MILLISECOND_NS),
            stalls,
            failed: tally[Count::Failed],
            unknown: tally[Count::Unknown],
            unfinished: tally.move_waits.unfinished
                + tally.read_waits.unfinished
                + tally.probe_waits.unfinished
                - tally[Count::NeverStarted],
            never_started: tally[Count::NeverStarted],
            evictions: tally[Count::Evictions],
            workers_lost: tally[Count::WorkersLost],
            parts_lost,
            updates_in_doubt: tally[Count::InDoubt],
            updates_in_doubt_committed: tally[Count::InDoubtCommitted],
            torn_reads_caught: tally[Count::TornReadsCaught],
            closed_sets_checked: tally[Count::ClosedSetsChecked],
            acknowledgements_checked: tally[Count::AcknowledgementsChecked],
            refusals_checked: tally[Count::RefusalsChecked],
            refusals_checked_exactly: tally[Count::RefusalsCheckedExactly],
            tickets_checked: tickets::checked(&tally),
            records_audited: tally[Count::RecordsAudited],
            violations: tally.findings.values().map(|finding| finding.count).sum(),
            findings: tally.findings,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { moves_per_s, refused_per_s, move_p50_ms, move_p99_ms, move_max_ms, .. } = self;
        writeln!(out, "moves       {moves_per_s:.0} a second, and {refused_per_s:.0} refused")?;
        writeln!(
            out,
            "            p50 {move_p50_ms:.3} ms, p99 {move_p99_ms:.3} ms, longest {move_max_ms:.3} ms"
        )?;
        writeln!(out, "            {}", self.move_stages_ms)?;
        if let Some(fill) = self.popular_fill {
            let Self { refused_for_limit_per_s, refused_for_label_per_s, refusals_checked, .. } = self;
            write!(out, "limits      {refused_for_limit_per_s:.0} refused a second for want of room, ")?;
            writeln!(out, "and {refused_for_label_per_s:.0} for a stale label")?;
            write!(out, "            {refusals_checked} refusals for want of room checked; ")?;
            writeln!(out, "the popular communities ended {:.1}% full", 100.0 * fill)?;
        }
        if self.workload == Workload::Tickets {
            writeln!(out, "tickets     {} checked for repeats and gaps", self.tickets_checked)?;
        }
        let Self { reads_per_s, read_p50_ms, read_p99_ms, read_max_ms, .. } = self;
        writeln!(out, "reads       {reads_per_s:.0} records a second")?;
        writeln!(
            out,
            "            p50 {read_p50_ms:.3} ms, p99 {read_p99_ms:.3} ms, longest {read_max_ms:.3} ms"
        )?;
        writeln!(out, "            {}", self.read_stages_ms)?;
        for SetReport { records, reads, finished_under_load, p50_ms, max_ms, .. } in &self.big_reads {
            write!(out, "            {reads} sets of {records}: p50 {p50_ms:.1} ms, ")?;
            writeln!(out, "longest {max_ms:.1} ms, {finished_under_load} finished under load")?;
        }
        let Self { cpu_cores, node_cpu_cores, wire_bytes_per_move, .. } = self;
        write!(out, "cost        {cpu_cores:.1} cores ({node_cpu_cores:.1} in nodes), ")?;
        writeln!(out, "{wire_bytes_per_move:.0} bytes on the wire a move")?;
        let Self { longest_stall_ms, unfinished, workers_lost, parts_lost, .. } = self;
        write!(
            out,
            "trouble     longest stall {longest_stall_ms:.1} ms, {unfinished} operations unfinished, "
        )?;
        writeln!(out, "{workers_lost} workers and {parts_lost} parts lost")?;
        let Self {
            closed_sets_checked, acknowledgements_checked, records_audited, torn_reads_caught, ..
        } = self;
        write!(out, "checked     every record read, {closed_sets_checked} closed sets, ")?;
        writeln!(out, "{acknowledgements_checked} acknowledgements, {records_audited} records at the end")?;
        writeln!(out, "            the client caught {torn_reads_caught} torn reads and read again")?;
        write!(out, "violations  {}", self.violations)?;
        self.findings
            .values()
            .try_for_each(|Finding { count, first }| write!(out, "\n{count:>10}  like this: {first}"))
    }
}
