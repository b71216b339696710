//! What a worker was told about its updates, kept in a file that outlives it.
//!
//! The audit compares the table's fingerprint with the sum of the acknowledged updates' effects.
//! A worker that dies leaves updates in doubt, and the audit must know exactly which went in. So
//! updates are entered on *pages* of 64, and each also adds its own bit to its page's *receipt*, a
//! counter in the store. A receipt's excess over what was acknowledged must be a subset of the
//! bits in doubt, and names those that committed.
//!
//! A page takes only updates that leave in one poll, so that the receipt joins no two batches, and
//! is used again once all of them are answered.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::num::Wrapping;
use std::os::unix::fs::FileExt;

use anyhow::{Result, ensure};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::record::Word;

const ENTRIES: usize = 64;
/// A page rests before it is used again, since the store may still hold its receipt's lock.
const RESTING_PAGES: usize = 16;
/// A write that stays within one page of memory is not cut short by a kill.
const PAGE_STRIDE: usize = 1024;
const _: () = assert!(size_of::<Page>() <= PAGE_STRIDE && 4096 % PAGE_STRIDE == 0);

#[derive(Clone, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct Page {
    /// The sum of the bits of all acknowledged updates ever entered here.
    acknowledged_bits: Word,
    /// The sum of their effects on the fingerprint.
    acknowledged_effect: Word,
    /// A bit for each entry that is unanswered, or whose answer was "unknown".
    in_doubt: u64,
    effects: [Word; ENTRIES],
}

/// What a page's updates did, given its receipt.
#[derive(Debug, PartialEq, Eq)]
pub struct Settlement {
    pub effect: Word,
    pub in_doubt: u32,
    /// How many of those in doubt committed; `None` if no choice of them explains the receipt.
    pub committed: Option<u32>,
}

impl Page {
    pub fn read_all(file: &File) -> io::Result<Vec<Self>> {
        let pages = file.metadata()?.len().div_ceil(PAGE_STRIDE as u64);
        let read = |number| {
            let mut page = Self::new_zeroed();
            file.read_exact_at(page.as_mut_bytes(), number * PAGE_STRIDE as u64).map(|()| page)
        };
        (0..pages).map(read).collect()
    }

    pub fn has_doubts(&self) -> bool {
        self.in_doubt != 0
    }

    pub fn settle(&self, receipt: u64) -> Settlement {
        let excess = (Wrapping(receipt) - self.acknowledged_bits).0;
        let committed = (0..ENTRIES).filter(|entry| (excess & self.in_doubt) >> entry & 1 == 1);
        Settlement {
            effect: self.acknowledged_effect + committed.map(|entry| self.effects[entry]).sum::<Word>(),
            in_doubt: self.in_doubt.count_ones(),
            committed: (excess & !self.in_doubt == 0).then_some(excess.count_ones()),
        }
    }
}

/// How many updates a worker would leave in doubt if it died now, by the `file` that holds its intent log.
pub fn updates_in_doubt(file: &File) -> io::Result<u32> {
    Ok(Page::read_all(file)?.iter().map(|page| page.in_doubt.count_ones()).sum())
}

/// Where an update is entered.
#[derive(Clone, Copy, Default)]
pub struct Ticket {
    pub page: u32,
    entry: u32,
}

impl Ticket {
    /// What the update must add to its page's receipt.
    pub fn bit(self) -> u64 {
        1 << self.entry
    }
}

pub struct IntentLog {
    file: File,
    pages: Vec<Page>,
    most_pages: usize,
    /// Longest unused first.
    free: VecDeque<u32>,
    /// The next entry on the page that is being filled.
    next: Option<Ticket>,
    /// The pages that differ from the file, some more than once.
    unsaved: Vec<u32>,
}

impl IntentLog {
    pub fn new(file: File, most_pages: usize) -> Self {
        Self { file, pages: Vec::new(), most_pages, free: VecDeque::new(), next: None, unsaved: Vec::new() }
    }

    /// Enters an update, which must not leave before the next [`Self::save`].
    #[inline]
    pub fn enter(&mut self, effect: Word) -> Result<Ticket> {
        let ticket = match self.next {
            Some(ticket) => ticket,
            None => self.open_page()?,
        };
        let page = &mut self.pages[ticket.page as usize];
        page.in_doubt |= ticket.bit();
        page.effects[ticket.entry as usize] = effect;
        self.next =
            (ticket.entry + 1 < ENTRIES as u32).then_some(Ticket { entry: ticket.entry + 1, ..ticket });
        Ok(ticket)
    }

    fn open_page(&mut self) -> Result<Ticket> {
        let rested = if self.free.len() > RESTING_PAGES { self.free.pop_front() } else { None };
        let page = rested.unwrap_or_else(|| {
            self.pages.push(Page::new_zeroed());
            self.pages.len() as u32 - 1
        });
        ensure!(self.pages.len() <= self.most_pages, "too many updates have had an unknown outcome");
        self.unsaved.push(page);
        Ok(Ticket { page, entry: 0 })
    }

    /// Notes a definite answer. An update that never gets one keeps its page out of use.
    #[inline]
    pub fn answer(&mut self, ticket: Ticket, committed: bool) {
        assert!(self.next.is_none_or(|next| next.page != ticket.page), "an update left before it was saved");
        let page = &mut self.pages[ticket.page as usize];
        if committed {
            page.acknowledged_bits += ticket.bit();
            page.acknowledged_effect += page.effects[ticket.entry as usize];
        }
        page.in_doubt &= !ticket.bit();
        if page.in_doubt == 0 {
            self.free.push_back(ticket.page);
        }
        if self.unsaved.last() != Some(&ticket.page) {
            self.unsaved.push(ticket.page);
        }
    }

    pub fn save(&mut self) -> io::Result<()> {
        self.next = None;
        self.unsaved.sort_unstable();
        self.unsaved.dedup();
        for page in self.unsaved.drain(..) {
            self.file
                .write_all_at(self.pages[page as usize].as_bytes(), u64::from(page) * PAGE_STRIDE as u64)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receipt_names_the_updates_in_doubt_that_committed_and_admits_nothing_else() {
        let file = tempfile::tempfile().unwrap();
        let mut log = IntentLog::new(file.try_clone().unwrap(), 1);
        let [acknowledged, refused, went_in, _stayed_out] =
            [1, 20, 300, 4000].map(|effect| log.enter(Wrapping(effect)).unwrap());
        log.save().unwrap();
        log.answer(acknowledged, true);
        log.answer(refused, false);
        log.save().unwrap();
        drop(log);

        let page = &Page::read_all(&file).unwrap()[0];
        let right = acknowledged.bit() + went_in.bit();
        assert_eq!(page.settle(right), Settlement { effect: Wrapping(301), in_doubt: 2, committed: Some(1) });
        for wrong in [right - acknowledged.bit(), right + acknowledged.bit(), right + refused.bit()] {
            assert_eq!(page.settle(wrong).committed, None);
        }
    }
}
