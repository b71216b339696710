//! Registered memory, and the line atomicity (R2) that everything above relies on.
//!
//! No processor promises that a 64-byte copy is atomic, so every line is guarded by a sequence
//! lock. The locks are striped: one per line would add to every record, and one per region would
//! make all threads queue. All access is through atomic words, so there is no data race even when a
//! reader has to try again.
#![allow(unsafe_code)]

use crate::rules::Rule;
use crate::shortage;
use memmap2::{Advice, MmapMut, MmapOptions, MmapRaw, UncheckedAdvice};
use std::io;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64, fence};

/// The unit that is read and written whole.
pub const LINE_BYTES: u64 = 64;
pub(crate) const WORD_BYTES: u64 = 8;
/// Words in a line.
pub const LINE_WORDS: usize = 8;
/// The content of one line.
pub type Line = [u64; LINE_WORDS];

/// Up to this size of page, a huge page is 2 MiB. With the next sizes it is 32 or 512 MiB: a node would pay
/// for the shards between its own, and wait long for each first touch.
const HUGE_PAGES_UP_TO_PAGE_BYTES: u64 = 4096;
/// Smaller regions would only waste a huge page.
const HUGE_PAGES_FROM_BYTES: u64 = 8 << 20;
/// With so many, even one line has grown beyond any address space.
const LATER_MAPPINGS_MAX: usize = 48;
const STRIPE_COUNT: usize = 1 << 16;

/// Odd while a line of the stripe is being changed. Each starts just before its wrap, so that every run has some.
static STRIPES: [AtomicU32; STRIPE_COUNT] = [const { AtomicU32::new(u32::MAX - 3) }; STRIPE_COUNT];

type SharedLine = [AtomicU64; LINE_WORDS];

/// A span of zeroed memory that many threads read and write by lines.
///
/// Offsets are in bytes. Offsets and lengths are multiples of 8, and the methods panic on one that
/// is outside the region: the agent checks what comes from the network first.
#[derive(Debug)]
pub struct Region {
    first: Mapping,
    /// What it has been [extended](Self::extend) by. Each is twice as large as the one before.
    later: Box<[OnceLock<Mapping>; LATER_MAPPINGS_MAX]>,
    bytes: AtomicU64,
    lines_read: Counter,
}

/// It has a cache line to itself, since every access reads the rest of the region's fields.
#[derive(Debug, Default)]
#[repr(align(64))]
struct Counter(AtomicU64);

/// A part of a region that has consecutive addresses.
#[derive(Debug)]
struct Mapping {
    map: MmapRaw,
    /// Its offset in the region.
    start: u64,
}

pub(crate) fn map_anonymous(bytes: u64) -> io::Result<MmapMut> {
    MmapOptions::new().len(bytes as usize).no_reserve_swap().map_anon()
}

impl Mapping {
    fn reserve(start: u64, bytes: u64, pages: Advice) -> io::Result<Mapping> {
        let bytes = bytes.max(1).checked_next_multiple_of(LINE_BYTES).ok_or(io::ErrorKind::OutOfMemory)?;
        let map = MmapRaw::from(shortage::obtain(|| map_anonymous(bytes)).map_err(|error| {
            let why = format!(
                "cannot reserve {} MiB of address space, which `ulimit -v` may limit: {error}",
                bytes >> 20
            );
            io::Error::new(error.kind(), why)
        })?);
        // Only a hint: where huge pages are off, the region works the same.
        let _ = map.advise(pages);
        Ok(Mapping { map, start })
    }

    fn end(&self) -> u64 {
        self.start + self.map.len() as u64
    }

    #[inline]
    fn lines(&self) -> &[SharedLine] {
        // SAFETY: the mapping is page-aligned, that long, readable and writable, and lives as long
        // as `self`. Any content is valid, and it is only ever reached through these atomics.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().cast(), self.map.len() / LINE_BYTES as usize) }
    }

    /// The whole pages in a part of it. Advice is rounded out to pages, so it may cover no more.
    fn pages_in(&self, part: &Range<u64>) -> Range<usize> {
        let (page_bytes, end) = (page_bytes(), part.end - self.start);
        let start = (part.start - self.start).next_multiple_of(page_bytes).min(end);
        start as usize..(end / page_bytes * page_bytes).max(start) as usize
    }
}

impl Region {
    /// Reserves address space. Memory is spent only on the parts that are written or touched.
    pub fn new(bytes: u64) -> io::Result<Region> {
        let pages = match bytes {
            _ if !allows_huge_pages() => Advice::NoHugePage,
            HUGE_PAGES_FROM_BYTES.. => Advice::HugePage,
            _ => Advice::Normal,
        };
        Mapping::reserve(0, bytes, pages).map(Region::of)
    }

