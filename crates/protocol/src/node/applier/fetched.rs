//! E2: a member that lacks posts of its next cut fetches them from their writers' partners, and keeps them outside its inboxes,
//! where a late post could land on them.
//!
//! It needs no key for that, so it goes on when it has been sealed. It asks each team for all the batches that it has not
//! found, in all the cuts that it holds. A partner that does not answer, or does not have them, is followed by the next.
//!
//! However long that takes, a post counts as lost only when so many partners have answered that one of its three must be among them.

use crate::Time;
use crate::map::{COPIES, PARTNERS, Teams};
use crate::model::ids::{BatchNumber, CutNumber, Incarnation, MemberIndex};
use crate::model::limits::BATCHES_IN_FLIGHT;
use crate::model::metadata::{Advance, Cut, Metadata};
use crate::node::context::{Role, Shared, purpose};
use crate::timing::{LAG_MAX, RETRY_INTERVAL, RETRY_INTERVAL_MAX, retry_interval};
use crate::wire::fetching::{self, CopyQuestion, FetchedPost, Unfound};
use crate::wire::inbox::{Posted, Session};
use crate::wire::message::{self, Request, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::{Outbox, Region};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A member's inboxes, what it has applied, and the cuts that follow.
type Holdings<'a> = (&'a Region, &'a Metadata, &'a VecDeque<Cut>);

/// How one team is being asked.
#[derive(Clone, Copy, Debug, Default)]
struct Asking {
    /// The serial of the question that each partner has yet to answer. It gets no other meanwhile.
    under_way: [Option<u32>; PARTNERS],
    /// Who was asked last, and when.
    last_rank: usize,
    last_asked: Time,
    /// How many have been asked since the last answer, and how many answers in a row have brought nothing.
    unanswered: u32,
    in_vain: usize,
    next_question: Time,
    /// For each partner, the cut that lacked posts when it was last asked, and the last such cut of which it has given all that it has.
    asked_for: [CutNumber; PARTNERS],
    exhausted_for: [CutNumber; PARTNERS],
}

impl Asking {
    /// Who is to be asked next, if anybody can be.
    fn next_rank(&self, partners: [MemberIndex; PARTNERS], me: MemberIndex) -> Option<usize> {
        let mut ranks = (1..=PARTNERS).map(|step| (self.last_rank + step) % PARTNERS);
        ranks.find(|&rank| self.under_way[rank].is_none() && partners[rank] != me)
    }
}

/// It lasts for one epoch.
#[derive(Debug, Default)]
pub struct Fetched {
    posts: BTreeMap<(Incarnation, BatchNumber), Vec<u8>>,
    /// Once a post has been missing.
    teams: Option<Teams>,
    askings: Vec<Asking>,
    /// How long the last answer took for which it was still waiting.
    trip: Duration,
    /// The last cut that has lacked posts, since when, and whether that has been logged.
    lacking: CutNumber,
    since: Time,
    is_logged: bool,
    /// The last cut that has been shown to have lost a post.
    spoilt: Option<CutNumber>,
}

impl Fetched {
    pub fn get(&self, writer: Incarnation, batch: BatchNumber) -> Option<&[u8]> {
        self.posts.get(&(writer, batch)).map(Vec::as_slice)
    }

    /// Drops the posts of the `cut` that follows the `metadata`, once that has been applied.
    pub fn forget(&mut self, metadata: &Metadata, cut: &Cut) {
        if self.posts.is_empty() {
            return;
        }
        for advance in &cut.advances {
            let writer = metadata.sessions[&advance.writer_id].0;
            self.posts
                .extract_if((writer, BatchNumber(0))..=(writer, advance.batch), |_, _| true)
                .for_each(drop);
        }
    }

    pub fn has_lost_a_post(&self, cut: CutNumber) -> bool {
        self.spoilt == Some(cut)
    }

    /// To be called when the `cut` has just been found to lack posts, in spite of all that has been fetched.
    pub fn judge(&mut self, role: &Role, cut: CutNumber) {
        // E1: a post that the member had not confirmed is on three of the five.
        let is_exhausted = |asking: &Asking| {
            asking.exhausted_for.iter().filter(|&&it| it == cut).count() > PARTNERS - COPIES
        };
        let is_lost =
            role.lagging_max == 0 || (self.teams.is_some() && self.askings.iter().all(is_exhausted));
        if is_lost && self.spoilt.replace(cut) != Some(cut) {
            tracing::error!(%cut, "not applying a cut, since a post is missing or damaged");
        }
    }

