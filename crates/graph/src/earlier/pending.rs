//! The lines that are about to take an earlier result's place, in a run of several parts.
//!
//! No rename can switch files on several machines, and the cluster may forget a run that was cut off between two of them.
//! So before any part replaces its file, each leaves a copy of its new lines beside that, as `.NAME.new-0`. A run that
//! later finds one file replaced and another not reads the copy in place of the latter, and so has one result.
//!
//! A copy's first line is a [`Heading`] in JSON. Until the file is replaced, each further attempt takes the next number.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use farline_files::Lines;
use farline_workers::output::{Destination, Draft};
use serde::{Deserialize, Serialize};

use crate::crew::Crew;
use crate::hidden;
use crate::input::Listing;

/// It has the checksums of files.
#[derive(Serialize, Deserialize)]
struct Heading {
    /// The one that these lines are to replace.
    replaces: String,
    /// The new ones of all parts, but for any that an old file has too. So each shows that the replacing has begun.
    goes_with: Vec<String>,
}

/// A copy that has been found.
pub struct Pending {
    /// The file that it is to replace.
    pub result: PathBuf,
    path: PathBuf,
    heading: Heading,
}

fn checksum(path: &Path) -> Result<String> {
    let mut hasher = blake3::Hasher::new();
    let hashing = File::open(path).and_then(|file| hasher.update_reader(file).map(|it| it.finalize()));
    Ok(hashing.with_context(|| format!("cannot read {}", path.display()))?.to_string())
}

fn path_of_copy(result: &Path, number: usize) -> PathBuf {
    hidden::beside(result, &format!("new-{number}"))
}

fn copies(result: &Path) -> Vec<PathBuf> {
    let Ok(result) = result.canonicalize() else { return Vec::new() };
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
    let old = new.filter(|_| result.exists()).map(|_| checksum(result)).transpose()?;
    let all = crew.gather((old.clone(), new.map(|it| it.1.to_owned())))?;
    let (before, after): (BTreeSet<_>, BTreeSet<_>) = all.into_iter().unzip();
    let goes_with = after.difference(&before).flatten().cloned().collect();
    if let Some(((lines, _), replaces)) = new.zip(old) {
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

/// The copies that may be read in place of this worker's files. Of several for one file, the last counts.
/// All workers call this together.
pub fn find(crew: &mut Crew, listings: &[Listing]) -> Result<Vec<Pending>> {
    let files = || listings.iter().flat_map(|it| &it.entries).map(|it| it.path());
    let found = files().flat_map(|file| copies(file).into_iter().map(move |copy| Pending::read(file, copy)));
    let found = found.collect::<Result<Vec<_>>>();
    if !crew.reduce(!found.as_ref().is_ok_and(Vec::is_empty), |one, other| one || other)? {
        return Ok(Vec::new());
    }
    let (mut found, own) =
        crew.agree(found.and_then(|found| Ok((found, files().map(checksum).collect::<Result<Vec<_>>>()?))))?;
    let all = crew.reduce(BTreeSet::from_iter(own.clone()), |one, other| &one | &other)?;
    found.retain(|Pending { result, heading, .. }| {
        files().zip(&own).any(|(file, checksum)| file == result && *checksum == heading.replaces)
            && heading.goes_with.iter().any(|checksum| all.contains(checksum))
    });
    Ok(found)
}

impl Pending {
    fn read(result: &Path, path: PathBuf) -> Result<Self> {
        let (heading, _) = open(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self { result: result.into(), path, heading })
    }

    pub fn lines(&self) -> Result<Lines<'_>> {
        Lines::new(open(&self.path)?.1, &self.path)
    }
}

fn open(copy: &Path) -> Result<(Heading, BufReader<File>)> {
    let (mut input, mut line) = (BufReader::new(File::open(copy)?), String::new());
    input.read_line(&mut line)?;
    Ok((serde_json::from_str(&line)?, input))
}