    /// As [`new`](Self::new), for a region of which only scattered parts will be used.
    pub fn sparse(bytes: u64) -> io::Result<Region> {
        Mapping::reserve(0, bytes, Advice::NoHugePage).map(Region::of)
    }

    /// Counts lines that an agent has fetched from it, for operators.
    pub fn count_lines_read(&self, lines: u64) {
        self.lines_read.0.fetch_add(lines, Relaxed);
    }

    /// How many there have been.
    pub fn lines_read(&self) -> u64 {
        self.lines_read.0.load(Relaxed)
    }

    /// Whether there are addresses for so large a region now. This never [waits](shortage) for them.
    pub fn would_fit(bytes: u64) -> bool {
        map_anonymous(bytes).is_ok()
    }

    /// The first `bytes` of a file, which must stay that long, in common with all who map it. The locks of lines are each
    /// process's own, so it is only good for a [`BackOff`](crate::BackOff).
    pub fn of_file(file: &std::fs::File, bytes: u64) -> io::Result<Region> {
        assert!(bytes.is_multiple_of(LINE_BYTES), "a region has whole lines");
        Ok(Region::of(Mapping { map: MmapOptions::new().len(bytes as usize).map_raw(file)?, start: 0 }))
    }

    fn of(first: Mapping) -> Region {
        let later = Box::new([const { OnceLock::new() }; _]);
        Region { bytes: first.end().into(), first, later, lines_read: Counter::default() }
    }

    /// Makes a [`sparse`](Self::sparse) region at least so large, while it is in use. Nothing moves: it gains mappings,
    /// each twice as large as the last. A run of words that is used without the locks must lie within one.
    pub fn extend(&self, bytes: u64) -> io::Result<()> {
        let mut last = &self.first;
        for next in self.later.iter() {
            if last.end() >= bytes {
                return Ok(());
            }
            last = match next.get() {
                Some(next) => next,
                None => {
                    let new = Mapping::reserve(last.end(), 2 * last.map.len() as u64, Advice::NoHugePage)?;
                    next.get_or_init(|| new)
                }
            };
            // Whoever sees the size also sees the mapping.
            self.bytes.fetch_max(last.end(), Release);
        }
        Err(io::ErrorKind::OutOfMemory.into())
    }

    /// The part of `range` that lies in each mapping.
    fn parts(&self, range: Range<u64>) -> impl Iterator<Item = (&Mapping, Range<u64>)> {
        let mappings = std::iter::once(&self.first).chain(self.later.iter().map_while(OnceLock::get));
        let parts = mappings.map(move |it| (it, range.start.max(it.start)..range.end.min(it.end())));
        parts.filter(|(_, part)| !part.is_empty())
    }

    /// For a [`sparse`](Self::sparse) region: allows the huge pages that lie wholly in such ranges, all of which will be used.
    pub fn allow_huge_pages(&self, range: Range<u64>) {
        self.advise(Advice::HugePage, range);
    }

    /// Takes that back.
    pub fn forbid_huge_pages(&self, range: Range<u64>) {
        self.advise(Advice::NoHugePage, range);
    }

    fn advise(&self, advice: Advice, range: Range<u64>) {
        for (mapping, part) in self.parts(range) {
            if allows_huge_pages() {
                // It is rounded out, so two ranges that meet within a small page can share the huge one around that.
                let (start, bytes) = (part.start - mapping.start, part.end - part.start);
                let _only_a_hint = mapping.map.advise_range(advice, start as usize, bytes as usize);
            }
        }
    }

