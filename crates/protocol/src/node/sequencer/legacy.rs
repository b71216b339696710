//! What a sequencer leaves for itself, in case it keeps its role under the next map: the arbiter's values. To read millions of
//! those again would hold every update with a bound up for seconds.

use crate::map::{Map, Opened};
use crate::model::ids::CutNumber;
use crate::node::arbiter::Arbiter;
use farline_verbs::rules::Rule;
use std::sync::Arc;

#[derive(Debug)]
pub struct Legacy {
    pub(super) arbiter: Arbiter,
    pub(super) map: Arc<Map>,
    /// The last cut that it made, if that has all that the arbiter has decided.
    pub(super) cut: Option<CutNumber>,
}

impl Legacy {
    /// B8: the values are those of the replicas only if this epoch begins with that very cut, and no record has been given up.
    pub(super) fn arbiter_for(mut self, opened: &Opened) -> Option<Arbiter> {
        let (old, new) = (&self.map, &opened.map);
        let follows =
            opened.endings.last().is_some_and(|it| it.epoch == old.epoch && it.stand_ins.is_empty())
                && (old.cluster, old.history, &old.losses) == (new.cluster, new.history, &new.losses)
                && self.cut == Some(new.began);
        self.arbiter.ask_afresh();
        (follows || !Rule::B8.holds()).then_some(self.arbiter)
    }
}
