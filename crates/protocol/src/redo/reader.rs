//! Reads the frames of one file of the redo log, and checks each.

use super::files::Files;
use super::format::{self, FORMAT, FRAME_HEADING_BYTES, Heading, Note, TITLE};
use std::io;

/// Why a file can be read no further.
#[derive(Debug, thiserror::Error)]
pub enum Flaw {
    /// The disk has refused.
    #[error("cannot be read: {0}")]
    Unreadable(#[from] io::Error),
    /// From this offset on, it is not what was written.
    #[error("is damaged or cut short at byte {0}")]
    Unsound(u64),
    /// Another build has written it.
    #[error("is in format {0}, and this build reads format {FORMAT}")]
    OtherFormat(u32),
}

#[derive(Debug)]
pub struct Reader {
    name: String,
    length: u64,
    /// Everything before this is sound.
    pub offset: u64,
    /// That of the next frame.
    pub heading: Heading,
    body: Vec<u8>,
}

impl Reader {
    /// Begins to read the first `length` bytes of a file.
    pub fn open(files: &mut dyn Files, number: u64, length: u64) -> Result<Reader, Flaw> {
        let (name, mut start) = (format::file_name(number), [0; 32]);
        let count = files.read_at(&name, 0, &mut start)?;
        let line = start[..count].split_inclusive(|&byte| byte == b'\n').next().unwrap_or_default();
        let number = str::from_utf8(line).ok().and_then(|it| it.strip_prefix(TITLE)?.strip_suffix('\n'));
        let format = number.and_then(|it| it.parse().ok()).ok_or(Flaw::Unsound(0))?;
        let heading = Heading { origin: Default::default(), run: 0, serial: 0 };
        let mut reader = Reader { name, length, offset: line.len() as u64, heading, body: Vec::new() };
        reader.offset += match reader.read_frame(files) {
            Err(Flaw::Unsound(_)) if format != FORMAT => return Err(Flaw::OtherFormat(format)),
            // No other format has a heading that passes for this one's, so its number has been damaged.
            Ok(_) if format != FORMAT => return Err(Flaw::Unsound(0)),
            bytes => bytes?,
        };
        reader.heading = postcard::from_bytes(&reader.body).map_err(|_| Flaw::Unsound(0))?;
        Ok(reader)
    }

    /// Reads a file again from its first frame of notes, which has this offset and heading. A cache may answer.
    pub fn reopen(number: u64, length: u64, (offset, heading): (u64, Heading)) -> Reader {
        Reader { name: format::file_name(number), length, offset, heading, body: Vec::new() }
    }

    /// The notes of the next frame, or `None` at the end.
    pub fn next(&mut self, files: &mut dyn Files) -> Result<Option<Vec<Note<'_>>>, Flaw> {
        if self.offset >= self.length {
            return Ok(None);
        }
        let bytes = self.read_frame(files)?;
        let notes = format::notes(&self.body).ok_or(Flaw::Unsound(self.offset))?;
        (self.offset, self.heading) = (self.offset + bytes, self.heading.next());
        Ok(Some(notes))
    }

    /// Passes over the next frame, by the length that it claims.
    pub fn finds_sound_frame_after_next(mut self, files: &mut dyn Files) -> bool {
        let mut length = [0; 4];
        let has_length = files.read_at(&self.name, self.offset, &mut length).is_ok_and(|count| count == 4);
        self.offset += FRAME_HEADING_BYTES as u64 + u64::from(u32::from_le_bytes(length));
        self.heading = self.heading.next();
        has_length && self.read_frame(files).is_ok()
    }

    /// Returns its size.
    fn read_frame(&mut self, files: &mut dyn Files) -> Result<u64, Flaw> {
        let (mut heading, start) = ([0; FRAME_HEADING_BYTES], self.offset + FRAME_HEADING_BYTES as u64);
        let count = files.read_at(&self.name, self.offset, &mut heading)?;
        let length = u32::from_le_bytes(*heading.first_chunk().expect("it has a length"));
        if count < heading.len() || start + u64::from(length) > self.length {
            return Err(Flaw::Unsound(self.offset));
        }
        self.body.resize(length as usize, 0);
        let count = files.read_at(&self.name, start, &mut self.body)?;
        if format::frame_heading(&self.body[..count], self.heading.seed()) != heading {
            return Err(Flaw::Unsound(self.offset));
        }
        Ok((heading.len() + count) as u64)
    }
}
