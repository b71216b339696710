//! The disk's side of the redo log: it appends and syncs the node's parcels, deletes what is not needed, and rereads the rest.
//!
//! Its host runs it on a thread of its own, since any call may wait for the disk.

use super::errands::Errands;
use super::files::Files;
use super::format::{self, Frame, Heading};
use super::keeping::{self, Reprieve};
use super::label::{LABEL, Label, Labeller};
use super::ledger::Ledger;
use super::parcel::{Contents, Frames, Instructions, Parcel, Report, Sizes};
use super::reader::{Flaw, Reader};
use super::survey::{self, Survey};
use crate::Time;
use crate::model::ids::CutNumber;
use crate::model::reach::{Keep, Origin};
use crate::model::receipt::DiskId;
use crate::timing::DISK_RETRY_INTERVAL;
use farline_verbs::rules::Rule;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::time::Duration;

/// Rereading rests so long after each frame's worth, which leaves most of the disk to the log.
const REREAD_REST: Duration = Duration::from_millis(20);
/// An inspection is followed by so long a rest for each file. With few files, one therefore follows every sync.
const INSPECTION_REST: Duration = Duration::from_micros(500);
/// How often a writer that has nothing to write makes one.
const IDLE_INSPECTION_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug)]
struct File {
    bytes: u64,
    /// How much of it has been synced, and is thought to be sound.
    sound_bytes: u64,
    flaw: Option<Flaw>,
}

/// How far it has come with the files that earlier processes have left.
#[derive(Debug)]
enum Inheritance {
    Unlisted,
    Unread(Box<Survey>),
    Known,
}

/// Writes one disk.
#[derive(Debug)]
pub struct Writer {
    sizes: Sizes,
    queue: VecDeque<Frames>,
    labeller: Labeller,
    instructions: u64,
    errands: Errands,
    ledger: Ledger,
    files: BTreeMap<u64, File>,
    inheritance: Inheritance,
    /// The numbers of the first file that it has made, and of the next.
    own_files: std::ops::Range<u64>,
    /// That of the next frame, while a run goes on. Its file is the last.
    heading: Option<Heading>,
    keep: Option<Keep>,
    reprieve: Reprieve,
    origin: Origin,
    parcels: u64,
    failure: Option<(u64, String)>,
    /// Why it could not list or delete.
    obstacle: Option<String>,
    next_inspection: Time,
    room_bytes: Option<u64>,
    /// When the last rereading began, the first file that it has yet to finish, and how far it has come in that.
    reread: (Option<Time>, u64, Option<Reader>),
}

impl Writer {
    /// One that has yet to look at its disk. That takes the id which has been `drawn`, if it has none.
    pub fn new(sizes: Sizes, drawn: DiskId) -> Writer {
        Writer {
            sizes,
            queue: VecDeque::new(),
            labeller: Labeller::new(drawn),
            instructions: 0,
            errands: Errands::default(),
            ledger: Ledger::default(),
            files: BTreeMap::new(),
            inheritance: Inheritance::Unlisted,
            own_files: 0..0,
            heading: None,
            keep: None,
            reprieve: Reprieve::default(),
            origin: Origin::default(),
            parcels: 0,
            failure: None,
            obstacle: None,
            next_inspection: Time::ZERO,
            room_bytes: None,
            reread: (None, u64::MAX, None),
        }
    }

    /// Queues a parcel. [`step`](Self::step) must follow.
    pub fn take(&mut self, parcel: Parcel) {
        match parcel.0 {
            Contents::Frames(frames) => self.queue.push_back(frames),
            Contents::Errand(errand) => self.errands.take(errand),
            Contents::Instructions(Instructions { receipt, released, keep, replaced_by }) => {
                if let Some(receipt) = receipt {
                    self.labeller.offer(receipt, released);
                }
                replaced_by.into_iter().for_each(|checkpoint| self.labeller.replace_by(checkpoint));
                (self.keep, self.instructions) = (keep, self.instructions + 1);
            }
        }
    }