    /// The region's size.
    #[inline]
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Acquire)
    }

    /// From the line that holds `offset` to the end of its mapping. There are none outside the region.
    #[inline(always)]
    fn lines_from(&self, offset: u64) -> &[SharedLine] {
        let (first, index) = (self.first.lines(), (offset / LINE_BYTES) as usize);
        if index < first.len() { &first[index..] } else { self.later_lines_from(offset) }
    }

    /// It is kept out of line, so that a region that was never extended pays only for its check of bounds.
    #[cold]
    fn later_lines_from(&self, offset: u64) -> &[SharedLine] {
        let index = (offset / self.first.end() + 1).ilog2() as usize - 1;
        let mapping = self.later.get(index).and_then(OnceLock::get);
        mapping.map_or(&[], |it| &it.lines()[((offset - it.start) / LINE_BYTES) as usize..])
    }

    #[inline]
    fn line(&self, offset: u64) -> &SharedLine {
        &self.lines_from(offset)[0]
    }

    #[inline]
    fn words(&self, offset: u64, count: usize) -> &[AtomicU64] {
        &self.lines_from(offset).as_flattened()[word_in_line(offset)..][..count]
    }

    /// A word that has nothing to do with the rest of its line.
    pub(crate) fn lone_word(&self, offset: u64) -> &AtomicU64 {
        &self.line(offset)[(offset % LINE_BYTES / WORD_BYTES) as usize]
    }

    /// Reads the whole line that holds `offset`.
    #[inline(always)]
    pub fn read_line(&self, offset: u64) -> Line {
        let line = self.line(offset);
        let stripe = stripe(line);
        let mut tries = 0;
        loop {
            let before = stripe.load(Acquire);
            let content = std::array::from_fn(|word| line[word].load(Relaxed));
            // Orders the loads above before the one below. It pairs with the fence in `guarded`: a
            // reader that saw any new word also sees the stripe odd, or moved on.
            fence(Acquire);
            if (before.is_multiple_of(2) && stripe.load(Relaxed) == before) || !Rule::R2.holds() {
                return content;
            }
            relax(&mut tries);
        }
    }

    /// Writes words that lie within one line, all at once.
    #[inline]
    pub fn write_words(&self, offset: u64, words: &[u64]) {
        let line = self.line(offset);
        let targets = &line[word_in_line(offset)..][..words.len()];
        guarded(line, || targets.iter().zip(words).for_each(|(target, &word)| target.store(word, Relaxed)));
    }

    /// Changes the line that holds `offset` in one step, with no CAS landing in between.
    #[inline]
    pub fn change_line(&self, offset: u64, change: impl FnOnce(&mut Line)) {
        let line = self.line(offset);
        guarded(line, || {
            let mut content = std::array::from_fn(|word| line[word].load(Relaxed));
            change(&mut content);
            line.iter().zip(content).for_each(|(target, word)| target.store(word, Relaxed));
        });
    }

    /// Reads one word.
    #[inline]
    pub fn load(&self, offset: u64) -> u64 {
        self.read_line(offset)[word_in_line(offset)]
    }

    /// Writes one word.
    #[inline]
    pub fn store(&self, offset: u64, word: u64) {
        self.write_words(offset, &[word]);
    }

    /// Replaces a word if it equals `expected`, and returns what it was.
    #[inline]
    pub fn compare_and_swap(&self, offset: u64, expected: u64, new: u64) -> u64 {
        let line = self.line(offset);
        let word = &line[word_in_line(offset)];
        guarded(line, || {
            let found = word.load(Relaxed);
            if found == expected {
                word.store(new, Relaxed);
            }
            found
        })
    }

    /// Fills `words` from `offset` on. Each line is read whole, but not all at one instant.
    #[inline]
    pub fn read(&self, mut offset: u64, mut words: &mut [u64]) {
        while !words.is_empty() {
            let first = word_in_line(offset);
            let (part, rest) = words.split_at_mut(words.len().min(LINE_WORDS - first));
            match <&mut Line>::try_from(&mut *part) {
                Ok(whole) => *whole = self.read_line(offset),
                Err(_) => part.copy_from_slice(&self.read_line(offset)[first..first + part.len()]),
            }
            offset += 8 * part.len() as u64;
            words = rest;
        }
    }

    /// Writes `words` from `offset` on, a line at a time.
    #[inline]
    pub fn write(&self, mut offset: u64, mut words: &[u64]) {
        while !words.is_empty() {
            let (part, rest) = words.split_at(words.len().min(LINE_WORDS - word_in_line(offset)));
            self.write_words(offset, part);
            offset += 8 * part.len() as u64;
            words = rest;
        }
    }

    /// As [`read`](Self::read) without the locks, for words that nobody is changing.
    #[inline]
    pub fn read_settled(&self, offset: u64, words: &mut [u64]) {
        let sources = self.settled(offset, words.len());
        words.iter_mut().zip(sources).for_each(|(word, source)| *word = source);
    }

    /// The same, for a caller that has yet to make room.
    #[inline]
    pub fn settled(&self, offset: u64, words: usize) -> impl Iterator<Item = u64> {
        self.words(offset, words).iter().map(|source| source.load(Relaxed))
    }

    /// As [`write`](Self::write) without the locks, for words that nobody uses until a later, locked
    /// write points to them.
    #[inline]
    pub fn write_unpublished(&self, offset: u64, words: &[u64]) {
        // Whoever sees one of the stores below also sees what this thread wrote before, such as the
        // notice that these words are being reused. It pairs with the fence in `read_line`.
        fence(Release);
        let targets = self.words(offset, words.len());
        targets.iter().zip(words).for_each(|(target, &word)| target.store(word, Relaxed));
    }

    /// Writes whole `lines` from `offset` on, the first of them last. Its word at index `shared`, which
    /// others may CAS, becomes what `decide` makes of the value found there.
    #[inline(always)]
    pub fn write_around(&self, offset: u64, lines: &[Line], shared: usize, decide: impl FnOnce(u64) -> u64) {
        let targets = &self.lines_from(offset)[..lines.len()];
        let store = |index: usize, line: &Line| {
            targets[index].iter().zip(line).for_each(|(target, &word)| target.store(word, Relaxed))
        };
        // Taking a lock costs more than writing a line, so a second line under the same lock comes along.
        let together =
            if targets.get(1).is_some_and(|second| std::ptr::eq(stripe(second), stripe(&targets[0]))) {
                2
            } else {
                1
            };
        (together..lines.len()).for_each(|index| guarded(&targets[index], || store(index, &lines[index])));
        guarded(&targets[0], || {
            if together == 2 {
                store(1, &lines[1]);
            }
            let mut first = lines[0];
            first[shared] = decide(targets[0][shared].load(Relaxed));
            store(0, &first);
        });
    }

    /// As [`prefetch`](Self::prefetch), for a line that is about to be changed. It saves asking the other
    /// cores a second time, which would stall the lock.
    #[inline]
    pub fn prefetch_to_change(&self, offset: u64) {
        if let Some(line) = self.lines_from(offset).first() {
            prefetch_to_change(line);
            prefetch_to_change(stripe(line));
        }
    }

    /// The same for a line that [`write_unpublished`](Self::write_unpublished) will write, whose lock is left to others.
    #[inline]
    pub fn prefetch_unpublished(&self, offset: u64) {
        self.lines_from(offset).first().inspect(|line| prefetch_to_change(*line));
    }

    /// Starts fetching the line that holds `offset`, and its lock, into the processor's cache.
    #[inline]
    pub fn prefetch(&self, offset: u64) {
        if let Some(line) = self.lines_from(offset).first() {
            prefetch(line);
            prefetch(stripe(line));
        }
    }

    /// Backs a range with real memory now, so that its first use does not wait for the kernel.
    ///
    /// It faults the pages in one by one. `MADV_POPULATE_WRITE` would hold the whole process's memory map
    /// meanwhile, and stop every thread whose heap has to grow.
    pub fn touch(&self, range: Range<u64>) {
        let page_bytes = page_bytes();
        for (mapping, part) in self.parts(range) {
            let pages = part.start - (part.start - mapping.start) % page_bytes..part.end;
            for page in pages.step_by(page_bytes as usize) {
                // A write that changes nothing, so it needs no stripe, which others would wait for.
                let _ = self.line(page)[0].compare_exchange(0, 0, Relaxed, Relaxed);
            }
        }
    }

    /// Zeroes a range of whole lines and gives its pages back. Nobody may be relying on its content.
    pub fn discard(&self, range: Range<u64>) {
        assert!(range.start <= range.end && range.end <= self.bytes());
        for (mapping, part) in self.parts(range) {
            let pages = mapping.pages_in(&part);
            // SAFETY: the range is inside this private anonymous mapping, where the advice acts as a
            // store of zeros. The words are atomics, so no reference assumes that they stay the same.
            let give_back = || unsafe {
                mapping.map.unchecked_advise_range(UncheckedAdvice::DontNeed, pages.start, pages.len())
            };
            // An empty range inside a page would be rounded out to that page, and zero its neighbours.
            let by_hand = if !pages.is_empty() && give_back().is_ok() {
                [part.start..mapping.start + pages.start as u64, mapping.start + pages.end as u64..part.end]
            } else {
                [part, 0..0]
            };
            for offset in by_hand.into_iter().flat_map(|part| part.step_by(LINE_BYTES as usize)) {
                self.write_words(offset, &[0; LINE_WORDS]);
            }
        }
    }
}

