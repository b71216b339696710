//! How the parts of a run replace their older output: all of them, or none.
//!
//! All sync their drafts, and meet. Then each puts a notice in its file's place, and meets the others again. Some may see
//! that meeting through while others give it up, so the first to finish writes a verdict in the store, which binds them
//! all. Only then does each put its new file or its older one there. So whichever part is lost, and whenever, the files
//! never hold the communities of two runs.

use std::fmt;

use anyhow::{Context, Result, anyhow, bail};
use farline::{Client, Comparison, Schema, Table, Type, Update};
use farline_workers::output::{Draft, Undecided};

use crate::Check;
use crate::crew::Crew;
use crate::tables::{ENDING_TIMEOUT, Tables};

pub const CANNOT_WRITE: &str = "cannot write the communities";

/// The states of the verdict.
const OPEN: u64 = 0;
const PUBLISHED: u64 = 1;
const ABANDONED: u64 = 2;

/// The error of a part that could put neither its new output nor its older one in place.
#[derive(Debug)]
pub struct InDoubt(String);

impl fmt::Display for InDoubt {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

pub fn verdict_schema() -> Schema {
    Schema::new().plain("verdict", Type::U64)
}

/// Whether the run's new output stands. The first to ask decides that, by `all_have_published`.
pub fn settle_verdict(client: &mut Client, table: &Table, all_have_published: bool) -> Result<bool> {
    let (verdict, mut update) = (table.field::<u64>("verdict")?, Update::new());
    update.require(0, verdict, Comparison::Equal, OPEN);
    update.set(0, verdict, if all_have_published { PUBLISHED } else { ABANDONED });
    match client.update(update).and_then(|_first_or_not| client.read(table, &[0])) {
        // Only a run that has failed loses this table before every part has read the verdict.
        Err(farline::Error::NoSuchTable(_)) => Ok(false),
        other => Ok(other?.get(0, verdict) == PUBLISHED),
    }
}

/// Any error but [`InDoubt`] means that the older file is as it was.
pub fn publish(draft: Option<Draft>, parts: &mut Crew, tables: &mut Tables, check: Check) -> Result<()> {
    draft.as_ref().map(Draft::sync).transpose().context(CANNOT_WRITE)?;
    check()?;
    if parts.size == 1 {
        return draft.map_or(Ok(()), Draft::publish).context(CANNOT_WRITE);
    }
    parts.barrier()?;
    let undecided = draft.map(Draft::await_decision).transpose().context(CANNOT_WRITE)?;
    let meeting = parts.barrier();

    tables.client.set_timeout(ENDING_TIMEOUT);
    let table = tables.verdict.as_ref().expect("the part has met the others");
    let verdict = settle_verdict(&mut tables.client, table, meeting.is_ok());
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
    tables.keeps_verdict = parts.group.close(&mut parts.client).is_err();
    Ok(())
}