    /// Does some of its work, and returns when to do more at the latest.
    pub fn step(&mut self, now: Time, files: &mut dyn Files) -> Time {
        let label_at = self.labeller.step(now, files);
        let listed = self.list(files);
        self.write(files, &listed);
        let written = (listed.as_ref().copied().map_err(io::Error::to_string), self.parcels);
        if self.queue.is_empty()
            && let Some(wake) = self.errands.step(now, files, &mut self.labeller, written)
        {
            return wake.min(label_at);
        }
        let tidied = listed.and_then(|()| self.inspect(now, files)).and_then(|()| self.tidy(files));
        self.obstacle =
            tidied.as_ref().err().map(|error| format!("its files cannot be listed or deleted: {error}"));
        let reread_at = self.reread(now, files).min(label_at).min(now + IDLE_INSPECTION_INTERVAL);
        match tidied {
            _ if !self.queue.is_empty() => now,
            Ok(true) => now,
            Ok(false) => reread_at,
            Err(_) => reread_at.min(now + DISK_RETRY_INTERVAL),
        }
    }

    /// How the disk stands after the last step.
    pub fn report(&self) -> Report {
        let flaw = |(&number, file): (_, &File)| Some(survey::describe(number, file.flaw.as_ref()?));
        Report {
            origin: self.origin,
            reaches: self.ledger.reaches(self.origin),
            bytes: self.files.values().map(|file| file.bytes).sum(),
            chain_bytes: keeping::first_of_newest(&self.ledger)
                .map_or(0, |first| self.files.range(first..).map(|(_, file)| file.bytes).sum()),
            freeing_floor: keeping::freeing_floor(&self.ledger, self.origin),
            room_bytes: self.room_bytes,
            damage: (self.labeller.refusal().or(self.labeller.trouble()).map(str::to_owned))
                .or_else(|| self.files.iter().find_map(flaw))
                .or_else(|| self.obstacle.clone()),
            label: self.labeller.labelled(),
            stakes: self.labeller.label().map(Label::stakes),
            errand: self.errands.outcome.clone(),
            instructions: self.instructions,
            parcels: self.parcels,
            failure: self.failure.clone(),
        }
    }

    /// Finds what earlier processes have left. One that was killed may not have synced all of that.
    fn list(&mut self, files: &mut dyn Files) -> io::Result<()> {
        let Inheritance::Unlisted = self.inheritance else { return Ok(()) };
        // It may be a later release's disk.
        if !self.labeller.has_read() {
            return Err(io::Error::other(self.labeller.trouble().unwrap_or_default()));
        }
        let mut lengths = survey::lengths(files)?;
        files.sync_directory()?;
        let next = lengths.last_key_value().map_or(1, |(number, _)| number + 1);
        lengths.retain(|&number, &mut bytes| {
            let flaw = files.sync(&format::file_name(number)).err().map(Flaw::Unreadable);
            self.files.entry(number).or_insert(File { bytes, sound_bytes: 0, flaw }).flaw.is_none()
        });
        (self.own_files, self.inheritance) = (next..next, Inheritance::Unread(Survey::of(lengths).into()));
        Ok(())
    }

    /// Takes those of the waiting parcels that are of one run, under one sync if they fit in a file.
    fn write(&mut self, files: &mut dyn Files, listed: &io::Result<()>) {
        let Some(&Frames { origin, run, .. }) = self.queue.front() else { return };
        let (mut frames, mut is_whole) = (Vec::new(), false);
        while let Some(parcel) = self.queue.pop_front_if(|parcel| parcel.run == run) {
            frames.extend(parcel.frames);
            (self.parcels, is_whole) = (self.parcels + 1, parcel.is_whole);
        }
        self.origin = origin;
        if self.failure.as_ref().is_some_and(|(failed, _)| *failed == run) {
            return;
        }
        let first = Heading { origin, run, serial: 0 };
        match listed {
            _ if let Some(refusal) = self.labeller.refusal() => Err(refusal.to_owned()),
            Ok(()) => self.append(files, first, &mut frames).map_err(|error| error.to_string()),
            Err(error) => Err(error.to_string()),
        }
        .unwrap_or_else(|error| self.give_up(run, format!("it cannot be written: {error}")));
        if is_whole {
            self.ledger.pass_trial();
        }
    }

