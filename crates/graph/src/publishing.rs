//! How the parts of a run replace their older output: all of them, or none.
//!
//! All sync their drafts, and meet. Then each renames its draft, keeps its older file at hand, and meets the others
//! again. Some may see that meeting through while others give it up, so the first to finish writes a verdict in the
//! store, which binds them all.

use std::fmt;

use anyhow::{Context, Result, anyhow};
use farline_workers::output::{Draft, Replaced};

use crate::group::{Check, Group};
use crate::heartbeat::Heartbeat;
use crate::tables::{ENDING_TIMEOUT, Tables};

pub const CANNOT_WRITE: &str = "cannot write the communities";

/// The error of a part that has replaced its older output, though the run has failed or may have.
#[derive(Debug)]
pub struct InDoubt(String);

impl fmt::Display for InDoubt {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// Any error but [`InDoubt`] means that the older file is as it was.
pub fn publish(draft: Option<Draft>, parts: &mut Group, tables: &mut Tables, check: Check) -> Result<()> {
    draft.as_ref().map(Draft::sync).transpose().context(CANNOT_WRITE)?;
    check()?;
    if parts.size == 1 {
        return draft.map_or(Ok(()), Draft::publish).context(CANNOT_WRITE);
    }
    parts.barrier()?;
    let replaced = draft.map(Draft::publish_on_trial).transpose().context(CANNOT_WRITE)?;
    let meeting = parts.barrier();

    tables.client.set_timeout(ENDING_TIMEOUT);
    let in_doubt = |text: String| anyhow!(InDoubt(text));
    let heartbeat = tables.heartbeat.as_ref().expect("the part has met the others");
    match Heartbeat::settle_verdict(&mut tables.client, heartbeat, meeting.is_ok()) {
        Ok(true) => {
            drop(replaced);
            // Part 0 drops the tables once all are here, so only it is sure to see that they were.
            tables.keeps_verdict = parts.barrier().is_err();
            Ok(())
        }
        Ok(false) => {
            replaced.map_or(Ok(()), Replaced::undo).map_err(|error| in_doubt(format!("{error:#}")))?;
            Err(meeting
                .err()
                .unwrap_or_else(|| anyhow!("another part gave up as the output was being replaced")))
        }
        Err(error) => {
            tables.keeps_verdict = true;
            let state = replaced.map_or("this part has no file".into(), |mut replaced| replaced.keep_both());
            Err(in_doubt(format!(
                "it is not known whether all parts replaced their output ({error:#}); {state}"
            )))
        }
    }
}
