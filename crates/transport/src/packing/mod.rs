//! Leaves out the bytes that the other end can guess, on links where bytes are scarcer than processor time.
//!
//! The records in a response are cut into *rows*, and all else goes in [plain] *blocks*. Rows with small and large numbers in the same places are
//! of one *kind*, and both ends keep a *template* for each kind that they have met. It says how many low bytes of each word
//! have ever varied, and only those are sent. This knows no more of records than the agent does.
//!
//! ```text
//! row      its template's number, and the bytes that vary
//!    or    WIDER, its template's number, lengths, and the bytes that vary from now on
//!    or    NEW, its count of words less one (4 bits) | echoes (2), lengths, and all but the leading zero bytes
//! block    BLOCK plus its count of words less one, and its words
//! lengths  half a byte for each word
//! ```
//!
//! New templates take the numbers in turn. What was tried is in journal/packing.md.

mod plain;
mod template;

use plain::{BLOCK_WINDOW_BYTES, BLOCK_WORDS};
pub use template::ROW_WORDS;

use crate::checksum::HEADING_WORDS;
use crate::frame::Stride;
use farline_verbs::LINE_WORDS;
use farline_verbs::outbox::Header;
use fearless_simd::{Level, Simd, dispatch};
use foldhash::HashMap;
use template::{Row, Template, WINDOW_BYTES};
use zerocopy::IntoBytes;

/// From this code on, each stands for a block of one more word.
const BLOCK: u8 = WIDER - BLOCK_WORDS as u8;
const WIDER: u8 = 254;
const NEW: u8 = 255;
const TEMPLATES: usize = BLOCK as usize;

/// What one end of a link knows of the rows that go one way.
#[derive(Debug, Default)]
pub struct Templates {
    all: Vec<Template>,
    made: usize,
    /// At the sender: the number of each kind's.
    numbers: HashMap<u64, u8>,
    /// Which instructions it uses. The bytes do not depend on that.
    level: Option<Level>,
}

/// The room that [`Templates::pack`] may need for so many words. No row grows by more than three bytes for each.
pub fn room_words(words: usize) -> usize {
    words + words / 2 + BLOCK_WINDOW_BYTES / 4
}

/// The first of `items`, or if there are too few, a copy that has anything behind them.
#[inline(always)]
fn first_or_padded<'a, T: Copy, const N: usize>(items: &'a [T], padded: &'a mut [T; N]) -> &'a [T; N] {
    items.first_chunk().unwrap_or_else(|| {
        padded[..items.len()].copy_from_slice(items);
        padded
    })
}

/// Packs the first so many `words` of `next`, and returns how many bytes they took.
#[inline(always)]
fn pack_blocks<S: Simd>(simd: S, next: &[u64], words: usize, room: &mut [u8]) -> usize {
    let mut end = 0;
    for start in (0..words).step_by(BLOCK_WORDS) {
        let count = (words - start).min(BLOCK_WORDS);
        room[end] = BLOCK + (count - 1) as u8;
        end += 1 + plain::put(simd, &next[start..], count, &mut room[end + 1..]);
    }
    end
}

/// Has the library of vector instructions find what the processor can do. It would do so under a lock, at its first use.
pub fn prepare_for_forks() {
    let _kept_by_the_library = Level::new();
}

impl Templates {
    fn level(&mut self) -> Level {
        *self.level.get_or_insert_with(Level::new)
    }

    /// Packs whole `frames` into the start of `room`, and returns how many words of it that took. Their `headers` come
    /// apart, since those may have been abbreviated.
    pub fn pack(&mut self, frames: &[u64], headers: &[Header], room: &mut [u64]) -> usize {
        let room = room.as_mut_bytes();
        let end = dispatch!(self.level(), simd => self.pack_rows(simd, frames, headers, room));
        room[end..end.next_multiple_of(8)].fill(0);
        end.div_ceil(8)
    }

