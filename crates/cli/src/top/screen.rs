//! Draws a cluster's rates, for a terminal or as plain text.

use bytesize::ByteSize;
use farline_admin::{BusyRecord, Eviction};
use ratatui::buffer::Buffer;
use ratatui::layout::Constraint::{Fill, Length, Max, Min};
use ratatui::layout::{Layout, Rect};
use ratatui::style::{Style, Stylize};
use ratatui::text::Line;
use ratatui::widgets::{Block, Borders, Paragraph, RenderDirection, Row, Sparkline, Table, Widget};

use super::rates::{ClientRates, Durations, NodeRates, Rates, TableRates};
use crate::safety;

const SUMMARY_LINES: u16 = 8;
const TEXT_COLUMNS: u16 = 156;
/// Of clients and of tables. The JSON has them all.
const USERS_SHOWN_MAX: usize = 6;

pub struct Screen<'a> {
    pub rates: &'a Rates,
    /// On a terminal: the rates of commits so far, newest first.
    pub history: Option<&'a [u64]>,
    pub trouble: Option<String>,
    /// How far the list of nodes has been scrolled.
    pub first_node: usize,
}

pub fn as_text(rates: &Rates) -> String {
    let records = rates.hottest.len().max(rates.most_contended.len());
    let lines = summary_lines(rates) + user_lines(rates) + (rates.nodes.len() + 2 + records + 2) as u16;
    let area = Rect::new(0, 0, TEXT_COLUMNS, lines);
    let mut buffer = Buffer::empty(area);
    Screen { rates, history: None, trouble: None, first_node: 0 }.render(area, &mut buffer);
    let line = |cells: &[ratatui::buffer::Cell]| {
        cells.iter().map(|cell| cell.symbol()).collect::<String>().trim_end().to_owned()
    };
    buffer.content.chunks(TEXT_COLUMNS.into()).map(line).collect::<Vec<_>>().join("\n")
}

impl Widget for Screen<'_> {
    fn render(self, area: Rect, buffer: &mut Buffer) {
        let Screen { rates, history, trouble, first_node } = self;
        let chart_lines = if history.is_some() { 4 } else { 0 };
        let room = area.height.saturating_sub(summary_lines(rates) + chart_lines);
        let node_lines = rates.nodes.len() as u16 + 2;
        // On a terminal, the records keep some room however many nodes there are.
        let node_lines =
            if history.is_some() { node_lines.min(room - (room / 2).min(12)) } else { node_lines };
        let user_lines = if history.is_some() {
            user_lines(rates).min(room.saturating_sub(node_lines) / 2)
        } else {
            user_lines(rates)
        };
        let [top, chart, nodes, users, records] = Layout::vertical([
            Length(summary_lines(rates)),
            Length(chart_lines),
            Length(node_lines),
            Length(user_lines),
            Fill(1),
        ])
        .areas(area);
        summary(rates, trouble).render(top, buffer);
        if let Some(history) = history {
            let peak = history.iter().take(area.width.into()).max().map_or(0.0, |&peak| peak as f64);
            let keys = Line::from(" ↑↓ nodes, q ends ").right_aligned();
            let block = titled(&format!("commits a second, up to {}", short(peak))).title(keys);
            let line = Sparkline::default().data(history).direction(RenderDirection::RightToLeft);
            line.block(block).style(Style::new().cyan()).render(chart, buffer);
        }
        node_table(&rates.nodes[first_node..], area.width).render(nodes, buffer);
        let halves = Layout::horizontal([Fill(1), Fill(1)]).spacing(2);
        let [left, right] = halves.areas(users);
        client_table(&rates.clients).render(left, buffer);
        table_table(&rates.tables).render(right, buffer);
        let [left, right] = halves.areas(records);
        record_table("hottest", "batches/s", &rates.hottest).render(left, buffer);
        record_table("most contended", "updates/s", &rates.most_contended).render(right, buffer);
    }
}

