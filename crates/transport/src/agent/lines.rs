//! Moves the lines of one operation, in disorder.

use super::AgentCounters;
use super::check::Target;
use super::pass::Pass;
use crate::Disorder;
use crate::disorder::{Dice, linger};
use farline_verbs::gather::{Gather, Pick};
use farline_verbs::{BURST, Fault, Intent, LINE_BYTES, LINE_WORDS, Line, Region, prefetch_burst};
use std::ops::Range;
use std::time::Duration;

/// The lines of a WRITE are prefetched so many at a time.
const WRITE_BURST: usize = 32;
/// Reading takes no lock that would wait for a prefetch, so each of its bursts leaves before the last is read.
const READ_BURST: usize = 64;

/// The words of one operation, cut at the boundaries of lines.
#[derive(Clone, Copy)]
struct Span {
    offset: u64,
    words: usize,
}

impl Span {
    #[inline]
    fn skipped_words(self) -> usize {
        (self.offset % LINE_BYTES / 8) as usize
    }

    #[inline]
    fn line_count(self) -> usize {
        if self.words == 0 { 0 } else { (self.skipped_words() + self.words).div_ceil(LINE_WORDS) }
    }

    /// Where the part in one line starts in the region, and which of the span's words it has.
    #[inline]
    fn part(self, line: usize) -> (u64, Range<usize>) {
        let start = (line * LINE_WORDS).saturating_sub(self.skipped_words());
        let end = ((line + 1) * LINE_WORDS - self.skipped_words()).min(self.words);
        (self.offset + 8 * start as u64, start..end)
    }
}

/// A line of a READ that is still to be fetched.
#[derive(Debug)]
pub struct LateLine {
    target: usize,
    pick: Pick,
}

/// One serving thread's access to lines, and its record of what it did.
#[derive(Debug)]
pub struct Lines {
    pub dice: Dice,
    pub counters: AgentCounters,
    /// Something has landed in a region with a doorbell since this was last cleared.
    pub doorbell_due: bool,
    /// A pause for one of the gaps to come.
    pub pause: Option<Duration>,
    /// Every READ of this request leaves lines to be fetched late.
    pub all_late: bool,
    pub late: Vec<LateLine>,
    /// Those of the GATHER in hand.
    picks: Vec<Pick>,
}

impl Lines {
    pub fn new(disorder: Disorder) -> Lines {
        let counters = AgentCounters::default();
        Lines {
            dice: Dice::new(disorder),
            counters,
            doorbell_due: false,
            pause: None,
            all_late: false,
            late: Vec::new(),
            picks: Vec::new(),
        }
    }

    /// Starts a request.
    pub fn begin(&mut self) {
        self.late.clear();
        self.pause = self.dice.pause();
    }

    /// READs into `response` from `position` on, except for the lines that it leaves to
    /// [`finish_reads`](Self::finish_reads). `target` is the region's place among the request's.
    pub fn read(
        &mut self,
        (target, region): (usize, &Region),
        words: usize,
        offsets: &[u64],
        response: &mut [u64],
        mut position: usize,
    ) {
        let (mut lines_read, mut reads_shuffled) = (0, 0);
        for offset in prefetching(region, [0, 8 * words.saturating_sub(1) as u64], offsets.iter().copied()) {
            let span = Span { offset, words };
            let line_count = span.line_count();
            let into = &mut response[position..][..words];
            if self.dice.read_is_late() || self.all_late {
                let pick = |line| {
                    let (offset, part) = span.part(line);
                    Pick::run(offset, part.len(), position + part.start)
                };
                self.read_with_gap((target, region), line_count, pick, response);
            } else if let (([first, second], []), 2) = (into.as_chunks_mut(), line_count) {
                self.read_pair(region, offset, [first, second]);
            } else if let (([only], []), 1) = (into.as_chunks_mut(), line_count) {
                *only = region.read_line(offset);
            } else {
                for (offset, part) in self.dice.order(line_count).map(|line| span.part(line)) {
                    region.read(offset, &mut into[part]);
                }
            }
            position += words;
            lines_read += line_count as u64;
            reads_shuffled += u64::from(line_count > 1);
        }
        region.count_lines_read(lines_read);
        self.counters.lines_read += lines_read;
        self.counters.reads_shuffled += reads_shuffled;
    }

    /// The commonest READ. Indexing by the coin, where a branch would be mispredicted, makes its
    /// disorder almost free.
    #[inline]
    fn read_pair(&mut self, region: &Region, offset: u64, into: [&mut Line; 2]) {
        let first = usize::from(self.dice.coin());
        for line in [first, 1 - first] {
            *into[line] = region.read_line(offset + line as u64 * LINE_BYTES);
        }
    }

    /// As [`read`](Self::read), for a GATHER that starts in the `first` of the `targets`, and may go on to another.
    pub fn gather(
        &mut self,
        gather: Gather,
        targets: &[Target],
        [first, onward]: [usize; 2],
        response: &mut [u64],
        mut position: usize,
    ) {
        let mut picks = std::mem::take(&mut self.picks);
        picks.splice(.., gather.picks());
        let (words, mut all_hops) = (gather.wanted_words(), 0);
        let (region, onward_region) = (&*targets[first].region, &*targets[onward].region);
        let tested = gather.chain.map(|chain| chain.line() as u64 * LINE_BYTES);
        let prefetched = [picks[0].offset, tested.unwrap_or(picks[picks.len() - 1].offset)];
        let offsets = prefetching(region, prefetched, gather.offsets());
        if let Some(chain) = gather.chain {
            // The first pointers are followed ahead too. They lead to lines that another core has just written.
            let hop = |offset| chain.hop((region, offset), gather.block_words(), 0, onward_region);
            let mut same = gather.offsets();
            for (index, offset) in offsets.enumerate() {
                if index.is_multiple_of(READ_BURST) {
                    prefetch(onward_region, prefetched, same.by_ref().take(READ_BURST).filter_map(hop));
                }
                let (block, hops) = gather.follow((region, offset), onward_region);
                self.gather_block(if hops == 0 { first } else { onward }, block, &picks, response, position);
                position += words;
                all_hops += u64::from(hops);
            }
        } else {
            for offset in offsets {
                self.gather_block(first, (region, offset), &picks, response, position);
                position += words;
            }
        }
        response[position] = all_hops;
        let lines_read = (picks.len() * gather.count()) as u64 + all_hops;
        region.count_lines_read(lines_read);
        self.counters.lines_read += lines_read;
        self.counters.reads_shuffled += if picks.len() > 1 { gather.count() as u64 } else { 0 };
        self.picks = picks;
    }

