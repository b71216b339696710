//! A parent's watch over its workers: it shows what they report, and starts another in the place of one that dies.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use farline::Client;
use farline_workers::{Event, Launcher, Workers, eprintln};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use super::entering::Place;
use super::manifest::Written;
use super::progress::Progress;
use super::worker::{Order, Report};
use crate::crew::Refusal;
use crate::{Check, Summary};

const TICK: Duration = Duration::from_millis(100);
/// A worker that dies this often while the run gets no further would only die again, as for lack of memory.
const DEATHS_MAX: u32 = 5;

pub struct Supervisor<'a> {
    client: &'a mut Client,
    place: &'a Place,
    /// The first worker's.
    order: &'a Order,
    started: Instant,
    bar: ProgressBar,
    /// How often the output may have been replaced.
    pub replacements: u32,
}

impl<'a> Supervisor<'a> {
    pub fn new(client: &'a mut Client, place: &'a Place, order: &'a Order, started: Instant) -> Self {
        let style =
            ProgressStyle::with_template("{spinner} {elapsed} {wide_msg}").expect("the template is valid");
        let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
        Self { client, place, order, started, bar, replacements: 0 }
    }

    /// Returns once the run is finished or this part has failed, with its workers ended.
    pub fn run(&mut self, launcher: &Launcher, check: Check) -> Result<(Summary, Vec<Written>)> {
        let mut workers = Workers::spawn(launcher, self.place.numbers.len())?;
        (0..workers.count()).for_each(|worker| self.instruct(&mut workers, worker));
        let (mut deaths, mut progress) = (vec![0; workers.count()], Progress::default());
        let (mut input_seconds, mut furthest) = (None, (0, None));
        loop {
            let event = workers.receive(TICK)?;
            self.note_replacing(&event);
            // Ctrl-C reaches the workers too, and is the better explanation of their end.
            check().inspect_err(|_| self.end(&mut workers))?;
            self.bar.set_message(progress.to_string());
            let Some((worker, event)) = event else {
                // Until the edges are read, a part that comes later may have to take over this one's files.
                if input_seconds.is_none() {
                    let _ = self.order.show_life(self.client, &self.place.run);
                }
                continue;
            };
            match event {
                Event::Report(Report::Started) => {
                    _ = input_seconds.get_or_insert(self.started.elapsed().as_secs_f64())
                }
                Event::Report(Report::Progress(stage, next)) => {
                    // A stage that is done again is no progress.
                    if (stage, next.sweep) > furthest {
                        furthest = (stage, next.sweep);
                        deaths.fill(0);
                    }
                    progress = next;
                }
                Event::Report(Report::Line(text)) => self.bar.suspend(|| eprintln!("{text}")),
                Event::Report(Report::Replacing | Report::NotReplaced) => {}
                Event::Report(Report::Done(summary, written)) => {
                    return Ok((Summary { input_seconds: input_seconds.unwrap_or(0.0), ..summary }, written));
                }
                Event::Report(Report::Failed { reason, is_refusal }) => {
                    self.end(&mut workers);
                    ensure!(!is_refusal, Refusal(reason));
                    bail!(reason);
                }
                Event::Exited(status) => {
                    deaths[worker] += 1;
                    if deaths[worker] == DEATHS_MAX {
                        self.end(&mut workers);
                        bail!("worker {worker} has died {DEATHS_MAX} times at the same point ({status})");
                    }
                    self.bar.suspend(|| eprintln!("worker {worker} died ({status}), and is started again"));
                    let number = self.order.number + worker as u32;
                    // Failing this, the new one finds the old one silent.
                    let _ = self.place.group.evict(self.client, number..number + 1);
                    workers.replace(launcher, worker)?;
                    self.instruct(&mut workers, worker);
                }
            }
        }
    }

    /// If the worker has died, that is the next thing heard of it.
    fn instruct(&self, workers: &mut Workers<Order, Report>, worker: usize) {
        let _ =
            workers.send(worker, &Order { number: self.order.number + worker as u32, ..self.order.clone() });
    }

    fn note_replacing(&mut self, event: &Option<(usize, Event<Report>)>) {
        match event {
            Some((_, Event::Report(Report::Replacing))) => self.replacements += 1,
            Some((_, Event::Report(Report::NotReplaced))) => self.replacements -= 1,
            _ => {}
        }
    }

    /// Kills the workers, and hears them out.
    fn end(&mut self, workers: &mut Workers<Order, Report>) {
        (0..workers.count()).for_each(|worker| workers.kill(worker));
        while let Ok(event) = workers.receive(TICK) {
            self.note_replacing(&event);
        }
    }
}
