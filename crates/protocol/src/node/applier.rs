//! Applies cuts to this node's memory, and tells the sequencer.

use super::{Effect, Post, Shared};
use crate::Time;
use crate::layout::{self, BOARD, CUT, CUT_BYTES, LOGS, LOGS_BYTES, board};
use crate::ledger::{Cut, Event, Ledger};
use crate::{message, tags};
use farline_fabric::{Fault, Memory, Outbox, Region};
use std::io;
use std::sync::Arc;
use std::time::Duration;

pub const APPLIED: u8 = 1;

/// The pause before a request that failed is posted again.
pub const REPOST_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub struct Applier {
    pub ledger: Ledger,
    pub board: Arc<Region>,
    memory: Memory,
    cuts: Arc<Region>,
    /// When to tell the sequencer how far this node is, if it may not know.
    tell_at: Option<Time>,
}

impl Applier {
    pub fn new(post: &Post, memory: Memory) -> io::Result<Applier> {
        let (board, cuts) = (Arc::new(Region::new(board::BYTES)?), Arc::new(Region::sparse(CUT_BYTES)?));
        memory.register_with_doorbell(BOARD, Arc::clone(&board));
        memory.register(CUT, Arc::clone(&cuts));
        memory.register(LOGS, Arc::new(Region::sparse(LOGS_BYTES)?));
        memory.grant(post.map.member_key());
        memory.grant(post.map.reader_key());
        Ok(Applier { ledger: Ledger::new(post.map.cluster), board, memory, cuts, tell_at: None })
    }

    pub fn answer(&mut self, shared: &Shared, result: Result<&[u64], Fault>) {
        if result.is_err() {
            self.tell_at.get_or_insert(shared.now + REPOST_INTERVAL);
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, post: &Post, outbox: &mut Outbox) -> io::Result<()> {
        let [number, words, ..] = self.board.read_line(board::CUT_HEADING);
        if number == self.ledger.cut.next().0 {
            let mut body = vec![0; words as usize];
            self.cuts.read(0, &mut body);
            let cut: Cut = message::decode(&body).map_err(io::Error::other)?;
            cut.events.iter().try_for_each(|event| self.apply(shared, post, event))?;
            self.ledger.cut = cut.number;
            self.tell_at = Some(shared.now);
        }
        if self.tell_at.take_if(|&mut moment| shared.is_due(moment)).is_some() {
            outbox
                .request(post.peer(post.map.sequencer()), post.map.member_key(), tags::tag(APPLIED, 0, 0))
                .write(BOARD, board::applied(post.me), &[self.ledger.cut.0])
                .flush(BOARD);
        }
        Ok(())
    }

    fn apply(&mut self, shared: &mut Shared, post: &Post, event: &Event) -> io::Result<()> {
        match event {
            &Event::Join(_, incarnation) => self.memory.grant(post.map.writer_key(incarnation)),
            Event::Evict(seat) => {
                self.memory.revoke(post.map.writer_key(self.ledger.seats[seat].incarnation))
            }
            Event::Create(entry) => {
                let region = Arc::new(Region::new(entry.shape.region_bytes())?);
                let touch = |shard| Effect::Touch(Arc::clone(&region), entry.shape.shard_range(shard));
                shared.effects.extend(post.map.shards_of(post.me).map(touch));
                self.memory.register(layout::table_region(entry.shape.table), region);
            }
            &Event::Drop(table) => self.memory.unregister(layout::table_region(table)),
            Event::Repaired(..) | Event::Forget(_) => {}
        }
        self.ledger.record(event);
        Ok(())
    }
}