fn summary_lines(rates: &Rates) -> u16 {
    SUMMARY_LINES
        + (safety::describe(&rates.checkpoint).len() + rates.runs.len()) as u16
        + u16::from(rates.lossy_machine.is_some())
}

fn user_lines(rates: &Rates) -> u16 {
    rates.clients.len().max(rates.tables.len()).min(USERS_SHOWN_MAX) as u16 + 2
}

fn losses(rates: &Rates) -> Option<String> {
    let machine = rates.lossy_machine.as_ref()?;
    let mut percents = Vec::from_iter(rates.nodes.iter().map(|node| 100.0 * node.resent_share));
    percents.sort_by(f64::total_cmp);
    let (most, median) = (percents.last()?, percents[(percents.len() - 1) / 2]);
    Some(format!(
        "{machine} loses packets: {most:.2}% are sent again, against {median:.2}% for the median node"
    ))
}

fn summary(rates: &Rates, trouble: Option<String>) -> Paragraph<'static> {
    let left = ByteSize(rates.rebuild_left_bytes);
    let health = match (rates.short_shards, rates.rebuilding) {
        (0, false) => "every shard has three complete replicas".to_owned().green(),
        (0, true) => format!("moving shards, {left} to go").yellow(),
        (short, true) => format!("rebuilding {short} shards, {left} to go").yellow(),
        (short, false) => format!("{short} shards have fewer than three complete replicas").red(),
    };
    let trailing = match rates.nodes.iter().filter(|node| node.cause.is_some()).count() {
        0 => String::new(),
        count => format!(" ({count} trailing)"),
    };
    let heading =
        format!("epoch {}, {} nodes{trailing}, {} writers, ", rates.epoch, rates.nodes.len(), rates.writers);
    let line = |name: &str, text: String| Line::from_iter([format!("{name:10}").bold(), text.into()]);
    let evicted = |routine| -> u64 {
        let reasons = Eviction::ALL.into_iter().filter(|reason| reason.is_routine() == routine);
        reasons.map(|reason| rates.evictions[reason.name()]).sum()
    };
    let updates = format!(
        "{}/s committed, {}/s refused, {}/s by the combiner",
        short(rates.committed_per_second),
        short(rates.refused_per_second),
        short(rates.combined_per_second)
    );
    let (conflicts, troubled, routine) =
        (short(rates.lock_conflicts_per_second), evicted(false), evicted(true));
    let mut lines = vec![
        trouble.map_or(Line::from_iter([heading.bold(), health]), |trouble| trouble.red().bold().into()),
        line("updates", updates),
        line("reads", format!("{}/s lines of 64 bytes", short(rates.lines_read_per_second))),
        line("an update", rates.update_stages_ms.to_string()),
        line("a read", rates.read_stages_ms.to_string()),
        line("batches", waits(&rates.commits)),
        line("cuts", waits(&rates.cuts)),
        line(
            "writers",
            format!("{conflicts}/s lock conflicts; evicted: {troubled} in trouble, {routine} routine"),
        ),
    ];
    lines.extend(losses(rates).map(|text| line("network", text).red()));
    lines.extend(safety::describe(&rates.checkpoint).into_iter().map(|text| line("checkpoints: ", text)));
    lines.extend(rates.runs.iter().map(|it| line("run", format!("{}: {}", it.run, it.progress.with_age()))));
    Paragraph::new(lines)
}

fn waits(durations: &Durations) -> String {
    let Some((mean, p99)) = durations.mean_seconds.zip(durations.p99_below_seconds) else {
        return "none".into();
    };
    format!(
        "{}/s, taking {:.2} ms on average, 99% within {} ms",
        short(durations.per_second),
        mean * 1e3,
        p99 * 1e3
    )
}

