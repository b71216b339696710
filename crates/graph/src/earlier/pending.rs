//! The lines that are about to take an earlier result's place, in a run of several parts.
//!
//! No rename can switch files on several machines, and the cluster may forget a run that was cut off between two of them.
//! So before any part replaces its file, each leaves a copy of its new lines beside that, as `.NAME.new-0`. A run that
//! later finds one file replaced and another not reads the copy in place of the latter, and so has one result.
//!
//! A copy's first line is a [`Heading`] in JSON. Until the file is replaced, each further attempt takes the next number.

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

/// It has the checksums of files.
#[derive(Serialize, Deserialize)]
struct Heading {
    /// The one that these lines are to replace, if there is one.
    replaces: Option<String>,
    /// The new ones of all parts, but for any that an old file has too. So each shows that the replacing has begun.
    goes_with: BTreeSet<String>,
}

/// One part's share of an earlier result.
pub enum Source<'a> {
    File(&'a Entry),
    Copy(PathBuf),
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
    let goes_with = after.difference(&before).flatten().cloned().collect();
    if let Some((lines, _)) = new {
        let copy = draft(Destination::check(&path_of_copy(result, copies(result).len()))?)?;
        copy.copy_access_of(result);
        copy.file()
            .write_all((serde_json::to_string(&Heading { replaces, goes_with })? + "\n").as_bytes())?;
        io::copy(&mut File::open(lines)?, &mut copy.file())?;
        copy.publish()?;
    }
    crew.barrier()
}

/// Comes after the `result` has been replaced. A copy that stays does no harm, since it names another file.
pub fn remove(result: &Path) {
    let _harmless = copies(result).iter().rev().try_for_each(|copy| hidden::remove(copy));
}

/// What is to be read for each of this worker's `listings`. All workers call this together.
pub fn sources<'a>(crew: &mut Crew, listings: &'a [Listing]) -> Result<Vec<Vec<Source<'a>>>> {
    let slots = Vec::from_iter(listings.iter().map(Slot::all));
    let is_in_doubt = slots.iter().flatten().any(|it| !it.copies.is_empty());
    let is_in_doubt = crew.reduce(is_in_doubt, |one, other| one || other)?;
    let entries = listings.iter().flat_map(|it| &it.entries).filter(|_| is_in_doubt);
    let own = entries.map(|it| Ok((it.path(), checksum(it.path())?))).collect::<Result<BTreeMap<_, _>>>();
    let (own, mut all) = (crew.agree(own)?, BTreeSet::new());
    if is_in_doubt {
        all = crew.reduce(own.values().cloned().collect(), |one, other| &one | &other)?;
    }
    let choose = |Slot { entry, copies }: Slot<'a>| {
        for copy in copies.into_iter().rev() {
            let (Heading { replaces, goes_with }, _) = open(&copy)?;
            if replaces.as_ref() == entry.map(|it| &own[it.path()]) && !goes_with.is_disjoint(&all) {
                return Ok(Some(Source::Copy(copy)));
            }
        }
        Ok(entry.map(Source::File))
    };
    let of_listing = |slots: Vec<_>| slots.into_iter().filter_map(|it| choose(it).transpose()).collect();
    crew.agree(slots.into_iter().map(of_listing).collect())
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
