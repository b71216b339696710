//! E2: a member that lacks posts of its next cut fetches them from their writers' partners, and keeps them outside its inboxes,
//! where a late post could land on them.
//!
//! It needs no key for that, so it goes on when it has been sealed. It asks each team for all the batches that it has not
//! found, in all the cuts that it holds. A partner that does not answer, or does not have them, is followed by the next.

use crate::Time;
use crate::map::{PARTNERS, Teams};
use crate::model::ids::{BatchNumber, CutNumber, Incarnation, MemberIndex};
use crate::model::metadata::{Advance, Cut, Metadata};
use crate::node::context::{Role, Shared, purpose};
use crate::timing::{RETRY_INTERVAL, SILENCE_LIMIT, retry_interval};
use crate::wire::fetching::{CopyQuestion, FetchedPost, Unfound};
use crate::wire::inbox::{Posted, Session};
use crate::wire::layout::PLACES;
use crate::wire::message::{self, Request, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::{Outbox, Region};
use std::collections::{BTreeMap, VecDeque};

/// How one team is being asked.
#[derive(Clone, Copy, Debug, Default)]
struct Asking {
    /// The serial of the question that each partner has yet to answer. It gets no other meanwhile.
    under_way: [Option<u32>; PARTNERS],
    last_rank: usize,
    /// How many answers in a row have brought nothing.
    in_vain: usize,
    next_question: Time,
}

/// It lasts for one epoch.
#[derive(Debug, Default)]
pub struct Fetched {
    posts: BTreeMap<(Incarnation, BatchNumber), Vec<u8>>,
    teams: Option<(Teams, Vec<Asking>)>,
    /// The last cut that has lacked posts, since when, and whether that has been logged.
    lacking: (CutNumber, Time, bool),
}

impl Fetched {
    pub fn get(&self, writer: Incarnation, batch: BatchNumber) -> Option<&[u8]> {
        self.posts.get(&(writer, batch)).map(Vec::as_slice)
    }

    /// Drops the posts of the `cut` that follows the `metadata`, once that has been applied.
    pub fn forget(&mut self, metadata: &Metadata, cut: &Cut) {
        for advance in cut.advances.iter().take(if self.posts.is_empty() { 0 } else { usize::MAX }) {
            let writer = metadata.sessions[&advance.writer_id].0;
            self.posts
                .extract_if((writer, BatchNumber(0))..=(writer, advance.batch), |_, _| true)
                .for_each(drop);
        }
    }

    /// To be called while the first of the `unapplied` cuts lacks posts.
    pub fn ask(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        (inboxes, metadata, unapplied): (&Region, &Metadata, &VecDeque<Cut>),
        outbox: &mut Outbox,
    ) {
        let (teams, askings) = self.teams.get_or_insert_with(|| {
            let teams = Teams::of(&role.map);
            let askings = vec![
                Asking { last_rank: role.me.index() % PARTNERS, ..Asking::default() };
                teams.all().len()
            ];
            (teams, askings)
        });
        let (cut, since, is_logged) = &mut self.lacking;
        if std::mem::replace(cut, metadata.cut.next()) != metadata.cut.next() {
            (*since, *is_logged) = (shared.now, false);
            let answered = askings.iter_mut().filter(|it| it.under_way[it.last_rank].is_none());
            answered.for_each(|it| (it.in_vain, it.next_question) = (0, shared.now));
        }
        let waited = shared.now - *since;
        if (askings.is_empty() || waited >= SILENCE_LIMIT / 2) && !std::mem::replace(is_logged, true) {
            tracing::error!(%cut, "not applying a cut, since a post is missing or damaged");
        }
        let are_due = Vec::from_iter(askings.iter().map(|asking| shared.is_due(asking.next_question)));
        if !are_due.contains(&true) {
            return;
        }
        let mut questions = vec![Vec::new(); askings.len()];
        let mut listed = BTreeMap::new();
        for (position, cut) in unapplied.iter().enumerate() {
            for &Advance { writer_id, batch: last, .. } in &cut.advances {
                let team = teams.index_of(writer_id).filter(|&team| are_due[team]);
                // D8: a writer has no batch until its join has been applied here.
                let Some((team, &(incarnation, ref outcome))) = team.zip(metadata.sessions.get(&writer_id))
                else {
                    continue;
                };
                let before = listed.insert(writer_id, last).unwrap_or(outcome.last_batch);
                for batch in (before.0..last.0).take(PLACES).map(|it| BatchNumber(it + 1)) {
                    // A later cut's post that is torn shows when its turn comes.
                    let is_found = Posted::find(inboxes, Session { writer_id, incarnation }, batch)
                        .is_some_and(|posted| position > 0 || posted.is_whole(inboxes));
                    if !is_found && !self.posts.contains_key(&(incarnation, batch)) {
                        add(&mut questions[team], Unfound { writer_id, incarnation, first: batch, count: 1 });
                    }
                }
            }
        }
        for (team, batches) in questions.into_iter().enumerate().filter(|&(team, _)| are_due[team]) {
            let (asking, partners) = (&mut askings[team], teams.all()[team]);
            let is_idle = |&rank: &usize| asking.under_way[rank].is_none() && partners[rank] != role.me;
            let rank = (1..=PARTNERS).map(|step| (asking.last_rank + step) % PARTNERS).find(is_idle);
            asking.next_question = shared.now + retry_interval(waited, RETRY_INTERVAL);
            shared.is_due(asking.next_question);
            if let Some(rank) = rank.filter(|_| !batches.is_empty()) {
                let serial = shared.serials.take(purpose::FETCH);
                (asking.under_way[rank], asking.last_rank) = (Some(serial), rank);
                send(
                    role,
                    outbox,
                    partners[rank],
                    tags::tag(purpose::FETCH, serial, team * PARTNERS + rank),
                    batches,
                );
            }
        }
    }

    pub fn on_response(&mut self, metadata: &Metadata, label: Label, words: Option<&[u64]>) {
        let asking = self.teams.as_mut().and_then(|(_, askings)| askings.get_mut(label.part / PARTNERS));
        let Some(asking) = asking else { return };
        if asking.under_way[label.part % PARTNERS].take_if(|serial| *serial == label.serial).is_none() {
            return;
        }
        let had = self.posts.len();
        if let Some(Ok(Response::Copies(posts))) = words.map(message::decode) {
            for FetchedPost { writer_id, incarnation, batch, entries } in posts {
                let session = metadata.sessions.get(&writer_id);
                if session
                    .is_some_and(|(writer, outcome)| *writer == incarnation && batch > outcome.last_batch)
                {
                    self.posts.entry((incarnation, batch)).or_insert(entries);
                }
            }
        }
        asking.in_vain = if self.posts.len() > had { 0 } else { asking.in_vain + 1 };
        if self.posts.len() > had {
            tracing::debug!(posts = self.posts.len() - had, "fetched posts from a partner");
        }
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

fn send(
    role: &Role,
    outbox: &mut Outbox,
    partner: MemberIndex,
    tag: farline_verbs::Tag,
    batches: Vec<Unfound>,
) {
    let question =
        CopyQuestion { cluster: role.map.cluster, epoch: role.map.epoch, member: role.me, batches };
    outbox.priority_rpc(role.peer(partner), tag, &message::encode(&Request::Copies(question)));
}
