//! `farline top`: what a cluster is doing, live.
//!
//! This file asks and keeps time. `rates` compares two responses, and `screen` draws the result.

mod rates;
mod screen;

use std::collections::VecDeque;
use std::io::{IsTerminal, Write};
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use farline::{Client, Options};
use farline_admin::{Admin, Status};
use farline_graph::Run;
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, KeyCode, KeyModifiers};

use crate::cluster::ClusterArguments;
use rates::Rates;
use screen::Screen;

/// As long as a failover may take.
const TIMEOUT: Duration = Duration::from_secs(5);
const KEY_INTERVAL: Duration = Duration::from_millis(100);
/// More than any terminal is wide.
const HISTORY_MAX: usize = 1024;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// The time over which rates are taken
    #[arg(long, value_name = "SECONDS", default_value = "1", value_parser = parse_interval)]
    interval: Duration,
    /// Print one screen and end, as when the output is not a terminal
    #[arg(long)]
    once: bool,
    /// Print one JSON object and end
    #[arg(long)]
    json: bool,
}

pub fn run(Arguments { cluster, interval, once, json }: Arguments) -> Result<()> {
    let options = Options { timeout: TIMEOUT, ..Options::default() };
    let mut client = cluster.connect_with(options)?;
    let first = client.status()?;
    if json || once || !std::io::stdout().is_terminal() {
        thread::sleep(interval);
        let rates = look(&mut client, &mut { first })?;
        let text = if json { serde_json::to_string(&rates)? } else { screen::as_text(&rates) };
        return Ok(writeln!(std::io::stdout(), "{text}")?);
    }
    let rates = Rates::between(&first, &first);
    let news = watch(client, first, interval);
    let result = ratatui::try_init().map_err(Into::into).and_then(|terminal| show(terminal, rates, &news));
    ratatui::restore();
    result
}

/// What has happened since `last`, which it brings up to date.
fn look(client: &mut Client, last: &mut Status) -> farline::Result<Rates> {
    let before = std::mem::replace(last, client.status()?);
    Ok(Rates { runs: Run::list(client), ..Rates::between(&before, last) })
}

fn parse_interval(text: &str) -> Result<Duration> {
    let seconds = text.parse()?;
    ensure!((0.1..=3600.0).contains(&seconds), "it must be from 0.1 to 3600");
    Ok(Duration::from_secs_f64(seconds))
}

/// Asks on a thread of its own, so that the keys work while the cluster does not.
fn watch(mut client: Client, mut last: Status, interval: Duration) -> Receiver<farline::Result<Rates>> {
    let (sender, receiver) = mpsc::sync_channel(1);
    thread::spawn(move || {
        loop {
            thread::sleep(interval);
            if sender.send(look(&mut client, &mut last)).is_err() {
                return;
            }
        }
    });
    receiver
}

fn show(
    mut terminal: DefaultTerminal,
    mut rates: Rates,
    news: &Receiver<farline::Result<Rates>>,
) -> Result<()> {
    let (mut history, mut trouble, mut heard, mut first_node) = (VecDeque::new(), None, Instant::now(), 0);
    loop {
        match news.try_recv() {
            Ok(Ok(fresh)) => {
                history.push_front(fresh.committed_per_second as u64);
                history.truncate(HISTORY_MAX);
                rates = fresh;
                trouble = None;
                heard = Instant::now();
            }
            Ok(Err(error)) => trouble = Some(error),
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => bail!("the thread that asks the cluster has ended"),
        }
        first_node = first_node.min(rates.nodes.len() - 1);
        let age = heard.elapsed().as_secs();
        let trouble = trouble.as_ref().map(|error| format!("these figures are {age} s old: {error}"));
        let screen = Screen { rates: &rates, history: Some(history.make_contiguous()), trouble, first_node };
        terminal.draw(|frame| frame.render_widget(screen, frame.area()))?;
        if event::poll(KEY_INTERVAL)?
            && let Some(key) = event::read()?.as_key_press_event()
        {
            match key.code {
                KeyCode::Char('q') | KeyCode::Esc => return Ok(()),
                KeyCode::Char('c') if key.modifiers.contains(KeyModifiers::CONTROL) => return Ok(()),
                KeyCode::Down => first_node += 1,
                KeyCode::Up => first_node = first_node.saturating_sub(1),
                _ => {}
            }
        }
    }
}