/// What lines are prefetched for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    /// They will be read.
    Read,
    /// As for [`Region::prefetch_to_change`].
    Change,
}

/// The most pairs that [`prefetch_burst`] takes. With their locks they fit in the nearest cache.
pub const BURST: usize = 128;

/// Starts fetching the next [`BURST`] of scattered `pairs` of lines. The two usually share a lock, or are the same.
///
/// A prefetch that misses the TLB holds up all behind it, and only those within a few hundred instructions overlap. So the
/// addresses are worked out first, and then asked for in a loop that does nothing else.
#[inline(always)]
pub fn prefetch_burst<'a>(intent: Intent, pairs: impl Iterator<Item = (&'a Region, [u64; 2])>) {
    let (mut burst, mut count) = ([[std::ptr::null::<SharedLine>(); 2]; BURST], 0);
    for (addresses, (region, [one, other])) in burst.iter_mut().zip(pairs) {
        if let Some(line) = region.lines_from(one).first() {
            intent.prefetch(stripe(line));
            *addresses = [line, std::ptr::from_ref(line).wrapping_byte_add(other.wrapping_sub(one) as usize)];
        }
        count += 1;
    }
    burst[..count].as_flattened().iter().for_each(|&line| intent.prefetch(line));
}

impl Intent {
    #[inline(always)]
    fn prefetch<T>(self, target: *const T) {
        match self {
            Intent::Read => prefetch(target),
            Intent::Change => prefetch_to_change(target),
        }
    }
}

