//! The header of a NumPy file.

use std::io::{self, Read};

use npyz::NpyHeader;

/// How such a file begins.
pub const MAGIC: &[u8] = b"\x93NUMPY";

/// The first two versions are in Latin-1, which the library takes for UTF-8. So it is given them as the third.
pub fn read_header(reader: &mut impl Read) -> io::Result<NpyHeader> {
    let (mut start, mut length, mut text) = ([0; MAGIC.len() + 2], [0; 4], Vec::new());
    reader.read_exact(&mut start)?;
    let Some(&[version @ (1 | 2), 0]) = start.strip_prefix(MAGIC) else {
        return NpyHeader::from_reader(start.chain(reader));
    };
    reader.read_exact(&mut length[..if version == 1 { 2 } else { 4 }])?;
    let length = u32::from_le_bytes(length);
    if reader.take(length.into()).read_to_end(&mut text)? < length as usize {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let text = String::from_iter(text.into_iter().map(char::from));
    let length = u32::try_from(text.len()).map_err(io::Error::other)?;
    NpyHeader::from_reader(&[MAGIC, &[3, 0], &length.to_le_bytes(), text.as_bytes()].concat()[..])
}
