//! Three machines are lost under load, and an operator has the cluster go on without some records.
//!
//! The operator uses the `farline` command, and keeps a file in the recording like any client.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use farline::Client;
use farline_admin::{Admin, Shortfall};
use rustix::process::Signal;

use super::absence::is_active;
use super::cluster::Program::Node;
use super::scenes::{LONG_MS, Scene, Stage, rest};
use crate::loss::{Loss, ROLES};
use crate::plan::{CELLS, Shape};
use crate::probe;
use crate::recording::{Event, Harm, Heading, Recorder, Role, Salvage, Span};
use crate::tables::table_name;
use crate::worker::REST_FILE;

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Disaster {
    /// Three nodes are killed at once
    AtOnce,
    /// Two are killed, and a third as their shards are being rebuilt
    InTurn,
    /// The same while the workers rest, so that a part of a shard may be kept
    AtRest,
    /// Three pause, and wake after they have been given up
    Paused,
    /// Threes pause and wake, until all replicas of shard 0 are among them, and those are killed
    ShardZero,
}

/// Three nodes may have no shard in common, or be lost too late, and then others are tried.
const TRIES_MAX: usize = 40;

impl Stage<'_> {
    /// Gives the time of the last checkpoint, which is from before the loss.
    pub fn salvage(&mut self, shape: Shape, disaster: Disaster) -> Result<Span> {
        let recorder =
            Recorder::create(self.recording, Heading { shape, role: Role::Operator, clock: self.clock })?;
        let done = self.operate(shape, disaster, &recorder);
        recorder.finish();
        done
    }

    fn operate(&mut self, shape: Shape, disaster: Disaster, recorder: &Recorder) -> Result<Span> {
        let checkpoint = super::checkpoint(self.cluster, self.clock)?;
        let healthy = self.cluster.address(0);
        self.expect_refusal(recorder, &["salvage", "--give-up", &healthy], "of a healthy cluster");

        let (victims, stranded, shortfall) = self.strand(disaster)?;
        eprintln!(
            "  {} of {} shards are stranded; of shard 0 none is left: {}; partial replicas: {}",
            shortfall.shards.len(),
            shortfall.shard_count,
            shortfall.missing_may_serve,
            shortfall.shards.iter().map(|shard| shard.partial.len()).sum::<usize>()
        );
        if shortfall.missing_may_serve {
            // The promises then hold only if those nodes have ended.
            self.cluster.signal(Node, &victims, Signal::KILL)?;
        }
        // The documents let new nodes be started first, and do not require it.
        if self.random.bool() {
            eprintln!("  new nodes are started first");
            self.cluster.start_all(Node)?;
            rest(1500);
        }
        let missing: Vec<String> = shortfall.missing.iter().map(ToString::to_string).collect();
        let mut order = vec!["salvage", "--give-up"];
        order.extend(missing.iter().map(String::as_str));
        self.cluster.farline(&["salvage"])?;
        if shortfall.missing_may_serve {
            self.expect_refusal(
                recorder,
                &order,
                "of all of shard 0, with no word that its nodes had ended,",
            );
            order.insert(1, "--confirm-ended");
        }
        if missing.len() > 1 {
            self.expect_refusal(recorder, &order[..order.len() - 1], "that named too few nodes");
        }
        let bystander = (0..).find(|machine| !victims.contains(machine)).context("no node is left")?;
        let bystander = self.cluster.address(bystander);
        self.expect_refusal(recorder, &[&order[..], &[&bystander]].concat(), "that named a node too many");
        let ordered = self.clock.now();
        self.cluster.farline(&order)?;
        self.cluster.signal(Node, &victims, Signal::CONT)?;
        self.cluster.start_all(Node)?;
        self.note("three machines lost, and salvaged", Harm::Stranded, &[], stranded)?;

        let loss = self.list_loss(shape)?;
        let (cells, lost) = (usize::from(shape.books) * CELLS, loss.ids[2].len());
        let at_stake = cells * shortfall.shards.len() / shortfall.shard_count;
        eprintln!("  {lost} cells are lost, of about {at_stake} in those shards");
        let books_left = loss.books_left(&shape).count();
        let (stranded_shards, shards) = (shortfall.shards.len(), shortfall.shard_count);
        recorder.note(&Event::Salvaged(Salvage {
            stranded,
            ordered,
            stranded_shards,
            shards,
            loss: loss.clone(),
        }));
        ensure!(books_left > 0, "every book has lost a count or a gate: use more books");
        // The records must stay lost, and the others right, through rebuilds and failovers.
        for scene in [Scene::Calm, Scene::KillInTurn] {
            self.play(scene)?;
            self.cluster.await_health()?;
            probe::run(&self.cluster.name, &shape, &loss, recorder, self.clock)?;
        }
        Ok(checkpoint)
    }

    /// Loses three nodes, until the cluster waits for them. Says which, from when, and what it is short of.
    fn strand(&mut self, disaster: Disaster) -> Result<(Vec<usize>, i64, Shortfall)> {
        for _ in 0..TRIES_MAX {
            let (mut victims, sequencer) = self.draw_machines()?;
            if disaster == Disaster::ShardZero {
                victims.sort_by_key(|&machine| machine != sequencer);
            }
            victims.truncate(3);
            eprintln!("{} {disaster:?}: machines {victims:?}, sequencer {sequencer}", self.clock.now());
            let stranded = self.lose(&victims, disaster)?;
            let end = Instant::now() + Duration::from_secs(6);
            let shortfall = loop {
                match farline_admin::shortfall(&self.cluster.name) {
                    Err(_) if Instant::now() < end => rest(200),
                    last => break last.ok(),
                }
            };
            if shortfall
                .is_some_and(|shortfall| shortfall.missing_may_serve || disaster != Disaster::ShardZero)
            {
                // Longer than any wait may be, to see that nothing but the order ends this one.
                rest(LONG_MS);
                return Ok((victims, stranded, farline_admin::shortfall(&self.cluster.name)?));
            }
            self.cluster.signal(Node, &victims, Signal::CONT)?;
            self.cluster.start_all(Node)?;
            self.note("three nodes lost, and back without a salvage", Harm::Stranded, &[], stranded)?;
            rest(1500);
        }
        bail!("{TRIES_MAX} tries did not strand the shards that were wanted")
    }

    /// Gives a time by which all three had stopped.
    fn lose(&mut self, victims: &[usize], disaster: Disaster) -> Result<i64> {
        let rest_file = self.recording.join(REST_FILE);
        if matches!(disaster, Disaster::InTurn | Disaster::AtRest) {
            let mut client = Client::connect(&self.cluster.name)?;
            self.cluster.signal(Node, &victims[..2], Signal::KILL)?;
            let from = self.clock.now();
            if disaster == Disaster::AtRest {
                fs::write(&rest_file, "")?;
            }
            // The streams begin when the next map serves.
            let are_aside = |status| !victims[..2].iter().any(|&machine| is_active(&status, machine));
            while !client.tables().and_then(|_| client.status()).map(are_aside)? {
                rest(2);
            }
            let gap_ms = self.random.u64(..60);
            eprintln!("  the third is killed {gap_ms} ms into the rebuild");
            rest(gap_ms);
            self.note("two nodes killed, of three", Harm::Cluster, &[], from)?;
        }
        let from = self.clock.now();
        if matches!(disaster, Disaster::Paused | Disaster::ShardZero) {
            self.cluster.signal(Node, victims, Signal::STOP)?;
            // The signal takes a moment to reach every thread.
            rest(100);
        } else {
            self.cluster.signal(Node, victims, Signal::KILL)?;
        }
        if disaster == Disaster::AtRest {
            fs::remove_file(rest_file)?;
        }
        let stranded = self.clock.now();
        self.note("three nodes lost", Harm::Stranded, &[], from)?;
        Ok(stranded)
    }

    fn expect_refusal(&self, recorder: &Recorder, order: &[&str], what: &str) {
        match self.cluster.farline(order) {
            Ok(_) => recorder.note(&Event::Unexpected(format!("a salvage {what} was not refused"))),
            Err(error) => eprintln!("  refused, as it should be: {}", error.to_string().trim_end()),
        }
    }

    fn list_loss(&self, shape: Shape) -> Result<Loss> {
        let mut loss = Loss::default();
        for (ids, role) in loss.ids.iter_mut().zip(ROLES) {
            let listed = self.cluster.farline(&["table", "lost", &table_name(&shape, role)])?;
            *ids = (listed.lines().map(str::parse).collect::<Result<_, _>>())
                .with_context(|| format!("reading the lost ids of the {role}"))?;
        }
        Ok(loss)
    }
}