    fn append(&mut self, files: &mut dyn Files, first: Heading, mut frames: &mut [Frame]) -> io::Result<()> {
        while !frames.is_empty() {
            let going_on = self.heading.filter(|heading| heading.run == first.run);
            let last = self.files.last_key_value().filter(|(_, file)| file.bytes < self.sizes.file_bytes);
            let (mut heading, is_new) = (going_on.unwrap_or(first), going_on.and(last).is_none());
            self.own_files.end += u64::from(is_new);
            let number = self.own_files.end - 1;
            let name = format::file_name(number);
            if going_on.is_none() {
                self.ledger.fail_trial(Some(number));
            }
            if is_new {
                self.ledger.begin_file(number, heading);
                self.files.insert(number, File { bytes: 0, sound_bytes: 0, flaw: None });
                files.create(&name)?;
                files.sync_directory()?;
            }
            let file = self.files.get_mut(&number).expect("the present file is not deleted");
            if is_new {
                let bytes = heading.encode();
                file.bytes += bytes.len() as u64;
                files.append(&name, &bytes)?;
            }
            let mut count = 0;
            for Frame { bytes: frame, .. } in frames.iter_mut() {
                format::seal(frame, heading.seed());
                (count, heading, file.bytes) = (count + 1, heading.next(), file.bytes + frame.len() as u64);
                files.append(&name, frame)?;
                if file.bytes >= self.sizes.file_bytes {
                    break;
                }
            }
            files.sync(&name)?;
            (file.sound_bytes, self.heading) = (file.bytes, Some(heading));
            for frame in frames.split_off_mut(..count).expect("it has so many") {
                frame.marks.iter().for_each(|&mark| self.ledger.take(mark));
                self.ledger.end_frame();
            }
        }
        Ok(())
    }

    /// P4: nothing more of a run is written once any of it may be missing. So a failed sync is never repeated.
    fn give_up(&mut self, run: u64, reason: String) {
        self.ledger.close();
        self.ledger.fail_trial(None);
        (self.heading, self.failure) = (None, Some((run, reason)));
    }

    /// P4: finds the files that something else has deleted or cut short, before anybody is told what they reach.
    fn inspect(&mut self, now: Time, files: &mut dyn Files) -> io::Result<()> {
        if now < self.next_inspection {
            return Ok(());
        }
        self.next_inspection = now + INSPECTION_REST * self.files.len() as u32;
        let lengths = BTreeMap::from_iter(files.list()?);
        if self.labeller.labelled().is_some() && lengths.get(LABEL).is_none_or(|&length| length == 0) {
            self.labeller.renew();
        }
        let shortened = |(&number, file): (_, &File)| {
            let length = lengths.get(&format::file_name(number)).copied();
            (length.unwrap_or(0) < file.sound_bytes).then_some((number, length))
        };
        for (number, length) in Vec::from_iter(self.files.iter().filter_map(shortened)) {
            let deleted = || io::Error::other("something has deleted it").into();
            self.condemn(number, length.map_or_else(deleted, Flaw::Unsound));
            if length.is_none() {
                self.files.remove(&number);
            }
        }
        let taken: u64 = self.files.values().map(|file| file.bytes).sum();
        self.room_bytes = files.free_bytes().map(|free| free.saturating_add(taken));
        Ok(())
    }

