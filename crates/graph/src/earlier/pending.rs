//! The lines that are about to take an earlier result's place, in a run of several parts.
//!
//! No rename can switch files on several machines, and the cluster may forget a run that was cut off between two of them.
//! So before any part replaces its file, each leaves a copy of its new lines beside that, as `.NAME.new-0`. A run that
//! later finds one file replaced and another not reads the copy in place of the latter, and so has one result.
//!
//! A copy's first line is a [`Heading`] in JSON. Until a run is finished, each further attempt takes the next number.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use farline_files::Lines;
use farline_workers::output::{Destination, Draft};
use serde::{Deserialize, Serialize};

use crate::crew::Crew;
use crate::hidden;
use crate::input::{Entry, Listing};

const ENDING: &str = "new-";

/// It names files by their checksums.
#[derive(Serialize, Deserialize)]
pub struct Heading {
    /// It is drawn, and the same in the copies of all parts.
    attempt: String,
    /// That of these lines.
    pub own: String,
    /// The one that they are to replace, if there is one.
    replaces: Option<String>,
    /// The new ones of all parts.
    goes_with: BTreeSet<String>,
    /// The old ones of all parts, but for any that a new file has too. Other machines may have those as well.
    outdates: BTreeSet<String>,
}

/// One part's share of an earlier result.
pub enum Source<'a> {
    File(&'a Entry),
    Copy(PathBuf, Heading),
}

/// A file's place, with the copies that were to take it, oldest first.
struct Slot<'a> {
    entry: Option<&'a Entry>,
    copies: Vec<PathBuf>,
}

fn checksum(path: &Path) -> Result<String> {
    let mut hasher = blake3::Hasher::new();
    let hashing = File::open(path).and_then(|file| hasher.update_reader(file).map(|it| it.finalize()));
    Ok(hashing.with_context(|| format!("cannot read {}", path.display()))?.to_string())
}

fn path_of_copy(result: &Path, number: usize) -> PathBuf {
    hidden::beside(result, &format!("{ENDING}{number}"))
}

fn copies(result: &Path) -> Vec<PathBuf> {
    let result = result.canonicalize().unwrap_or_else(|_| result.into());
    (0..).map(|number| path_of_copy(&result, number)).take_while(|it| it.exists()).collect()
}

/// All workers call this together. One of each part has the path of the `new` lines, and their checksum. The copy is
/// written in what `draft` makes.
pub fn leave(
    crew: &mut Crew,
    result: &Path,
    new: Option<(&Path, &str)>,
    draft: impl FnOnce(Destination) -> Result<Draft>,
) -> Result<()> {
    let replaces = new.filter(|_| result.exists()).map(|_| checksum(result)).transpose()?;
    let all = crew.gather((replaces.clone(), new.map(|it| it.1.to_owned())))?;
    let (before, after): (BTreeSet<_>, BTreeSet<_>) = all.into_iter().unzip();
    let attempt = crew.reduce(fastrand::u64(..), u64::max)?.to_string();
    let [outdates, goes_with] = [&before - &after, after].map(|it| it.into_iter().flatten().collect());
    if let Some((lines, own)) = new {
        let heading = Heading { attempt, own: own.into(), replaces, goes_with, outdates };
        let copy = draft(Destination::check(&path_of_copy(result, copies(result).len()))?)?;
        copy.copy_access_of(result);
        copy.file().write_all((serde_json::to_string(&heading)? + "\n").as_bytes())?;
        io::copy(&mut File::open(lines)?, &mut copy.file())?;
        copy.publish()?;
    }
    crew.barrier()
}

/// Comes once the run is finished. Until then, a copy that equals its `result` shows that the replacing has begun.
pub fn remove(result: &Path) {
    let _harmless = copies(result).iter().rev().try_for_each(|copy| hidden::remove(copy));
}

