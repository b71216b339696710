//! A run's tables, whose names begin with `louvain-RUN-`, and seeing that none outlives the run.
//!
//! One of them is named `owner-MACHINE-PID`, after part 0. If that is killed, the next run finds it gone, and drops the
//! rest. On the same machine it looks for the process, and on any other it takes the word of the [`Watcher`].

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use farline::{Client, Table};
use farline_workers::{Launcher, eprintln, owner};

use crate::publishing;
use crate::watcher::{self, Watcher};

/// For each call that ends a run: time enough for a failover, without keeping a user waiting on a cluster that has gone.
pub const ENDING_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Tables {
    /// It outlasts a signal by [`ENDING_TIMEOUT`].
    pub client: Client,
    pub prefix: String,
    /// The run's first table, once this process has seen it. Unlike the name, it is this run's alone.
    pub verdict: Option<Table>,
    /// Whether the table with the run's verdict must stay, for a part that may not have read it.
    pub keeps_verdict: bool,
    watcher: Option<Watcher>,
}

impl Tables {
    pub fn new(client: Client, run: &str) -> Self {
        Self { client, prefix: format!("louvain-{run}-"), verdict: None, keeps_verdict: false, watcher: None }
    }

    /// Drops what killed runs have left, and returns whether this run's name is still in use. Other parts may
    /// be left of a run with this very name, and are told in another way, so a part of several leaves that alone.
    pub fn clear_abandoned(&mut self, is_only_part: bool) -> Result<bool> {
        let (machine, all) = (owner::this_machine()?, self.client.tables()?);
        for table in &all {
            if let ["louvain", run, "owner", there, pid] = table.name().split('-').collect::<Vec<_>>()[..]
                && ((there == machine && owner::has_gone(pid))
                    || watcher::has_reported(&mut self.client, table))
                && (is_only_part || !table.name().starts_with(&self.prefix))
            {
                let prefix = format!("louvain-{run}-");
                let mut left = Vec::from_iter(all.iter().filter(|table| table.name().starts_with(&prefix)));
                // A part that stands still has yet to read that its new output is to stay.
                if let Some(at) = left.iter().position(|table| table.name() == verdict_name(&prefix))
                    && publishing::settle_verdict(&mut self.client, left[at], false)?
                {
                    let kept = left.remove(at).name();
                    eprintln!(
                        "{kept} is kept for that run's other parts; once they have ended, `farline table drop` removes it"
                    );
                }
                drop_each(&mut self.client, left.into_iter())?;
                eprintln!("cleared up after the run {run}, which was killed");
            }
        }
        Ok(self.client.tables()?.iter().any(|table| table.name().starts_with(&self.prefix)))
    }

    /// Names this process as the run's owner.
    pub fn claim(&mut self, cluster: &str, watcher: Option<&Launcher>) -> Result<()> {
        let name = format!("{}owner-{}-{}", self.prefix, owner::this_machine()?, std::process::id());
        let (field, schema) = watcher::new_schema();
        self.watcher =
            watcher.map(|launcher| Watcher::start(launcher, cluster, &name, &field)).transpose()?;
        self.client.create_table(&name, &schema, 1)?;
        Ok(())
    }

    /// Whether a part has dropped the run's tables, of which the verdict's is the first to go.
    pub fn are_gone(&self, all: &[Table]) -> bool {
        self.verdict.as_ref().is_some_and(|own| all.iter().all(|table| table.record(0) != own.record(0)))
    }

    /// Drops the run's tables, or says which are left. `all` is what the cluster holds.
    pub fn drop_own(&mut self, all: &farline::Result<Vec<Table>>) {
        let (prefix, verdict) = (&self.prefix, verdict_name(&self.prefix));
        // While this process stood still, its run may have failed, and another begun under the same name.
        if all.as_ref().is_ok_and(|all| self.are_gone(all) && all.iter().any(|table| table.name() == verdict))
        {
            return;
        }
        let is_due = |name: &str| name.starts_with(prefix) && !(self.keeps_verdict && name == verdict);
        let failure = match all {
            Ok(all) => drop_each(&mut self.client, all.iter().filter(|table| is_due(table.name())))
                .err()
                .map(|error| error.to_string()),
            Err(error) => Some(error.to_string()),
        };
        if let Some(failure) = failure {
            eprintln!(
                "warning: the tables {prefix}* may be left, and `farline table drop` removes them: {failure}"
            );
        } else if self.keeps_verdict {
            eprintln!(
                "warning: {verdict} is left for the other parts; once they have ended, `farline table drop` removes it"
            );
        }
    }

    /// For a run that has failed, perhaps for want of memory.
    pub fn name_other_runs(&self, all: &[Table]) {
        let others = all.iter().map(Table::name).filter(|name| !name.starts_with(&self.prefix));
        let runs: BTreeSet<_> =
            others.filter_map(|name| Some(name.strip_prefix("louvain-")?.split_once('-')?.0)).collect();
        for run in runs {
            eprintln!(
                "another run holds the tables louvain-{run}-*; if it was killed, `farline table drop` frees their memory"
            );
        }
    }
}

pub fn verdict_name(prefix: &str) -> String {
    format!("{prefix}verdict")
}

/// Oldest first, which stops the other parts; but the owner's name goes last, in case this process is killed too.
fn drop_each<'a>(client: &mut Client, tables: impl Iterator<Item = &'a Table>) -> farline::Result<()> {
    let mut tables = Vec::from_iter(tables);
    tables.sort_by_key(|table| table.name().split('-').nth(2) == Some("owner"));
    tables.into_iter().try_for_each(|table| client.drop_table(table))
}
