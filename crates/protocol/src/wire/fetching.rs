//! What a member that lacks posts asks of their writers' partners, and what those answer (E3).

use crate::model::ids::{BatchNumber, Epoch, Incarnation, MemberIndex, WriterId};
use crate::model::limits::WRITERS_MAX;
use crate::wire::inbox::{Copy, Session};
use crate::wire::layout::{FURTHER_PLACES, PLACES};
use farline_verbs::Region;
use serde::{Deserialize, Serialize};

/// About the most that one answer has. The member asks again for the rest.
const ANSWER_BYTES: usize = 1 << 20;

/// Some batches of one writer that follow each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Unfound {
    pub writer_id: WriterId,
    pub incarnation: Incarnation,
    pub first: BatchNumber,
    pub count: u16,
}

/// The member cannot tell which of these batches concern it. It knows only how many in each cut do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyQuestion {
    /// The cluster.
    pub cluster: u64,
    /// The epoch in which they were posted.
    pub epoch: Epoch,
    /// Whose posts are wanted.
    pub member: MemberIndex,
    /// Those of the earliest cut come first.
    pub batches: Vec<Unfound>,
}

/// The entries of one post.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct FetchedPost {
    pub writer_id: WriterId,
    pub incarnation: Incarnation,
    pub batch: BatchNumber,
    #[serde(with = "serde_bytes")]
    pub entries: Vec<u8>,
}

impl FetchedPost {
    fn bytes(&self) -> usize {
        size_of::<FetchedPost>() + self.entries.len()
    }
}

/// Whether the partner that has answered with these `posts` may have left some out.
pub(crate) fn is_full(posts: &[FetchedPost]) -> bool {
    posts.iter().map(FetchedPost::bytes).sum::<usize>() >= ANSWER_BYTES
}

impl CopyQuestion {
    /// Those of the posts of which a partner with these `inboxes` has whole copies.
    pub(crate) fn answer(&self, inboxes: &Region) -> Vec<FetchedPost> {
        let (mut posts, mut bytes) = (Vec::new(), 0);
        let sound = self.batches.iter().filter(|unfound| unfound.writer_id.index() < WRITERS_MAX);
        for &Unfound { writer_id, incarnation, first, count } in sound {
            for batch in
                (first.0..first.0.saturating_add(count.into())).take(PLACES + FURTHER_PLACES).map(BatchNumber)
            {
                let mut copies = Copy::all(inboxes, Session { writer_id, incarnation }, batch);
                if let Some(entries) =
                    copies.find(|it| it.member == self.member).and_then(|it| it.entries(inboxes))
                {
                    let post = FetchedPost { writer_id, incarnation, batch, entries };
                    bytes += post.bytes();
                    posts.push(post);
                }
                if bytes >= ANSWER_BYTES {
                    return posts;
                }
            }
        }
        posts
    }
}