    /// Counts on a file no more.
    fn condemn(&mut self, number: u64, flaw: Flaw) {
        let reason = survey::describe(number, &flaw);
        tracing::error!("in the redo log, {reason}");
        self.files.entry(number).and_modify(|file| (file.sound_bytes, file.flaw) = (0, Some(flaw)));
        self.reprieve.grant(self.files.keys().copied());
        let has_ended_a_chain = self.ledger.lose(number) || number + 1 == self.own_files.end;
        if let Some(Heading { run, .. }) = self.heading.filter(|_| has_ended_a_chain) {
            self.give_up(run, reason);
        }
    }

    /// Reads some of what it has inherited, or else deletes a file. Returns whether there may be more to do.
    fn tidy(&mut self, files: &mut dyn Files) -> io::Result<bool> {
        if let Inheritance::Unread(survey) = &mut self.inheritance {
            if !survey.step(files, self.sizes.frame_bytes as u64) {
                let mut survey = std::mem::take(&mut **survey);
                for (number, file) in self.files.range_mut(..self.own_files.start) {
                    file.sound_bytes = survey.sound_bytes.get(number).copied().unwrap_or(0);
                    file.flaw = file.flaw.take().or(survey.flaws.remove(number));
                }
                let inherited = self.files.range(..self.own_files.start);
                if inherited.clone().any(|(_, file)| matches!(file.flaw, Some(Flaw::Unreadable(_)))) {
                    self.reprieve.grant(inherited.map(|(&number, _)| number));
                }
                self.ledger.adopt(survey.ledger);
                self.inheritance = Inheritance::Known;
            }
            return Ok(true);
        }
        let keep = self.keep.filter(|keep| keep.origin == self.origin && self.labeller.is_of(keep.origin));
        let only_newest = |keep| Keep { cut: None, floor: CutNumber::END, ..keep };
        let keep = if Rule::P8.holds() { keep } else { keep.map(only_newest) };
        let needed = keeping::needed(&self.ledger, keep);
        let reprieved = self.reprieve.review(&self.ledger, keep);
        let may_go = |&(&number, file): &(_, &File)| {
            (keep.is_some() || self.own_files.contains(&number))
                && (self.heading.is_none() || number + 1 != self.own_files.end)
                && !matches!(file.flaw, Some(Flaw::OtherFormat(_)))
                && !reprieved.contains(&number)
                && !needed.iter().any(|files| files.contains(&number))
        };
        let Some((&number, _)) = self.files.iter().find(may_go) else { return Ok(false) };
        self.ledger.lose(number);
        match files.remove(&format::file_name(number)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => self.files.remove(&number),
        };
        Ok(true)
    }

    /// P4: finds damage while the tables are still in memory. Returns when to go on.
    fn reread(&mut self, now: Time, files: &mut dyn Files) -> Time {
        let (began, first, reader) = &mut self.reread;
        let next_round = began.get_or_insert(now).saturating_add(self.sizes.reread_interval);
        if *first == u64::MAX && now >= next_round {
            (*began, *first) = (Some(now), 0);
            self.labeller.renew();
        }
        let Some((&number, file)) = self.files.range(*first..).find(|(_, it)| it.sound_bytes > 0) else {
            (*first, *reader) = (u64::MAX, None);
            return next_round.max(now + REREAD_REST);
        };
        let begun = reader.take().filter(|_| std::mem::replace(first, number) == number);
        let read =
            begun.map_or_else(|| Reader::open(files, number, file.sound_bytes), Ok).and_then(|mut it| {
                let end = it.offset + self.sizes.frame_bytes as u64;
                while it.offset < end {
                    if it.next(files)?.is_none() {
                        return Ok(None);
                    }
                }
                Ok(Some(it))
            });
        match read {
            Ok(Some(it)) => (*first, *reader) = (number, Some(it)),
            Ok(None) => *first = number + 1,
            Err(flaw) => {
                *first = number + 1;
                self.condemn(number, flaw);
            }
        }
        now + REREAD_REST
    }
}