    /// To be called while the member's next cut lacks posts.
    pub fn ask(&mut self, shared: &mut Shared, role: &Role, holdings: Holdings, outbox: &mut Outbox) {
        let teams = self.teams.take().unwrap_or_else(|| Teams::of(&role.map));
        self.askings
            .resize(teams.all().len(), Asking { last_rank: role.me.index() % PARTNERS, ..Asking::default() });
        let cut = holdings.1.cut.next();
        let waited = self.note_wait(shared.now, cut);
        let due = Vec::from_iter(self.askings.iter().map(|asking| shared.is_due(asking.next_question)));
        for (team, batches) in
            self.unfound(&teams, &due, holdings).into_iter().enumerate().filter(|it| due[it.0])
        {
            let (asking, partners) = (&mut self.askings[team], teams.all()[team]);
            for (exhausted_for, partner) in asking.exhausted_for.iter_mut().zip(partners) {
                if batches.is_empty() || partner == role.me {
                    *exhausted_for = cut;
                }
            }
            let mut pause = retry_interval(waited, RETRY_INTERVAL);
            if let Some(rank) = asking.next_rank(partners, role.me).filter(|_| !batches.is_empty()) {
                let (serial, map) = (shared.serials.take(purpose::FETCH), &role.map);
                let question =
                    CopyQuestion { cluster: map.cluster, epoch: map.epoch, member: role.me, batches };
                let tag = tags::tag(purpose::FETCH, serial, team * PARTNERS + rank);
                outbox.priority_rpc(
                    role.peer(partners[rank]),
                    tag,
                    &message::encode(&Request::Copies(question)),
                );
                (asking.under_way[rank], asking.last_rank, asking.last_asked) =
                    (Some(serial), rank, shared.clock.now);
                asking.asked_for[rank] = cut;
                // It may be this machine that is slow, and five answers would then only make it slower.
                pause = (pause.max(2 * self.trip) * (1 << asking.unanswered)).min(2 * RETRY_INTERVAL_MAX);
                asking.unanswered += 1;
            }
            asking.next_question = shared.now + pause;
            shared.wake = shared.wake.min(asking.next_question);
        }
        self.teams = Some(teams);
    }

    /// Returns for how long this `cut` has lacked posts.
    fn note_wait(&mut self, now: Time, cut: CutNumber) -> Duration {
        if std::mem::replace(&mut self.lacking, cut) != cut {
            (self.since, self.is_logged) = (now, false);
            for asking in self.askings.iter_mut().filter(|it| it.unanswered == 0) {
                (asking.in_vain, asking.next_question) = (0, now);
            }
        }
        let is_long = now >= self.since + LAG_MAX / 2 && !self.has_lost_a_post(cut);
        if is_long && !std::mem::replace(&mut self.is_logged, true) {
            tracing::warn!(%cut, "a cut waits for late posts, since this node or the writers' partners are slow");
        }
        now - self.since
    }

    /// For each team that is `due`, its writers' batches of which the member has no post.
    fn unfound(&self, teams: &Teams, due: &[bool], (inboxes, metadata, cuts): Holdings) -> Vec<Vec<Unfound>> {
        if !due.contains(&true) {
            return Vec::new();
        }
        let (mut unfound, mut listed) = (vec![Vec::new(); due.len()], BTreeMap::new());
        for (position, cut) in cuts.iter().enumerate() {
            for &Advance { writer_id, batch: last, .. } in &cut.advances {
                let team = teams.index_of(writer_id).filter(|&team| due[team]);
                // D8: a writer has no batch until its join has been applied here.
                let Some((team, &(incarnation, ref outcome))) = team.zip(metadata.sessions.get(&writer_id))
                else {
                    continue;
                };
                let before = listed.insert(writer_id, last).unwrap_or(outcome.last_batch);
                for batch in (before.0..last.0).take(BATCHES_IN_FLIGHT).map(|it| BatchNumber(it + 1)) {
                    // A later cut's post that is torn shows when its turn comes.
                    let is_found = Posted::find(inboxes, Session { writer_id, incarnation }, batch)
                        .is_some_and(|posted| position > 0 || posted.is_whole(inboxes));
                    if !is_found && self.get(incarnation, batch).is_none() {
                        add(&mut unfound[team], Unfound { writer_id, incarnation, first: batch, count: 1 });
                    }
                }
            }
        }
        unfound
    }

    pub fn on_response(&mut self, now: Time, metadata: &Metadata, label: Label, words: Option<&[u64]>) {
        let (Some(asking), rank) = (self.askings.get_mut(label.part / PARTNERS), label.part % PARTNERS)
        else {
            return;
        };
        if asking.under_way[rank].take_if(|serial| *serial == label.serial).is_none() {
            return;
        }
        let had = self.posts.len();
        if let Some(Ok(Response::Copies(posts))) = words.map(message::decode) {
            if !fetching::is_full(&posts) {
                asking.exhausted_for[rank] = asking.asked_for[rank];
            }
            for FetchedPost { writer_id, incarnation, batch, entries } in posts {
                let session = metadata.sessions.get(&writer_id).filter(|(writer, _)| *writer == incarnation);
                if session.is_some_and(|(_, outcome)| batch > outcome.last_batch) {
                    self.posts.entry((incarnation, batch)).or_insert(entries);
                }
            }
            self.trip =
                if rank == asking.last_rank { now.saturating_sub(asking.last_asked) } else { self.trip };
        }
        let has_brought_any = self.posts.len() > had;
        if has_brought_any {
            tracing::debug!(posts = self.posts.len() - had, "fetched posts from a partner");
        }
        (asking.unanswered, asking.in_vain) = (0, if has_brought_any { 0 } else { asking.in_vain + 1 });
        // What none of them has is for others, or is on its way here.
        if asking.in_vain < PARTNERS {
            asking.next_question = Time::ZERO;
        }
    }
}

fn add(batches: &mut Vec<Unfound>, next: Unfound) {
    let goes_on = |last: &&mut Unfound| {
        (last.writer_id, last.first.0 + u64::from(last.count)) == (next.writer_id, next.first.0)
    };
    match batches.last_mut().filter(goes_on) {
        Some(last) => last.count += 1,
        None => batches.push(next),
    }
}
