//! The frames that wait for the disk, on the node's side. It is bounded, and nothing ever waits for room in it (P4).

use super::format::{Frame, Note};
use super::parcel::{Contents, Frames, Parcel, Sizes};
use crate::Time;
use crate::model::reach::Origin;
use std::collections::VecDeque;

#[derive(Debug, Default)]
pub struct Queue {
    /// Those that are in no parcel yet, and what they take.
    frames: Vec<Frame>,
    unsent_bytes: usize,
    /// What the last parcel took, which is a guess at the next.
    last_bytes: usize,
    /// The parcels that the host has yet to take.
    pub parcels: VecDeque<Parcel>,
    /// When each parcel was made that the writer has yet to finish, and what it takes.
    waiting: VecDeque<(Time, usize)>,
    pub waiting_bytes: usize,
    /// How many parcels there have been.
    pub sent: u64,
}

impl Queue {
    /// Adds a note, and returns how many bytes that has taken.
    pub fn push(&mut self, sizes: &Sizes, note: Note) -> usize {
        if self.frames.last().is_none_or(|frame| frame.bytes.len() >= sizes.frame_bytes) {
            self.frames.push(Frame::with_room(self.last_bytes.min(sizes.frame_bytes) / 4 * 5));
        }
        let frame = self.frames.last_mut().expect("it has one");
        let before = frame.bytes.len();
        frame.push(note);
        self.unsent_bytes += frame.bytes.len() - before;
        frame.bytes.len() - before
    }

    pub fn has_unsent(&self) -> bool {
        !self.frames.is_empty()
    }

    /// All that it holds for the disk.
    pub fn bytes(&self) -> usize {
        self.unsent_bytes + self.waiting_bytes
    }

    /// Makes a parcel of the frames that are in none.
    pub fn send(&mut self, now: Time, origin: Origin, run: u64, is_whole: bool) {
        let frames = std::mem::take(&mut self.frames);
        self.last_bytes = std::mem::take(&mut self.unsent_bytes);
        // The room that they have left counts too, or a disk that hangs could be owed any amount.
        let bytes = frames.iter().map(|it| it.bytes.capacity() + size_of_val(&it.marks[..])).sum();
        self.waiting.push_back((now, bytes));
        (self.waiting_bytes, self.sent) = (self.waiting_bytes + bytes, self.sent + 1);
        self.parcels.push_back(Parcel(Contents::Frames(Frames { origin, run, frames, is_whole })));
    }

    pub fn drop_unsent(&mut self) {
        (self.frames, self.unsent_bytes) = (Vec::new(), 0);
    }

    /// Notes that the writer has finished with so many parcels in all.
    pub fn finish(&mut self, parcels: u64) {
        let count = self.waiting.len().saturating_sub(self.sent.saturating_sub(parcels) as usize);
        self.waiting_bytes -= self.waiting.drain(..count).map(|(_, bytes)| bytes).sum::<usize>();
    }

    /// When the oldest parcel was made that the writer has yet to finish.
    pub fn waiting_since(&self) -> Option<Time> {
        self.waiting.front().map(|&(since, _)| since)
    }
}
