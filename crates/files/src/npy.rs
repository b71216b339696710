//! The header and the cells of a NumPy file.

use std::io::{self, Read};
use std::ops::Range;

use npyz::{DType, Endianness, Field, NpyHeader, TypeChar};

use crate::Cell;

/// How such a file begins.
pub const NPY_MAGIC: &[u8] = b"\x93NUMPY";

/// That is room for thousands of fields with long names.
const HEADER_BYTES_MAX: u32 = 2 << 20;
/// That is what so long a header takes if its fields are flat, which puts them within three brackets.
const EFFORT_MAX: u64 = (HEADER_BYTES_MAX as u64) << 3;

/// The first two versions are in Latin-1, which the library takes for UTF-8. So it is given them as the third.
pub fn read_npy_header(reader: &mut impl Read) -> io::Result<NpyHeader> {
    let (mut start, mut length, mut text) = ([0; NPY_MAGIC.len() + 2], [0; 4], Vec::new());
    reader.read_exact(&mut start)?;
    let Some(&[version @ 1..=3, 0]) = start.strip_prefix(NPY_MAGIC) else {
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
    NpyHeader::from_reader(&[NPY_MAGIC, &[3, 0], &length.to_le_bytes(), &text].concat()[..])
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

/// Each with its place in a row, which must have a fixed size. Padding has no name.
pub fn named_npy_fields(fields: Vec<Field>) -> impl Iterator<Item = (Field, Range<usize>)> {
    let placed = fields.into_iter().scan(0, |end, field| {
        let start = std::mem::replace(end, *end + field.dtype.num_bytes()?);
        Some((field, start..*end))
    });
    placed.filter(|(field, _)| !field.name.is_empty())
}

/// Text is turned into UTF-8 where it lies.
#[inline]
pub fn npy_cell<'a>(kind: &DType, bytes: &'a mut [u8]) -> Cell<'a> {
    let DType::Plain(kind) = kind else { return Cell::Other };
    let word = |bytes: &[u8]| match kind.endianness() {
        Endianness::Big => bytes.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        _ => bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    let length = match (kind.type_char(), bytes.len()) {
        (TypeChar::Uint, 1..=8) => return Cell::Integer(word(bytes).into()),
        (TypeChar::Int, size @ 1..=8) => {
            return Cell::Integer(((word(bytes) << (64 - 8 * size)) as i64 >> (64 - 8 * size)).into());
        }
        (TypeChar::Float, 4) => return Cell::Single(f32::from_bits(word(bytes) as u32)),
        (TypeChar::Float, 8) => return Cell::Double(f64::from_bits(word(bytes))),
        (TypeChar::Uint | TypeChar::Int | TypeChar::Float | TypeChar::Complex, _) => return Cell::ODD_TYPE,
        (TypeChar::ByteStr, length) => length,
        (TypeChar::UnicodeStr, _) => {
            let letters = bytes.chunks(4).map(|letter| char::from_u32(word(letter) as u32));
            let Some(text) = letters.collect::<Option<String>>() else { return Cell::Other };
            bytes[..text.len()].copy_from_slice(text.as_bytes());
            text.len()
        }
        _ => return Cell::Other,
    };
    Cell::Text(&bytes[..bytes[..length].iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)])
}
