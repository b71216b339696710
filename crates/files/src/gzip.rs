//! Unpacks gzip, and refuses every cut that can be seen.
//!
//! A file is a series of *members*, each with its own length and checksum, and nothing counts them. So a cut just
//! between two can be seen only in a file from `bgzip`, which ends with an empty one for that purpose.

use std::io::{self, BufRead, ErrorKind, Read};
use std::path::Path;

use flate2::bufread::GzDecoder;

const MAGIC: [u8; 2] = [0x1f, 0x8b];
/// How the extra field of each member from `bgzip` begins.
const BGZIP_FIELD: &[u8] = b"BC\x02\0";

/// A file that was cut to nothing has only its name left.
pub fn is_named_so(path: &Path) -> bool {
    path.extension()
        .is_some_and(|ending| ["gz", "bgz", "gzip"].iter().any(|it| ending.eq_ignore_ascii_case(it)))
}

/// Whether what follows is gzip.
pub fn is_gzip(input: &mut impl BufRead) -> io::Result<bool> {
    Ok(input.fill_buf()?.starts_with(&MAGIC))
}

/// What `input` holds, whether or not that is gzipped.
pub fn unpacked<'a>(mut input: impl BufRead + 'a) -> io::Result<Box<dyn Read + 'a>> {
    let members = |input| Members { member: Some(GzDecoder::new(input)), is_empty: true };
    Ok(if is_gzip(&mut input)? { Box::new(members(input)) } else { Box::new(input) })
}

struct Members<R> {
    /// `None` after the last.
    member: Option<GzDecoder<R>>,
    /// Whether it has given nothing so far.
    is_empty: bool,
}

impl<R: BufRead> Read for Members<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = &mut self.member {
            let length = member.read(buffer)?;
            if length > 0 || buffer.is_empty() {
                self.is_empty &= length == 0;
                return Ok(length);
            }
            let is_last = is_at_end(member.get_mut())?;
            let extra = member.header().and_then(|header| header.extra());
            if is_last && !self.is_empty && extra.is_some_and(|extra| extra.starts_with(BGZIP_FIELD)) {
                return Err(io::Error::new(ErrorKind::UnexpectedEof, "it lacks the end marker of bgzip"));
            }
            self.member = self.member.take().filter(|_| !is_last).map(|it| GzDecoder::new(it.into_inner()));
            self.is_empty = true;
        }
        Ok(0)
    }
}

/// Tapes and `dd` fill a file's last block with zeros, which `gzip` passes over too.
fn is_at_end(input: &mut impl BufRead) -> io::Result<bool> {
    if input.fill_buf()?.first().is_some_and(|&byte| byte != 0) {
        return Ok(false);
    }
    while let bytes @ [_, ..] = input.fill_buf()? {
        if bytes.iter().any(|&byte| byte != 0) {
            return Err(io::Error::new(ErrorKind::InvalidData, "it has zeros where a member should begin"));
        }
        let length = bytes.len();
        input.consume(length);
    }
    Ok(true)
}