    #[inline(always)]
    fn pack_rows<S: Simd>(
        &mut self,
        simd: S,
        mut frames: &[u64],
        headers: &[Header],
        room: &mut [u8],
    ) -> usize {
        // So many words from the start of `frames` on are yet to be packed as blocks.
        let (mut end, mut plain_words) = (0, 0);
        for &header in headers {
            let words = HEADING_WORDS + header.body_words as usize;
            let Some(stride) = Stride::of(header).filter(|it| HEADING_WORDS + it.start < words) else {
                plain_words += words;
                continue;
            };
            let lead = HEADING_WORDS + stride.start;
            let records_words = (words - lead).saturating_sub(stride.rest);
            end += pack_blocks(simd, frames, plain_words + lead, &mut room[end..]);
            frames = &frames[plain_words + lead..];
            end += self.pack_records(simd, frames, [records_words, stride.words], &mut room[end..]);
            (frames, plain_words) = (&frames[records_words..], words - lead - records_words);
        }
        end + pack_blocks(simd, frames, plain_words, &mut room[end..])
    }

    /// Packs the first so many words of `next`, which are records of one length. Returns how many bytes they took.
    #[inline(always)]
    fn pack_records<S: Simd>(
        &mut self,
        simd: S,
        mut next: &[u64],
        [mut left, stride]: [usize; 2],
        room: &mut [u8],
    ) -> usize {
        // A GATHER leaves a word of each line out.
        let longest =
            ROW_WORDS - if stride <= ROW_WORDS || stride.is_multiple_of(LINE_WORDS) { 0 } else { 2 };
        // Most rows fit the shortest template that one of them has had, which spares finding their kind.
        let (mut end, mut run, mut usual, mut padded) = (0, 0, TEMPLATES, [0; ROW_WORDS]);
        while left > 0 {
            run = if run == 0 { stride } else { run };
            let (words, row) = (run.min(left).min(longest), first_or_padded(next, &mut padded));
            (next, run, left) = (&next[words..], run - words, left - words);
            if let Some(template) = self.all.get(usual)
                && usize::from(template.words) == words
                && template.fits(simd, row)
            {
                room[end] = usual as u8;
                end += 1 + template.put(simd, row, &mut room[end + 1..]);
                continue;
            }
            let (number, bytes) = self.pack_by_kind(simd, row, words, &mut room[end..]);
            if self.all.get(usual).is_none_or(|usual| bytes <= usual.bytes.into()) {
                usual = number;
            }
            end += bytes;
        }
        end
    }

    /// Packs the first so many `words` of `next`. Returns their template's number, and how many bytes they took.
    #[inline(always)]
    fn pack_by_kind<S: Simd>(
        &mut self,
        simd: S,
        next: &Row,
        words: usize,
        room: &mut [u8],
    ) -> (usize, usize) {
        let kind = template::classify(simd, next, words);
        let Some(&number) = self.numbers.get(&kind) else {
            return self.pack_first(simd, template::sent(next, kind), kind, room);
        };
        let template = &mut self.all[usize::from(number)];
        room[0] = number;
        let start = if template.fits(simd, next) {
            1
        } else {
            template.widen(&template::sent(next, kind), [WIDER, number], room)
        };
        (number.into(), start + template.put(simd, next, &mut room[start..]))
    }

    #[inline(always)]
    fn pack_first<S: Simd>(&mut self, simd: S, row: Row, kind: u64, room: &mut [u8]) -> (usize, usize) {
        let number = self.made % TEMPLATES;
        self.all.get(number).map(|former| self.numbers.remove(&former.kind));
        self.numbers.insert(kind, number as u8);
        let template = self.make(kind as u8);
        template.kind = kind;
        let start = template.widen(&row, [NEW, kind as u8], room);
        let end = start + template.put(simd, &row, &mut room[start..]);
        template.expect(row);
        (number, end)
    }

    fn make(&mut self, outline: u8) -> &mut Template {
        let number = self.made % TEMPLATES;
        self.made = number + 1;
        self.all.resize_with(self.all.len().max(self.made), Template::default);
        self.all[number] = Template::new(outline);
        &mut self.all[number]
    }

    /// Puts so many `words` at the start of `room`, which must have a row to spare. Returns `None` if `packed` is not
    /// what [`pack`](Self::pack) made of so many.
    pub fn unpack(&mut self, packed: &[u64], words: usize, room: &mut [u64]) -> Option<()> {
        dispatch!(self.level(), simd => self.unpack_rows(simd, packed, words, room))
    }

