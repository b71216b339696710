//! What a worker knows of the session that its steward has on offer.

use super::dating::Dating;
use crate::Time;
use crate::model::ids::Incarnation;
use crate::wire::steward::Status;
use farline_verbs::rules::Rule;

#[derive(Debug, Default)]
pub struct Offer {
    /// The last that has come. It is acted on once the worker's clock has been read after that.
    pub unread: Option<Status>,
    last: Option<Status>,
    pub dating: Option<Dating>,
    /// An update that was handed over before this may have met a pause that neither clock shows, and the session knows nothing of.
    since: Time,
    /// This session and all earlier ones have been recalled.
    pub recalled: Option<Incarnation>,
    /// When the steward said that the machine had stood still, until the worker's own writer has had the chance to find that too.
    doubted_since: Option<Time>,
}

/// What follows from a status.
pub struct News {
    /// The session whose heartbeats have been answered since the last.
    pub alive: Option<Incarnation>,
    /// The worker may have stood still from this moment of the steward's clock on, though its own does not show it.
    pub may_have_stopped: Option<Time>,
}

impl Offer {
    #[inline]
    pub fn session(&self) -> Option<Incarnation> {
        self.last?.offer.filter(|&session| Some(session) > self.recalled && self.doubted_since.is_none())
    }

    /// The same, for an update that was handed over at this moment.
    pub fn session_for(&self, handed_over: Time) -> Option<Incarnation> {
        self.session().filter(|_| handed_over >= self.since)
    }

    /// `has_looked_since` says whether the worker's own writer has looked for hidden pauses since some moment.
    pub fn follow(&mut self, now: Time, has_looked_since: impl Fn(Time) -> bool) -> Option<News> {
        self.doubted_since.take_if(|&mut moment| has_looked_since(moment));
        let status = self.unread.take()?;
        let before = self.last.replace(status);
        if before.is_some_and(|it| it.hidden_pause_found_at != status.hidden_pause_found_at) {
            (self.doubted_since, self.dating) = (Some(now), None);
        }
        let dating = self.dating.get_or_insert(Dating::new(status.clock, now));
        let may_have_stopped = dating.learn(status.clock, now).filter(|_| Rule::S3.holds());
        if may_have_stopped.is_some() || before.is_none_or(|it| it.offer != status.offer) {
            self.since = now;
        }
        let alive = status.offer.filter(|_| before.is_none_or(|it| it.reading != status.reading));
        Some(News { alive, may_have_stopped })
    }

    /// The pipe has closed.
    pub fn end(&mut self) {
        *self = Offer { recalled: self.recalled, doubted_since: self.doubted_since, ..Offer::default() };
    }
}