/// The size of this kernel's pages. It comes from the C library, as does the size by which `memmap2` rounds.
fn page_bytes() -> u64 {
    // SAFETY: the call takes no pointer and changes nothing.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) }.try_into().expect("every kernel has a page size")
}

pub(crate) fn allows_huge_pages() -> bool {
    page_bytes() <= HUGE_PAGES_UP_TO_PAGE_BYTES
}

#[inline]
fn word_in_line(offset: u64) -> usize {
    (offset % LINE_BYTES / 8) as usize
}

/// Neighbouring pairs of lines share a stripe, so that a two-line slot costs one more cache line.
#[inline]
fn stripe(line: &SharedLine) -> &'static AtomicU32 {
    &STRIPES[(std::ptr::from_ref(line).addr() >> 7) % STRIPE_COUNT]
}

/// Runs `change` as the only writer of the line's stripe.
#[inline(always)]
fn guarded<T>(line: &SharedLine, change: impl FnOnce() -> T) -> T {
    let stripe = stripe(line);
    let mut tries = 0;
    let even = loop {
        let seen = stripe.fetch_or(1, Acquire);
        if seen.is_multiple_of(2) {
            break seen;
        }
        relax(&mut tries);
    };
    // Orders the stripe's turning odd before the stores in `change`.
    fence(Release);
    let result = change();
    stripe.store(even.wrapping_add(2), Release);
    result
}

/// Spins briefly, and then lets a writer that lost its core have this one.
#[cold]
fn relax(tries: &mut u32) {
    *tries += 1;
    if *tries < 64 { std::hint::spin_loop() } else { std::thread::yield_now() }
}

/// Starts fetching ordinary memory into the processor's cache.
#[inline]
pub fn prefetch_all<T>(items: &[T]) {
    let start = items.as_ptr().cast::<u8>();
    let skipped = start.addr() % LINE_BYTES as usize;
    let mut done = 0;
    while done < skipped + size_of_val(items) {
        prefetch(start.wrapping_add(done));
        done += LINE_BYTES as usize;
    }
}

#[inline]
fn prefetch<T>(target: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch has no effect that a program can see, whatever the address, and
    // every x86-64 processor has it.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(target.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = target;
}

#[inline]
fn prefetch_to_change<T>(target: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: as above. The x86-64 processors that lack this instruction take it as doing nothing.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) target, options(nostack, readonly, preserves_flags));
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = target;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_extended_region_keeps_its_words_and_gains_zeros() {
        let (region, mut found) = (Region::sparse(192).unwrap(), [9; 168]);
        region.write(0, &[1; 24]);
        region.extend(600).unwrap();
        assert_eq!(region.bytes(), 192 + 384 + 768);
        region.write(184, &[2; 50]);
        region.read(0, &mut found);
        assert_eq!(found[..], [&[1; 23][..], &[2; 50], &[0; 95]].concat());
    }

    #[test]
    fn discarding_zeroes_its_range_and_nothing_else() {
        let page = page_bytes();
        let ranges = [128..256, 128..128, page - 64..page + 64, 64..3 * page - 64, page..2 * page];
        let with = |first_bytes| ranges.clone().map(|range| (first_bytes, range));
        for (first_bytes, range) in [4 * page, page + 64, 64].into_iter().flat_map(with) {
            let region = Region::sparse(first_bytes).unwrap();
            region.extend(4 * page).unwrap();
            let lines = || (0..region.bytes()).step_by(LINE_BYTES as usize);
            lines().for_each(|offset| region.store(offset, 1));
            region.discard(range.clone());
            assert!(lines().all(|offset| (region.load(offset) == 0) == range.contains(&offset)), "{range:?}");
        }
    }
}
