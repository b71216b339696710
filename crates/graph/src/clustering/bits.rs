//! Numbers that are packed to the bit, lowest first.
//!
//! One of no set width has its `usual` low bits as they are. Of the rest come as many zeros as it has bits, a one, and
//! those bits but the highest.

/// After the last number, so that any can be taken with one load.
pub const PADDING_BYTES: usize = size_of::<u64>();
const FIELD_BITS_MAX: u32 = u32::BITS;

/// The bits that a number needs.
#[inline]
pub fn width(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

/// The `usual` bits that suit these numbers.
pub fn usual_width(numbers: impl Iterator<Item = u64>) -> u32 {
    let (count, sum) = numbers.fold((0, 0), |(count, sum), it| (count + 1, sum + u64::from(width(it))));
    (sum.checked_div(count).unwrap_or(0) as u32).min(FIELD_BITS_MAX)
}

#[inline(always)]
fn low(number: u64, bits: u32) -> u64 {
    number & ((1 << bits) - 1)
}

#[derive(Default)]
pub struct Writer {
    bytes: Vec<u8>,
    /// Fewer than 32 bits that are not among the bytes yet.
    open: u64,
    open_bits: u32,
}

impl Writer {
    /// Puts the lowest `bits`, of which there are at most 32.
    #[inline(always)]
    pub fn field(&mut self, value: u64, bits: u32) {
        self.open |= low(value, bits) << self.open_bits;
        self.open_bits += bits;
        if self.open_bits >= u32::BITS {
            self.bytes.extend_from_slice(&(self.open as u32).to_le_bytes());
            self.open >>= u32::BITS;
            self.open_bits -= u32::BITS;
        }
    }

    #[inline(always)]
    fn long_field(&mut self, value: u64, bits: u32) {
        self.field(value, bits.min(FIELD_BITS_MAX));
        if bits > FIELD_BITS_MAX {
            self.field(value >> FIELD_BITS_MAX, bits - FIELD_BITS_MAX);
        }
    }

    #[inline(always)]
    pub fn number(&mut self, number: u64, usual: u32) {
        let (rest, bits) = (number >> usual, width(number >> usual));
        self.field(number, usual);
        self.long_field(0, bits);
        self.long_field(rest << 1 | 1, bits.max(1));
    }

    /// The last byte is filled up with zeros.
    pub fn finish(mut self) -> Vec<u8> {
        self.bytes.extend(&self.open.to_le_bytes()[..self.open_bits.div_ceil(u8::BITS) as usize]);
        self.bytes
    }
}

/// Takes what a [`Writer`] has put, by the same calls.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    padded: &'a [u8],
    bit: usize,
}

impl<'a> Reader<'a> {
    pub fn new(padded: &'a [u8]) -> Self {
        Self { padded, bit: 0 }
    }

    /// At least 57 bits.
    #[inline(always)]
    fn peek(&self) -> u64 {
        u64::from_le_bytes(*self.padded[self.bit / 8..].first_chunk().expect("it is padded"))
            >> (self.bit % 8)
    }

    #[inline(always)]
    pub fn field(&mut self, bits: u32) -> u64 {
        let value = low(self.peek(), bits);
        self.bit += bits as usize;
        value
    }

    #[inline(always)]
    pub fn number(&mut self, usual: u32) -> u64 {
        let (lowest, next) = (self.field(usual), self.peek());
        let bits = next.trailing_zeros();
        if 2 * bits > FIELD_BITS_MAX {
            return self.long_rest() << usual | lowest;
        }
        self.bit += (2 * bits).max(1) as usize;
        (low(next >> bits, bits) | 1 << bits) >> 1 << usual | lowest
    }

    #[cold]
    fn long_rest(&mut self) -> u64 {
        let mut bits = 0;
        while self.field(1) == 0 {
            bits += 1;
        }
        let first = (bits - 1).min(FIELD_BITS_MAX);
        self.field(first) | self.field(bits - 1 - first) << first | 1 << (bits - 1)
    }

    /// Goes to the start of what the writer gave next, and returns whether there is any.
    pub fn has_more(&mut self) -> bool {
        self.bit = self.bit.next_multiple_of(8);
        self.bit / 8 + PADDING_BYTES < self.padded.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_width_come_back_from_any_bit() {
        let (mut writer, mut random) = (Writer::default(), fastrand::Rng::with_seed(1));
        let mut draw = |_| (random.u64(..).unbounded_shr(random.u32(..=64)), random.u32(..=FIELD_BITS_MAX));
        let all = Vec::from_iter((0..50_000).map(&mut draw).chain([(u64::MAX, 0), (0, 0)]));
        for &(number, bits) in &all {
            writer.field(number, bits);
            writer.number(number, bits);
        }
        let padded = [writer.finish(), vec![0; PADDING_BYTES]].concat();
        let mut reader = Reader::new(&padded);
        for (number, bits) in all {
            assert_eq!([reader.field(bits), reader.number(bits)], [low(number, bits), number]);
        }
        assert!(!reader.has_more());
    }
}
