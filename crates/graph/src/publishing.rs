//! How the parts of a run replace their older output: all of them, or none.
//!
//! All sync their drafts, and meet. Then each puts a notice in its file's place, and meets the others again. Some may see
//! that meeting through while others give it up, so the first to finish writes a verdict in the store, which binds them
//! all. Only then does each put its new file or its older one there. So whichever part is lost, and whenever, the files
//! never hold the communities of two runs.

use std::fmt;

use anyhow::{Context, Result, anyhow, bail};
use farline_workers::output::{Draft, Undecided};

use crate::group::{Check, Group};
use crate::heartbeat::Heartbeat;
use crate::tables::{ENDING_TIMEOUT, Tables};

pub const CANNOT_WRITE: &str = "cannot write the communities";

/// The error of a part that could put neither its new output nor its older one in place.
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
    let undecided = draft.map(Draft::await_decision).transpose().context(CANNOT_WRITE)?;
    let meeting = parts.barrier();

    tables.client.set_timeout(ENDING_TIMEOUT);
    let heartbeat = tables.heartbeat.as_ref().expect("the part has met the others");
    let verdict = Heartbeat::settle_verdict(&mut tables.client, heartbeat, meeting.is_ok());
    tables.keeps_verdict = !matches!(verdict, Ok(false));
    let is_replaced = match verdict {
        Ok(is_replaced) => is_replaced,
        Err(error) => {
            let state = undecided.map_or("this part has no file".into(), Undecided::keep_both);
            bail!(InDoubt(format!(
                "it is not known whether the parts replace their output ({error:#}); {state}"
            )))
        }
    };
    if let Some(Err(error)) = undecided.map(|undecided| undecided.decide(is_replaced)) {
        let others = if is_replaced { "replace" } else { "keep" };
        bail!(InDoubt(format!(
            "the other parts {others} their older output, but this one could not: {error:#}"
        )));
    }
    if !is_replaced {
        return meeting.and(Err(anyhow!("another part gave up as the output was being replaced")));
    }
    // Part 0 drops the tables once all are here, so only it is sure to see that they were.
    tables.keeps_verdict = parts.barrier().is_err();
    Ok(())
}