fn node_table(nodes: &[NodeRates], width: u16) -> Table<'static> {
    let row = |node: &NodeRates| {
        let cells = [
            node.address.to_string(),
            node.state.clone(),
            milliseconds(Some(node.response_ms)),
            milliseconds(node.lag_ms),
            milliseconds(node.lag_p99_ms),
            format!("{:.2}%", 100.0 * node.resent_share),
            node.cause.map_or("-".into(), |_| short(node.cuts_behind as f64)),
            format!("{:.2}", node.cores),
            short(node.wire_bytes_per_second),
            short(node.lines_read_per_second),
            short(node.slots_applied_per_second),
            format!("{:.0}%", 100.0 * node.table_bytes as f64 / node.memory_bytes.max(1) as f64),
            node.shards.to_string(),
            short(node.rebuild_left_bytes as f64),
            node.machine.clone(),
        ];
        Row::new(cells).style(if node.healthy { Style::new() } else { Style::new().red() })
    };
    let names = [
        "address", "state", "resp ms", "lag ms", "99% ms", "resent", "behind", "cores", "bytes/s", "lines/s",
        "slots/s", "memory", "shards", "to fetch", "machine",
    ];
    // A narrow terminal loses the last columns, so that the others stay whole.
    let mut used = 0;
    let widths = [21, 17, 7, 6, 6, 6, 6, 5, 7, 7, 7, 6, 6, 8, 7].into_iter().take_while(|column| {
        used += column + 1;
        used <= width + 1
    });
    let widths = widths
        .enumerate()
        .map(|(index, column)| if index + 1 == names.len() { Min(column) } else { Length(column) });
    Table::new(nodes.iter().map(row), widths).header(Row::new(names).bold()).block(titled("nodes"))
}

fn client_table(clients: &[ClientRates]) -> Table<'static> {
    let row = |client: &ClientRates| {
        let times = client.update_stages_ms.0.iter().map(|it| it.1);
        Row::new([
            short(client.updates_per_second),
            short(client.reads_per_second),
            milliseconds(times.reduce(|one, other| one + other)),
            client.writer.to_string(),
            client.machine.clone().unwrap_or("-".into()),
        ])
    };
    let table = Table::new(clients.iter().map(row), [Length(9), Length(7), Length(9), Max(12), Fill(1)]);
    let names = ["updates/s", "reads/s", "update ms", "writer", "machine"];
    table.header(Row::new(names).bold()).block(titled("busiest clients"))
}

fn table_table(tables: &[TableRates]) -> Table<'static> {
    let row = |it: &TableRates| {
        Row::new([short(it.changes_per_second), short(it.lines_read_per_second), it.table.clone()])
    };
    let table = Table::new(tables.iter().map(row), [Length(9), Length(7), Fill(1)]);
    table.header(Row::new(["changes/s", "lines/s", "table"]).bold()).block(titled("busiest tables"))
}

fn milliseconds(time: Option<f64>) -> String {
    time.map_or("-".into(), |it| format!("{it:.*}", usize::from(it < 100.0)))
}

fn record_table(title: &str, unit: &'static str, records: &[BusyRecord]) -> Table<'static> {
    let row = |record: &BusyRecord| {
        Row::new([short(record.per_second), record.id.to_string(), record.table.clone()])
    };
    let table = Table::new(records.iter().map(row), [Length(9), Max(12), Fill(1)]);
    table.header(Row::new([unit, "id", "table"]).bold()).block(titled(title))
}

fn titled(title: &str) -> Block<'static> {
    Block::new().borders(Borders::TOP).title(format!("{title} "))
}

/// A figure in at most five characters.
fn short(figure: f64) -> String {
    let units = [(1e9, "G"), (1e6, "M"), (1e3, "k")];
    match units.into_iter().find(|&(unit, _)| figure >= unit) {
        Some((unit, letter)) => {
            format!("{:.*}{letter}", 2 - ((figure / unit).log10() as usize).min(2), figure / unit)
        }
        None => format!("{:.0}", figure.abs()),
    }
}