/// What is to be read for each of this worker's `listings`. All workers call this together.
pub fn sources<'a>(crew: &mut Crew, listings: &'a [Listing]) -> Result<Vec<Vec<Source<'a>>>> {
    let slots = Vec::from_iter(listings.iter().map(Slot::all));
    if !crew.reduce(slots.iter().flatten().any(|it| !it.copies.is_empty()), |one, other| one || other)? {
        return Ok(listings.iter().map(|it| it.entries.iter().map(Source::File).collect()).collect());
    }
    let entries = listings.iter().flat_map(|it| &it.entries);
    let own = entries.map(|it| Ok((it.path(), checksum(it.path())?))).collect::<Result<BTreeMap<_, _>>>();
    let own = crew.agree(own)?;
    let present = |slot: &Slot| slot.entry.map(|it| &own[it.path()]);
    let read = |slot: &Slot| slot.copies.iter().map(|copy| Ok(open(copy)?.0)).collect::<Result<Vec<_>>>();
    let headings = slots.iter().flatten().map(|slot| Ok((read(slot)?, present(slot))));
    let shown =
        crew.agree(headings.collect::<Result<Vec<_>>>())?.into_iter().flat_map(|(headings, present)| {
            let has_replaced =
                move |it: &Heading| Some(&it.own) == present && it.replaces.as_ref() != present;
            headings.into_iter().filter(has_replaced).map(|it| it.attempt)
        });
    let begun = unite(crew, shown)?;
    let choose = |slot: Slot<'a>| {
        for (copy, heading) in slot.copies.iter().zip(read(&slot)?).rev() {
            if heading.replaces.as_ref() == present(&slot) && begun.contains(&heading.attempt) {
                return Ok(Some(Source::Copy(copy.clone(), heading)));
            }
        }
        Ok(slot.entry.map(Source::File))
    };
    let of_listing = |slots: Vec<_>| slots.into_iter().filter_map(|it| choose(it).transpose()).collect();
    let mut sources: Vec<Vec<Source>> = crew.agree(slots.into_iter().map(of_listing).collect())?;
    let outdated = outdated(crew, &sources, own.values())?;
    let is_outdated =
        |source: &Source| matches!(source, Source::File(it) if outdated.contains(&own[it.path()]));
    sources.iter_mut().for_each(|it| it.retain(|source| !is_outdated(source)));
    Ok(sources)
}

/// The old files that nobody is to read, since the `files` and the copies of all workers have the whole of a later result.
fn outdated<'a>(
    crew: &mut Crew,
    sources: &'a [Vec<Source>],
    files: impl Iterator<Item = &'a String>,
) -> Result<BTreeSet<String>> {
    let headings = sources.iter().flatten().filter_map(|source| match source {
        Source::Copy(_, heading) => Some(heading),
        Source::File(_) => None,
    });
    let files = unite(crew, files.chain(headings.clone().map(|it| &it.own)).cloned())?;
    unite(crew, headings.filter(|it| it.goes_with.is_subset(&files)).flat_map(|it| it.outdates.clone()))
}

fn unite(crew: &mut Crew, own: impl Iterator<Item = String>) -> Result<BTreeSet<String>> {
    crew.reduce(own.collect(), |one, other| &one | &other)
}

impl<'a> Slot<'a> {
    fn all(listing: &'a Listing) -> Vec<Self> {
        let listed = listing.entries.iter().map(|it| Slot { entry: Some(it), copies: copies(it.path()) });
        let folder = listing.files.path();
        // A part that has been added has no file in the folder yet.
        let names = folder.read_dir().into_iter().flatten().flatten().map(|it| it.file_name());
        let absent = names.filter_map(|name| {
            let result =
                name.as_bytes().strip_prefix(b".")?.strip_suffix(format!(".{ENDING}0").as_bytes())?;
            Some(folder.join(OsStr::from_bytes(result))).filter(|it| !it.exists())
        });
        let absent = BTreeSet::from_iter(absent).into_iter();
        listed.chain(absent.map(|it| Slot { entry: None, copies: copies(&it) })).collect()
    }
}

/// Those that follow the heading.
pub fn lines(copy: &Path) -> Result<Lines<'_>> {
    Lines::new(open(copy)?.1, copy)
}

fn open(copy: &Path) -> Result<(Heading, BufReader<File>)> {
    let read = || {
        let (mut input, mut line) = (BufReader::new(File::open(copy)?), String::new());
        input.read_line(&mut line)?;
        anyhow::Ok((serde_json::from_str(&line)?, input))
    };
    read().with_context(|| format!("cannot read {}", copy.display()))
}
