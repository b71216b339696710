//! Throughput, faults and trailing members over time, drawn for a terminal and as SVG.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::time::Duration;

const STEP_MIN: Duration = Duration::from_millis(100);
/// A longer run gets longer steps.
const STEPS_PLANNED: u32 = 4000;
const COLUMNS: usize = 80;
const ROWS: usize = 6;
const BLOCKS: [char; 9] = [' ', '▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];

/// How many operations were answered in each step of a run, when each fault came, and when members trailed.
#[derive(Debug, Default)]
pub struct Timeline {
    step: Duration,
    counts: Vec<u32>,
    faults: Vec<(Duration, &'static str, String)>,
    /// By cause.
    trailing: BTreeMap<&'static str, Vec<Range<Duration>>>,
}

impl Timeline {
    pub(crate) fn new(planned: Duration) -> Timeline {
        Timeline { step: STEP_MIN.max(planned / STEPS_PLANNED), ..Timeline::default() }
    }

    pub(crate) fn count(&mut self, time: Duration) {
        let step = self.reach(time);
        self.counts[step] += 1;
    }

    pub(crate) fn mark(&mut self, time: Duration, kind: &'static str, victims: String) {
        self.reach(time);
        self.faults.push((time, kind, victims));
    }

    pub(crate) fn shade(&mut self, time: Range<Duration>, cause: &'static str) {
        self.reach(time.end);
        self.trailing.entry(cause).or_default().push(time);
    }

    /// Returns the step that `time` is in, which exists afterwards.
    fn reach(&mut self, time: Duration) -> usize {
        let step = time.div_duration_f64(self.step) as usize;
        self.counts.resize(self.counts.len().max(step + 1), 0);
        step
    }

    fn length(&self) -> Duration {
        self.step * self.counts.len().max(1) as u32
    }

    /// Operations a second over each run of `steps`, and the greatest of those.
    fn rates(&self, steps: usize) -> (Vec<f64>, f64) {
        let rate = |counts: &[u32]| {
            f64::from(counts.iter().sum::<u32>()) / (self.step * counts.len() as u32).as_secs_f64()
        };
        let rates: Vec<_> = self.counts.chunks(steps).map(rate).collect();
        let peak = rates.iter().copied().fold(1.0, f64::max);
        (rates, peak)
    }

    fn kinds(&self) -> BTreeSet<&'static str> {
        self.faults.iter().map(|&(_, kind, _)| kind).collect()
    }

    /// A picture with a lane for each kind of fault, and for each cause of trailing. Pointing at a fault shows whom it struck.
    pub fn svg(&self) -> String {
        const LEFT: f64 = 190.0;
        const WIDTH: f64 = 1000.0;
        const BASE: f64 = 230.0;
        const RISE: f64 = 200.0;
        const LANE: f64 = 18.0;
        let ((rates, peak), kinds) = (self.rates(1), self.kinds());
        let across = |time: Duration| LEFT + WIDTH * time.div_duration_f64(self.length());
        let label = |x: f64, y: f64, text: &str| {
            format!("<text x='{x:.0}' y='{y:.0}' text-anchor='end'>{text}</text>")
        };
        let point =
            |(step, rate)| format!("{:.1},{:.1} ", across(self.step * step), BASE - RISE * rate / peak);
        let (right, bottom) = (LEFT + WIDTH, BASE + LANE * (self.trailing.len() + kinds.len() + 2) as f64);
        let mut parts = vec![
            format!(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {} {bottom}' font-family='sans-serif' font-size='12'>",
                right + 20.0
            ),
            "<rect width='100%' height='100%' fill='white'/>".into(),
            format!(
                "<polygon fill='#4878a8' points='{LEFT},{BASE} {}{right},{BASE}'/>",
                (0..).zip(rates).map(point).collect::<String>()
            ),
            label(LEFT - 8.0, BASE - RISE + 4.0, &format!("{peak:.0} operations/s")),
            label(LEFT - 8.0, BASE, "0"),
        ];
        for time in (1..=5).map(|fifth| self.length() * fifth / 5) {
            parts.push(label(across(time), BASE + 14.0, &format!("{:.0} s", time.as_secs_f64())));
        }
        let mut lanes = (2..).map(|lane| BASE + LANE * f64::from(lane));
        for ((cause, spells), y) in self.trailing.iter().zip(&mut lanes) {
            parts.push(label(LEFT - 8.0, y, &format!("trailing: {cause}")));
            for Range { start, end } in spells {
                let (x, width) = (across(*start), (across(*end) - across(*start)).max(1.0));
                parts.push(format!(
                    "<rect x='{x:.1}' y='{}' width='{width:.1}' height='8' fill='#e0a030' opacity='0.7'/>",
                    y - 8.0
                ));
            }
        }
        for (kind, y) in kinds.into_iter().zip(lanes) {
            parts.push(label(LEFT - 8.0, y, kind));
            parts.push(format!("<path d='M{LEFT} {}h{WIDTH}' stroke='#ddd'/>", y - 4.0));
            for (time, _, victims) in self.faults.iter().filter(|fault| fault.1 == kind) {
                parts.push(format!(
                    "<circle cx='{:.1}' cy='{}' r='4' fill='#c0392b'><title>{time:.2?}: {victims}</title></circle>",
                    across(*time),
                    y - 4.0
                ));
            }
        }
        parts.join("\n") + "\n</svg>\n"
    }
}

impl fmt::Display for Timeline {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let steps = self.counts.len().div_ceil(COLUMNS).max(1);
        let (rates, peak) = self.rates(steps);
        for row in (0..ROWS).rev() {
            let block = |rate: &f64| {
                let eighths = (rate / peak * (8 * ROWS) as f64).ceil() as usize;
                BLOCKS[eighths.saturating_sub(8 * row).min(8)]
            };
            let scale = if row == ROWS - 1 { format!("{peak:.0} operations/s") } else { String::new() };
            writeln!(formatter, "{scale:>27} │{}", rates.iter().map(block).collect::<String>())?;
        }
        let end = format!(" {:.0} s", self.length().as_secs_f64());
        writeln!(formatter, "{:>27} └{end:─>width$}", 0, width = rates.len())?;
        let column = |time: &Duration| time.div_duration_f64(self.step) as usize / steps;
        for (cause, spells) in &self.trailing {
            let mut lane = vec!['·'; rates.len()];
            spells.iter().for_each(|spell| lane[column(&spell.start)..=column(&spell.end)].fill('━'));
            writeln!(formatter, "{:>27}  {}", format!("trailing: {cause}"), String::from_iter(lane))?;
        }
        for kind in self.kinds() {
            let mut lane = vec!['·'; rates.len()];
            for (time, ..) in self.faults.iter().filter(|fault| fault.1 == kind) {
                lane[column(time)] = '▲';
            }
            writeln!(formatter, "{kind:>27}  {}", String::from_iter(lane))?;
        }
        Ok(())
    }
}
