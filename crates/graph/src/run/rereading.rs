//! Sees that a run goes on only with the graph that this command would read from its files.

use anyhow::{Result, bail, ensure};

use super::charter::Run;
use super::gathering;
use super::worker::Order;
use crate::clustering::state::State;
use crate::crew::{Crew, Refusal};
use crate::input::{RULES, intake};

/// For a run that has stored its edges. It returns a warning if it cannot tell, because a part's files are out of reach.
pub fn confirm(crew: &mut Crew, order: &Order, run: &Run, state: &mut State) -> Result<Option<String>> {
    let name = &order.run;
    let refusal = |reason: &str| {
        Refusal(format!(
            "the run {name} {reason}; give another --run, or drop that one with `farline discard {name}`"
        ))
    };
    if state.has_literal_names {
        let have_all = crew.reduce(order.has_literal_names, |one, other| one && other)?;
        ensure!(have_all, refusal("was begun with --literal-names"));
    }
    let lacks_spelling =
        state.is_respelt.is_none() && crew.reduce(order.keeps_spelling, |one, other| one || other)?;
    if state.rules == RULES {
        let has_any = crew.reduce(order.has_literal_names, |one, other| one || other)?;
        ensure!(state.has_literal_names || !has_any, refusal("was begun without --literal-names"));
        if !lacks_spelling {
            return Ok(None);
        }
    }
    let Some(rounds) = gathering::share_out_again(crew, order, run)? else {
        ensure!(!lacks_spelling, refusal("was begun by another release, so --into needs all its parts here"));
        return Ok(Some(
            "warning: another release has read this graph, and its reading cannot be checked while a part is away".into(),
        ));
    };
    match intake::is_stored(crew, order.charter.settings.parts, &rounds, state) {
        Err(error) if error.is::<Refusal>() => {
            bail!(refusal(&format!(
                "was begun by another release, with files that this one refuses ({error})"
            )))
        }
        is_stored => ensure!(
            is_stored?,
            refusal("was begun by another release, which read its files as another graph")
        ),
    }
    (state.rules, state.has_literal_names) = (RULES, order.has_literal_names);
    Ok(None)
}