    #[inline(always)]
    fn unpack_rows<S: Simd>(
        &mut self,
        simd: S,
        packed: &[u64],
        words: usize,
        room: &mut [u64],
    ) -> Option<()> {
        let (mut packed, mut end, mut padded) = (packed.as_bytes(), 0, [0; WINDOW_BYTES]);
        let mut padded_block = [0; BLOCK_WINDOW_BYTES];
        while end < words {
            let code = *packed.split_off_first()?;
            if (BLOCK..WIDER).contains(&code) {
                let count = usize::from(code - BLOCK) + 1;
                let room = room.get_mut(end..).filter(|_| count <= words - end)?;
                packed = packed
                    .get(plain::take(simd, first_or_padded(packed, &mut padded_block), count, room)..)?;
                end += count;
                continue;
            }
            let template = match code {
                NEW => self.make(*packed.split_off_first()?),
                WIDER => self.all.get_mut(usize::from(*packed.split_off_first()?))?,
                number => self.all.get_mut(usize::from(number))?,
            };
            if code >= WIDER {
                template.take_lengths(&mut packed)?;
            }
            let row = room[end..].first_chunk_mut().expect("there is a row to spare");
            template.take(simd, first_or_padded(packed, &mut padded), row);
            packed = packed.get(template.bytes.into()..)?;
            if code == NEW {
                template.expect(*row);
            }
            end += usize::from(template.words);
        }
        (end == words).then_some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame;
    use proptest::prelude::*;

    /// Sends one response, requires that it arrives as it was, and returns how many bytes that took.
    fn carry([sender, receiver]: &mut [Templates; 2], stride: Option<Stride>, body: &[u64]) -> usize {
        let header = frame::header(frame::RESPONSE, 0, 1);
        let header = Header { body_words: body.len() as u32, key: Stride::key(stride), ..header };
        let words = [&header.words()[..], &[0], body].concat();
        let (mut room, mut back) = (vec![7; room_words(words.len())], vec![7; words.len() + ROW_WORDS]);
        let packed = sender.pack(&words, &[header], &mut room);
        assert_eq!(receiver.unpack(&room[..packed], words.len(), &mut back), Some(()));
        assert_eq!(back[..words.len()], words);
        8 * packed
    }

    #[test]
    fn a_record_takes_one_byte_more_than_what_varies_in_it_and_its_stamp_goes_once() {
        let (mut random, mut link) = (fastrand::Rng::with_seed(1), Default::default());
        let mut record = |_| {
            let (stamp, label, check) =
                (random.u64(1..1 << 16), random.u64(1 << 16..1 << 24), random.u64(..));
            [stamp, label, 0, 0, u64::MAX, 0, 0, stamp, check, 0, 5, 0, 0, 0]
        };
        let stride = Some(Stride { start: 0, words: 14, rest: 0 });
        let [_, bytes] =
            [(); 2].map(|()| carry(&mut link, stride, &Vec::from_iter((0..1000).flat_map(&mut record))));
        assert_eq!(bytes, 1000 * (1 + 2 + 3 + 8) + 16);
    }

    fn any_word() -> impl Strategy<Value = u64> {
        prop_oneof![0..3u64, (any::<u64>(), 0..64u32).prop_map(|(word, shift)| word >> shift)]
    }

    proptest! {
        #[test]
        fn words_come_back_while_templates_are_widened_and_replaced_on_any_processors(
            writes in prop::collection::vec(
                (0..30usize, 0..40usize, prop::collection::vec(any_word(), 0..400), 1..30usize, any::<u64>()),
                1..30,
            ),
            are_plainest: [bool; 2],
        ) {
            let mut link = are_plainest.map(|it| Templates { level: it.then(Level::baseline), ..Templates::default() });
            for (start, words, mut body, period, noise) in writes {
                let stride = (words > 0).then_some(Stride { start, words, rest: period / 2 });
                carry(&mut link, stride, &body);
                body.iter_mut().step_by(period).for_each(|word| *word ^= noise & *word >> (noise % 32));
                carry(&mut link, stride, &body);
            }
        }

        #[test]
        fn garbage_is_refused_or_fills_no_more_than_a_row_for_each_byte(
            bytes in prop::collection::vec(prop_oneof![0..3u8, BLOCK..=NEW, any::<u8>()], 0..400),
            words in 0..200usize,
        ) {
            let bytes = [&[NEW], &bytes[..]].concat();
            let packed = Vec::from_iter(bytes.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)));
            let outcome = Templates::default().unpack(&packed, words, &mut vec![0; words + ROW_WORDS]);
            prop_assert!(outcome.is_none() || words <= ROW_WORDS * bytes.len());
        }
    }
}
