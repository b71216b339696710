//! Whether cuts have stopped closing, and why. It is for operators, and for a monitor that cannot call the sequencer.
//!
//! A member with nothing to apply cannot tell that from a quiet time, so the witnesses tell it as they probe.

use super::selection::View;
use crate::Time;
use crate::map::COPIES;
use crate::model::ids::NodeId;
use crate::model::listing::listed;
use crate::node::detector::Verdict;
use crate::timing::{PROBATION, SILENCE_LIMIT};

#[derive(Debug, Default)]
pub struct Stall {
    /// The reason, and when it was last found to hold.
    found: Option<(String, Time)>,
    /// What the sequencer last said, and when. The other witnesses pass it on, for a member that the sequencer cannot reach.
    sequencers_word: Option<(Option<String>, Time)>,
    since: Time,
    is_logged: bool,
    /// What has been wrong with the configuration store meanwhile.
    store_trouble: Option<&'static str>,
}

impl Stall {
    /// What a monitor can be sure of. The sequencer needs every active member, and they all need the sequencer, but a
    /// link between two others may be down while cuts close.
    pub fn find(&self, view: &View, me: NodeId) -> Option<String> {
        let map = view.map();
        let is_sequencer = map.index_of(me) == Some(map.sequencer());
        let needed = map.active().filter(|&member| is_sequencer || member == map.sequencer());
        let silent = needed
            .map(|member| &view.detector.nodes[member.index()])
            .filter(|it| it.verdict >= Verdict::Silent);
        let silent: Vec<_> = silent.map(|observed| observed.member.address).collect();
        let reason = if !silent.is_empty() {
            format!("the active members {} do not respond, and no map has set them aside", listed(&silent))
        } else if view.is_half_changed() {
            "a change of map has begun, and not ended".into()
        } else if is_sequencer && view.log_percent() >= 100 {
            "a member's log is full".into()
        } else if !map.unsealed.is_empty()
            && (map.witnesses().len() == COPIES
                || map.indexes().any(|it| view.may_serve_elsewhere(it.index())))
        {
            let unsealed =
                map.members.iter().filter(|it| map.unsealed.iter().flatten().any(|&id| id == it.id));
            format!(
                "the nodes {:?} may still serve reads under an earlier map: bring one back, restart it on its \
                 machine if that has not lost power, or see `farline salvage`",
                Vec::from_iter(unsealed.map(|member| member.address))
            )
        } else {
            return None;
        };
        Some(self.store_trouble.iter().fold(reason, |reason, trouble| format!("{reason}; {trouble}")))
    }

    pub fn note(&mut self, now: Time, reason: String) {
        if self.found.replace((reason, now)).is_none() {
            self.since = now;
        }
    }

    pub fn hear_sequencer(&mut self, now: Time, finding: Option<String>) {
        self.sequencers_word = Some((finding, now));
    }

    /// It holds only while the sequencer repeats it, since the word that it is over may never come.
    fn sequencers_word(&self, now: Time) -> Option<&Option<String>> {
        let (finding, moment) = self.sequencers_word.as_ref()?;
        (now <= *moment + PROBATION).then_some(finding)
    }

    pub fn sequencers_finding(&self, now: Time) -> Option<String> {
        self.sequencers_word(now)?.clone()
    }

    /// Whether the sequencer has just said that nothing holds it up.
    pub fn is_sequencer_content(&self, now: Time) -> bool {
        self.sequencers_word(now).is_some_and(Option::is_none)
    }

    pub fn note_store_trouble(&mut self, trouble: &'static str) {
        self.store_trouble = self.found.as_ref().map(|_| trouble);
    }

    pub fn is_found(&self) -> bool {
        self.found.is_some()
    }

    pub fn reason(&self) -> Option<String> {
        self.found.as_ref().map(|(reason, _)| reason.clone())
    }

    /// Ends a stall that nobody has spoken of lately, and logs one that outlasts an ordinary failover.
    pub fn tick(&mut self, now: Time) {
        match &self.found {
            Some((_, moment)) if now > *moment + PROBATION => self.end(),
            Some((reason, _)) if !self.is_logged && now > self.since + 2 * SILENCE_LIMIT => {
                tracing::warn!(reason, "updates wait");
                self.is_logged = true;
            }
            _ => {}
        }
    }

    pub fn end(&mut self) {
        if std::mem::take(self).is_logged {
            tracing::info!("what updates were waiting for is over");
        }
    }
}