    /// Reads the `picks` of one block, which is in the region of the `target`.
    #[inline(always)]
    fn gather_block(
        &mut self,
        target: usize,
        (region, offset): (&Region, u64),
        picks: &[Pick],
        response: &mut [u64],
        position: usize,
    ) {
        let into = &mut response[position..];
        if self.dice.read_is_late() || self.all_late {
            let pick = |line: usize| picks[line].of_block(offset, position);
            self.read_with_gap((target, region), picks.len(), pick, response);
        } else if let [only] = picks {
            only.read(region, offset, into);
        } else if let [_, _] = picks {
            let first = usize::from(self.dice.coin());
            picks[first].read(region, offset, into);
            picks[1 - first].read(region, offset, into);
        } else {
            self.dice.order(picks.len()).for_each(|line| picks[line].read(region, offset, into));
        }
    }

    #[cold]
    fn read_with_gap(
        &mut self,
        (target, region): (usize, &Region),
        line_count: usize,
        pick: impl Fn(usize) -> Pick,
        response: &mut [u64],
    ) {
        for (turn, line) in self.dice.order(line_count).enumerate() {
            // Of several lines at least one is late and one is not, so that the gap is between them.
            if turn == 0 || (turn > 1 && self.dice.coin()) {
                self.late.push(LateLine { target, pick: pick(line) });
            } else {
                pick(line).read(region, 0, response);
            }
        }
        self.counters.gaps_opened += 1;
    }

    /// Fetches the lines that READs have left behind.
    pub fn finish_reads<'a>(
        &mut self,
        mut pass: Pass<'a>,
        targets: &[Target],
        response: &mut [u64],
    ) -> Result<Pass<'a>, Fault> {
        if !self.late.is_empty() && self.takes_pause() {
            pass = self.stretch(pass)?;
        }
        for LateLine { target, pick } in self.late.drain(..) {
            pick.read(&targets[target].region, 0, response);
        }
        Ok(pass)
    }

    /// Lands one WRITE.
    pub fn write<'a>(
        &mut self,
        mut pass: Pass<'a>,
        target: &Target,
        offset: u64,
        words: &[u64],
    ) -> Result<Pass<'a>, Fault> {
        let span = Span { offset, words: words.len() };
        self.doorbell_due |= target.has_doorbell;
        let order = self.dice.order(span.line_count());
        let mut ahead = order.clone();
        for (turn, line) in order.enumerate() {
            // A line's lock waits for the stores before it, so they had better not miss the cache.
            if turn.is_multiple_of(WRITE_BURST) {
                let burst = ahead.by_ref().take(WRITE_BURST);
                burst.for_each(|line| target.region.prefetch_to_change(span.part(line).0));
            }
            if turn > 0 && self.takes_pause() {
                self.counters.gaps_opened += 1;
                pass = self.stretch(pass)?;
            }
            let (offset, part) = span.part(line);
            target.region.write_words(offset, &words[part]);
        }
        Ok(pass)
    }

    pub fn compare_and_swap(
        &mut self,
        target: &Target,
        expected: u64,
        new: u64,
        offsets: &[u64],
        found: &mut [u64],
    ) {
        // A CAS keeps later prefetches from starting, so they go in bursts.
        for (offsets, found) in offsets.chunks(BURST).zip(found.chunks_mut(BURST)) {
            prefetch_burst(Intent::Change, offsets.iter().map(|&offset| (&*target.region, [offset; 2])));
            for (&offset, found) in offsets.iter().zip(found) {
                *found = target.region.compare_and_swap(offset, expected, new);
            }
        }
        self.doorbell_due |= target.has_doorbell;
    }

    /// The coin keeps the pause from always falling in a request's first gap.
    #[inline]
    fn takes_pause(&mut self) -> bool {
        self.pause.is_some() && self.dice.coin()
    }

    fn stretch<'a>(&mut self, pass: Pass<'a>) -> Result<Pass<'a>, Fault> {
        pass.step_out(|| linger(self.pause.take().unwrap_or_default()))
    }
}

/// Yields `offsets`, while the lines at two `distances` from each of those to come are already on their way.
#[inline(always)]
fn prefetching(
    region: &Region,
    distances: [u64; 2],
    offsets: impl Iterator<Item = u64> + Clone,
) -> impl Iterator<Item = u64> {
    let mut ahead = offsets.clone();
    prefetch(region, distances, ahead.by_ref().take(READ_BURST));
    offsets.enumerate().map(
        #[inline(always)]
        move |(index, offset)| {
            if index.is_multiple_of(READ_BURST) {
                prefetch(region, distances, ahead.by_ref().take(READ_BURST));
            }
            offset
        },
    )
}

#[inline(never)]
fn prefetch(region: &Region, distances: [u64; 2], burst: impl Iterator<Item = u64>) {
    prefetch_burst(Intent::Read, burst.map(|offset| (region, distances.map(|distance| offset + distance))));
}
