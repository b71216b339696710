//! Who waits for each tag of a client. A thread can get its results here while another has the client.

use crate::flights::{Read, UpdateArray};
use crate::read_array::ReadArray;
use farline::{Completion, Submitted};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;

/// It is locked from before an operation is submitted until that is entered, and while completions are taken.
#[derive(Default)]
pub struct Board {
    pub reads: BTreeMap<u64, Read>,
    /// By the tag of the first row.
    pub arrays: BTreeMap<u64, UpdateArray>,
    pub read_arrays: BTreeMap<u64, ReadArray>,
    /// Those of all the `read_arrays`.
    pub sets_in_flight: usize,
}

impl Board {
    pub fn deliver(&mut self, completions: impl IntoIterator<Item = Completion>) {
        for completion in completions {
            match completion {
                Completion::Read { tag, result } => match self.reads.remove(&tag) {
                    Some(read) => read.end(result),
                    None => {
                        self.sets_in_flight -= 1;
                        array_of(&self.read_arrays, tag).end_read(tag, result);
                    }
                },
                Completion::Update { tag, result } => {
                    array_of(&self.arrays, tag).end_update(tag, result);
                }
            }
        }
        self.arrays.retain(|_, array| !array.is_over());
        self.read_arrays.retain(|_, array| !array.is_over());
    }
}

fn array_of<T>(arrays: &BTreeMap<u64, T>, tag: u64) -> &T {
    arrays.range(..=tag).next_back().expect("it has an array").1
}

/// The way to the board for a thread that does not have the client. It does nothing while the board is locked, since
/// whoever holds that may be running a signal's handler.
pub struct SideDoor {
    pub board: Arc<Mutex<Board>>,
    pub submitted: Submitted,
}

impl SideDoor {
    /// Delivers what is over.
    pub fn collect(&self) {
        if let Some(mut board) = self.board.try_lock() {
            board.deliver(self.submitted.take_completions());
        }
    }

    /// Ends the arrays' updates as their deadline would, and no others.
    pub fn abandon<'a>(&self, arrays: impl IntoIterator<Item = &'a UpdateArray>) {
        let tags = arrays.into_iter().map(UpdateArray::tags).filter(|tags| !tags.is_empty());
        let ends = BTreeMap::from_iter(tags.map(|tags| (tags.start, tags.end)));
        self.submitted
            .interrupt_updates(|tag| ends.range(..=tag).next_back().is_some_and(|(_, &end)| tag < end));
        self.collect();
    }
}
