//! Takes the open cut to the members, and says when it may close.
//!
//! `storing` makes it safe from loss, and `applying` then has every active member apply it, by a `tree` if they are very many.

mod applying;
mod storing;
mod tree;

use crate::model::metadata::Cut;
use crate::node::applier::Applier;
use crate::node::context::{Role, Shared, purpose};
use crate::wire::message::{self, Response};
use crate::wire::tags::Label;
use applying::Applying;
use farline_verbs::Outbox;
use farline_verbs::rules::Rule;
use storing::Storing;
use tree::{Report, Tree};

#[derive(Debug)]
pub struct Spreading {
    /// The open cut, until it has been stored.
    storing: Option<Storing>,
    /// The open cut, until it closes.
    applying: Option<Applying>,
    tree: Tree,
}

impl Spreading {
    pub fn new(role: &Role) -> Spreading {
        Spreading { storing: None, applying: None, tree: Tree::new(role) }
    }

    /// The last cut must have closed.
    pub fn open(&mut self, shared: &mut Shared, role: &Role, cut: Cut) {
        assert!(self.applying.is_none(), "one cut is open at a time");
        self.storing = Some(Storing::new(shared, role, &cut));
        self.applying = Some(Applying::new(shared, role, cut));
    }

    /// The open cut, once it can no longer be lost.
    pub fn being_applied(&self) -> Option<&Cut> {
        self.applying.as_ref().filter(|_| self.storing.is_none()).map(|applying| &applying.cut)
    }

    /// R5: closes the open cut once every active member has applied it. So whichever of them survives has every cut
    /// that has been acknowledged or read.
    pub fn close(&mut self, applier: &Applier) -> Option<Cut> {
        let is_applied_here = self.being_applied()?.number == applier.metadata.cut;
        let may_close = |it: &mut Applying| is_applied_here && (it.awaited == 0 || !Rule::R5.holds());
        self.applying.take_if(may_close).map(|applying| applying.cut)
    }

    /// What the open cut waits for, in an operator's words.
    pub fn holdup(&self) -> Option<String> {
        if self.storing.as_ref().is_some_and(Storing::awaits_only_the_store) {
            let reason =
                "fewer than three machines are left, and the configuration store does not confirm their map";
            return Some(reason.into());
        }
        let open = self.applying.as_ref()?.cut.number;
        Some(format!("cut {open} has not been applied by every active member"))
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, words: Option<&[u64]>) {
        let Some(applying) = &mut self.applying else { return };
        let is_done = || matches!(words.map(message::decode), Some(Ok(Response::Done)));
        if label.purpose == purpose::CUT {
            applying.on_response(shared, label, is_done);
        } else if label.purpose == purpose::SPREAD {
            let applied = if let Some(Ok(Response::Applied(members))) = words.map(message::decode) {
                members
            } else {
                Vec::new()
            };
            if let Some(Report { applied, left }) = self.tree.on_response(shared.now, label, &applied) {
                applied.into_iter().for_each(|member| applying.note_applied(shared, member));
                left.into_iter().for_each(|member| applying.ask_again(member, shared.now));
            }
        } else if let Some(storing) = &mut self.storing {
            storing.on_response(shared, label, is_done);
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, role: &Role, applier: &mut Applier, outbox: &mut Outbox) {
        let Some(applying) = &mut self.applying else { return };
        if let Some(storing) = &mut self.storing {
            let cut = &applying.cut;
            if storing.drive(shared, role, applier, outbox, cut) {
                // This node has the most to do, so it should not also wait for its own agent.
                if role.map.makes_cuts() {
                    applier.commit(cut.number);
                } else {
                    applier.repeat_last_cut(shared, role, cut);
                }
                shared.wake = shared.now;
                self.storing = None;
                applying.commit(shared, role, &mut self.tree, outbox);
            } else if let Some(witness) = storing.last_witness()
                && shared.strain.are_cuts_slow(shared.now)
            {
                // Where cuts are quick, that witness has answered by the time that this would reach it.
                applying.give_head_start(shared, role, outbox, witness);
            }
        }
        self.tree.take_overdue(shared).into_iter().for_each(|member| applying.ask_again(member, shared.now));
        applying.drive(shared, role, outbox);
    }
}
