//! The header of a NumPy file.

use std::io::{self, Read};

use npyz::NpyHeader;

/// How such a file begins.
pub const MAGIC: &[u8] = b"\x93NUMPY";

/// That is room for thousands of fields with long names.
const HEADER_BYTES_MAX: u32 = 2 << 20;
/// That is what so long a header takes if its fields are flat, which puts them within three brackets.
const EFFORT_MAX: u64 = (HEADER_BYTES_MAX as u64) << 3;

/// The first two versions are in Latin-1, which the library takes for UTF-8. So it is given them as the third.
pub fn read_header(reader: &mut impl Read) -> io::Result<NpyHeader> {
    let (mut start, mut length, mut text) = ([0; MAGIC.len() + 2], [0; 4], Vec::new());
    reader.read_exact(&mut start)?;
    let Some(&[version @ 1..=3, 0]) = start.strip_prefix(MAGIC) else {
        return NpyHeader::from_reader(start.chain(reader));
    };
    reader.read_exact(&mut length[..if version == 1 { 2 } else { 4 }])?;
    let length = u32::from_le_bytes(length);
    if length > HEADER_BYTES_MAX {
        return Err(io::Error::other(format!(
            "a header may have {HEADER_BYTES_MAX} bytes, and not {length}"
        )));
    }
    if reader.take(length.into()).read_to_end(&mut text)? < length as usize {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    if effort(&text) > EFFORT_MAX {
        return Err(io::Error::other("its fields are nested too deeply; save them as flat columns"));
    }
    if version < 3 {
        text = String::from_iter(text.into_iter().map(char::from)).into_bytes();
    }
    let length = u32::try_from(text.len()).map_err(io::Error::other)?;
    NpyHeader::from_reader(&[MAGIC, &[3, 0], &length.to_le_bytes(), &text].concat()[..])
}

/// The library's work on a Python literal, in which each open bracket doubles that on a byte.
fn effort(literal: &[u8]) -> u64 {
    let (mut open, mut sum, mut quote, mut bytes) = (0u32, 0u64, None, literal.iter());
    while let Some(&byte) = bytes.next() {
        match (quote, byte) {
            (Some(_), b'\\') => _ = bytes.next(),
            (Some(opening), _) if opening == byte => quote = None,
            (None, b'\'' | b'"') => quote = Some(byte),
            (None, b'(' | b'[' | b'{') => open += 1,
            (None, b')' | b']' | b'}') => open = open.saturating_sub(1),
            _ => {}
        }
        sum = sum.saturating_add(2u64.saturating_pow(open));
    }
    sum
}
