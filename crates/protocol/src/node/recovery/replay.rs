//! Fetches the log of each follower from whoever has it, and has the applier replay it. It never skips a cut (C5).

use super::follower::Followers;
use super::install::install;
use crate::Time;
use crate::model::ids::{CutNumber, MemberIndex, ShardId};
use crate::model::metadata::Metadata;
use crate::model::slot;
use crate::node::applier::Applier;
use crate::node::context::{Role, Shared, purpose};
use crate::node::store::Tables;
use crate::timing::{DELAY_LIMIT, RETRY_INTERVAL, rest_after};
use crate::wire::checks;
use crate::wire::log::{Cursor, Image, LogRequest, LogResponse, Piece};
use crate::wire::message::{self, Request, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;
use std::collections::BTreeMap;
use std::io;

/// The one request that a member is being asked.
#[derive(Debug)]
struct Fetch {
    serial: u32,
    sent_at: Time,
    /// With the inquiries last.
    cursors: Vec<Cursor>,
    /// How it ended, until that has been acted on.
    response: Option<Option<LogResponse>>,
}

#[derive(Debug, Default)]
pub struct Replayer {
    fetches: BTreeMap<MemberIndex, Fetch>,
    /// When a member that had no more is asked again.
    resting: BTreeMap<MemberIndex, Time>,
    /// When to look for followers that have something to ask.
    next_round: Time,
}

impl Replayer {
    /// Forgets the requests that are under way, since the map has changed.
    pub fn restart(&mut self) {
        self.fetches.clear();
        self.resting.clear();
        self.next_round = Time::ZERO;
    }

    pub fn on_response(&mut self, label: Label, words: Option<&[u64]>) {
        let fetch = self.fetches.get_mut(&MemberIndex(label.part as u16));
        if let Some(fetch) = fetch.filter(|fetch| fetch.serial == label.serial) {
            fetch.response = Some(match words.map(message::decode) {
                Some(Ok(Response::Log(response))) => Some(response),
                _ => None,
            });
        }
    }

    /// While any shards are `awaited`, it asks for the log of no others.
    pub fn drive(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        followers: &mut Followers,
        awaited: &[ShardId],
        applier: &mut Applier,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let mut fetched = Vec::new();
        for (member, Fetch { cursors, response, sent_at, .. }) in
            self.fetches.extract_if(.., |_, it| it.response.is_some())
        {
            let is_sound = |response: &LogResponse| checks::is_sound_log(response, &role.map, cursors.len());
            let mut response = response.flatten().filter(is_sound);
            if let Some((changes, shapes)) =
                response.as_ref().and_then(|it| it.tables.as_ref()).filter(|_| !role.is_active)
            {
                applier.tables.follow(shared, role, *changes, shapes)?;
            }
            if let Some(mut metadata) = response.as_mut().and_then(|it| it.metadata.take())
                && wants_metadata(role, &applier.metadata)
                && metadata.rescued.complete_from(&applier.metadata.rescued)
            {
                applier.metadata = *metadata;
                applier.tables.follow_metadata(shared, role, &applier.metadata)?;
            }
            let mut pieces = response.map(|response| response.pieces.into_iter());
            let mut has_more = false;
            for cursor @ Cursor { shard, .. } in cursors {
                let piece = pieces.as_mut().and_then(Iterator::next);
                // Another member's response may have taken the follower further meanwhile.
                let Some(follower) =
                    followers.get_mut(&shard).filter(|it| it.cursor(shard, member) == Some(cursor))
                else {
                    continue;
                };
                match piece {
                    None => follower.search.on_failure(member),
                    Some(None) => follower.search.on_lack(member),
                    Some(Some(mut piece @ Piece { end, is_all, .. })) => {
                        if !piece.images.is_empty() && cursor.next_image.is_some() {
                            take_images(shared, &applier.tables, shard, std::mem::take(&mut piece.images));
                            follower.search.on_images(member, end.next_image);
                            // C7: they pass over versions, even if a later map has this replica replay the edits.
                            follower.since = CutNumber::END;
                        }
                        has_more |= !is_all && (end != cursor || follower.search.source.is_none());
                        let chunks = follower.take(shared.now, member, piece);
                        if let Some(feed) = &mut shared.feed {
                            feed.follow(&role.map, role.me);
                            feed.log_replayed(cursor, &chunks, follower.applied);
                        }
                        fetched.push((shard, follower.base, chunks));
                    }
                }
            }
            let rest = rest_after(shared.now - sent_at, RETRY_INTERVAL);
            self.resting.insert(member, if has_more { Time::ZERO } else { shared.now + rest });
            self.next_round = Time::ZERO;
        }
        if shared.is_due(self.next_round) {
            self.next_round = shared.now + RETRY_INTERVAL;
            shared.is_due(self.next_round);
            self.ask(shared, role, followers, awaited, applier, outbox);
        }
        applier.replay(shared, &fetched);
        Ok(())
    }

    fn ask(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        followers: &mut Followers,
        awaited: &[ShardId],
        Applier { metadata, tables, .. }: &Applier,
        outbox: &mut Outbox,
    ) {
        let is_overdue = |member: &mut MemberIndex| {
            self.fetches.get(member).is_some_and(|fetch| shared.now >= fetch.sent_at + DELAY_LIMIT)
        };
        let is_free = |member: &MemberIndex| {
            !self.fetches.contains_key(member) && self.resting.get(member).is_none_or(|&it| shared.now >= it)
        };
        let mut wanted = BTreeMap::<MemberIndex, (Vec<Cursor>, Vec<Cursor>)>::new();
        let has_turn = |shard| awaited.is_empty() || awaited.contains(&shard);
        for (&shard, follower) in followers.iter_mut().filter(|(shard, it)| it.replays() && has_turn(**shard))
        {
            follower.search.on_asking(shared.now);
            // Its response is still welcome, and makes it the source again unless another comes first.
            follower.search.source.take_if(is_overdue);
            if let Some(source) = follower.search.source {
                if is_free(&source) {
                    wanted.entry(source).or_default().0.extend(follower.cursor(shard, source));
                }
            } else {
                // Everybody waits for a shard's last replica, and few have its log. So it does not ask first who does.
                let is_last = role.map.placement(shard).serving() == [role.me];
                for member in follower.search.candidates(role, shard).into_iter().filter(is_free) {
                    let (cursors, inquiries) = wanted.entry(member).or_default();
                    if is_last { cursors } else { inquiries }.extend(follower.cursor(shard, member));
                }
            }
        }
        for (member, (mut cursors, inquiries)) in wanted {
            // A response has room for only so much, and the log goes only when the last follower has had it.
            cursors.sort_by_key(|cursor| cursor.after);
            let (serial, all) = (shared.serials.take(purpose::LOG), [&cursors[..], &inquiries].concat());
            self.fetches.insert(member, Fetch { serial, sent_at: shared.now, cursors: all, response: None });
            let request = Request::Log(LogRequest {
                cluster: role.map.cluster,
                epoch: role.map.epoch,
                // An active member must not meet a table before the cut that creates it.
                until: if role.is_active { metadata.cut } else { CutNumber::END },
                table_changes: (!role.is_active).then_some(tables.changes),
                wants_metadata: wants_metadata(role, metadata).then(|| metadata.rescued.edition()),
                cursors,
                inquiries,
            });
            let tag = tags::tag(purpose::LOG, serial, member.index());
            outbox.priority_rpc(role.peer(member), tag, &message::encode(&request));
        }
    }
}

/// Under a map that makes no cuts, all the active members may crash. One that trails can go on alone if it has the metadata.
fn wants_metadata(role: &Role, metadata: &Metadata) -> bool {
    !role.is_active && !role.map.makes_cuts() && metadata.cut < role.map.began
}

/// Installs those of a spare's images that are newer than the follower's slots.
fn take_images(shared: &mut Shared, tables: &Tables, shard: ShardId, images: Vec<Image>) {
    for mut image in images {
        shared.totals.bytes_replayed += 8 * image.slot.len() as u64;
        // The table may have been dropped since.
        let store =
            tables.get(image.at.table).filter(|store| image.at.shard == shard && image.fits(store.shape));
        if let Some(store) = store
            && let Some(stamp) = slot::stamp(&image.slot)
            && stamp > store.region.load(image.at.offset + 8 * slot::STAMP_WORD as u64)
        {
            install(tables, store, image.at.offset, stamp, &mut image.slot);
        }
    }
}
