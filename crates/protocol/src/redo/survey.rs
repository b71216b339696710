//! Reads all the files of a disk, in order to find its chains and its damage.

use super::files::Files;
use super::format::{self, Heading, Kind};
use super::ledger::{Ledger, Spot};
use super::reader::{Flaw, Reader};
use crate::model::ids::{CutNumber, ShardId};
use crate::model::reach::{CATALOG, Origin, Reach};
use crate::model::stock::Holding;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

/// What the files of one disk hold.
#[derive(Debug, Default)]
pub struct Survey {
    pub(super) ledger: Ledger,
    /// How much of each file is sound.
    pub(super) sound_bytes: BTreeMap<u64, u64>,
    /// Why some files cannot be read to the end.
    pub(super) flaws: BTreeMap<u64, Flaw>,
    /// Where the notes of each file begin, and the heading of their first frame.
    pub(super) beginnings: BTreeMap<u64, (u64, Heading)>,
    /// The catalog's pieces and chunks. They are few, and would take a further reading of all the files to find.
    pub(super) catalog_notes: Vec<CatalogNote>,
    /// The last cut that may have changed each shard.
    changes: BTreeMap<(Origin, ShardId), CutNumber>,
    /// The lengths of those that are still to be read.
    unread: BTreeMap<u64, u64>,
    reader: Option<Reader>,
    /// A run may end in the middle of a frame, since the power has failed. That is damage only if the run goes on.
    torn: Option<(u64, Flaw)>,
    /// The files that it has not read to the end.
    halts: BTreeMap<u64, Halt>,
}

/// Where the reading of a file has ended.
#[derive(Debug)]
struct Halt {
    length: u64,
    /// The offset and the heading of that frame, unless it is the file's own heading.
    frame: Option<(u64, Heading)>,
}

#[derive(Debug)]
pub(super) struct CatalogNote {
    pub spot: Spot,
    pub cut: CutNumber,
    pub is_base: bool,
    pub change: Vec<u8>,
}

/// Reads every frame on a disk.
pub fn survey(files: &mut dyn Files) -> io::Result<Survey> {
    let mut survey = Survey::of(lengths(files)?);
    while survey.step(files, u64::MAX) {}
    Ok(survey)
}

/// The length of each of the log's files, by its number.
pub(super) fn lengths(files: &mut dyn Files) -> io::Result<BTreeMap<u64, u64>> {
    let listed = files.list()?.into_iter();
    Ok(listed.filter_map(|(name, length)| Some((format::file_number(&name)?, length))).collect())
}

pub(super) fn describe(number: u64, flaw: &Flaw) -> String {
    format!("the file {} {flaw}", format::file_name(number))
}

impl Survey {
    pub(super) fn of(lengths: BTreeMap<u64, u64>) -> Survey {
        Survey { unread: lengths, ..Survey::default() }
    }

    /// Reads about so many more bytes, and returns whether any are left.
    pub(super) fn step(&mut self, files: &mut dyn Files, bytes: u64) -> bool {
        let Some((&number, &length)) = self.unread.first_key_value() else {
            self.ledger.close();
            return false;
        };
        match self.read(files, (number, length), bytes) {
            Ok(true) => return true,
            Ok(false) => {}
            // A node that is using the disk has deleted it since it was listed.
            Err(Flaw::Unreadable(error)) if error.kind() == io::ErrorKind::NotFound => {}
            Err(flaw @ Flaw::Unsound(_)) => self.torn = self.torn.take().or(Some((number, flaw))),
            Err(flaw) => _ = self.flaws.insert(number, flaw),
        }
        let frame = self.reader.take().map(|reader| (reader.offset, reader.heading));
        let sound_bytes = frame.map_or(0, |(offset, _)| offset);
        self.sound_bytes.insert(number, sound_bytes);
        self.halts.extend((sound_bytes < length).then_some((number, Halt { length, frame })));
        self.unread.remove(&number);
        true
    }

    /// Returns whether the file has more.
    fn read(
        &mut self,
        files: &mut dyn Files,
        (number, length): (u64, u64),
        bytes: u64,
    ) -> Result<bool, Flaw> {
        let reader = match &mut self.reader {
            Some(reader) => reader,
            none => {
                let reader = none.insert(Reader::open(files, number, length)?);
                let is_first =
                    self.sound_bytes.values().all(|&bytes| bytes == 0) && reader.heading.serial > 0;
                self.flaws
                    .extend(self.torn.take().filter(|_| is_first || self.ledger.has_missed(reader.heading)));
                self.ledger.begin_file(number, reader.heading);
                self.beginnings.insert(number, (reader.offset, reader.heading));
                reader
            }
        };
        let end = reader.offset.saturating_add(bytes);
        while reader.offset < end {
            let origin = reader.heading.origin;
            let Some(notes) = reader.next(files)? else { return Ok(false) };
            for note in notes {
                // Where two chains meet, no chunk shows what the cut between them has done.
                if let Kind::Chunk(_) | Kind::Begin = note.kind {
                    let last = self.changes.entry((origin, note.shard)).or_default();
                    *last = note.cut.max(*last);
                }
                if let (CATALOG, Kind::Chunk(change) | Kind::Piece(change)) = (note.shard, note.kind) {
                    let (spot, is_base) = (self.ledger.spot, matches!(note.kind, Kind::Piece(_)));
                    self.catalog_notes.push(CatalogNote {
                        spot,
                        cut: note.cut,
                        is_base,
                        change: change.into(),
                    });
                }
                self.ledger.take(note);
            }
            self.ledger.end_frame();
        }
        Ok(true)
    }

    /// The origins of which it reaches anything.
    pub fn origins(&self) -> BTreeSet<Origin> {
        self.ledger.shards().flatten().map(|chain| chain.origin).collect()
    }

    /// What it reaches of one of them, in rising order.
    pub fn reaches(&self, origin: Origin) -> Vec<Reach> {
        self.ledger.reaches(origin)
    }

    /// All that it has, for a recovery.
    pub fn holdings(&self) -> Vec<Holding> {
        let holding = |origin| {
            let changes = self.changes.iter().filter(|((of, _), _)| *of == origin);
            let changes = changes.map(|(&(_, shard), &cut)| (shard, cut)).collect();
            Holding { origin, reaches: self.reaches(origin), changes }
        };
        self.origins().into_iter().map(holding).collect()
    }

    /// Tries only the frames that the disk has refused to read, and returns whether that has passed for any.
    pub(super) fn can_read_further(&self, files: &mut dyn Files) -> bool {
        let is_refusal = |flaw: Option<&Flaw>| matches!(flaw, Some(Flaw::Unreadable(_)));
        self.flaws.iter().filter(|(_, flaw)| is_refusal(Some(flaw))).any(|(number, _)| {
            let flaw = match self.halts.get(number) {
                Some(&Halt { length, frame: Some(at) }) => {
                    Reader::reopen(*number, length, at).next(files).err()
                }
                halt => Reader::open(files, *number, halt.map_or(0, |it| it.length)).err(),
            };
            !is_refusal(flaw.as_ref())
        })
    }

    /// A sentence for each file that is damaged, though a recovery takes it to be only torn. Either a sound frame follows the
    /// bad one, or the log then ends before the `durable` cut that its label names.
    pub fn damaged_ends(&self, files: &mut dyn Files, durable: Option<(Origin, CutNumber)>) -> Vec<String> {
        let last_reached = |origin| self.reaches(origin).iter().map(|it| it.last).max();
        let missed = durable.filter(|&(origin, cut)| last_reached(origin).is_some_and(|last| last < cut));
        let last_file = self.sound_bytes.keys().last();
        let judge = |(number, &Halt { length, frame }): (&u64, &Halt)| {
            let flaw = describe(*number, &Flaw::Unsound(frame.map_or(0, |(offset, _)| offset)));
            if frame.is_some_and(|at| Reader::reopen(*number, length, at).finds_sound_frame_after_next(files))
            {
                return Some(format!("{flaw}, though a sound frame follows"));
            }
            let (_, cut) = missed.filter(|_| Some(number) == last_file)?;
            Some(format!("{flaw}, before cut {cut}, which was durable"))
        };
        self.halts.iter().filter(|(number, _)| !self.flaws.contains_key(number)).filter_map(judge).collect()
    }

    /// A sentence for each file that is damaged. A frame that was cut short at the end of its run is no damage.
    pub fn damage(&self) -> Vec<String> {
        self.flaws.iter().map(|(&number, flaw)| describe(number, flaw)).collect()
    }
}
