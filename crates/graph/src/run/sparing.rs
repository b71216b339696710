//! Sees that nothing which a run writes replaces a file of its graph, or would be read as one the next time.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs::{File, Metadata};
use std::io::Read;
use std::path::Path;

use anyhow::{Result, ensure};
use farline_files::{LINE_BYTES_MAX, parse_word};
use farline_workers::output::{self, is_same_file};

use super::manifest;
use crate::input::{Files, Listing};

/// For a part's own `--out`, or for where that leads. Files are compared by what they are, and not by their names.
pub fn check_out(out: &Path, listing: &Listing) -> Result<()> {
    let is_at = |found: &Metadata, path: &Path| path.metadata().is_ok_and(|it| is_same_file(&it, found));
    for path in [out, &manifest::beside(out)] {
        let Some(found) = path.metadata().ok() else { continue };
        for entry in &listing.entries {
            ensure!(!is_at(&found, entry.path()), clash(path, entry.name()));
        }
    }
    let folder = folder_of_a_part(out).and_then(|folder| folder.metadata().ok());
    ensure!(
        !folder.is_some_and(|found| is_at(&found, listing.files.path())),
        clash(out, listing.files.name())
    );
    Ok(())
}

/// Any file may have been unpacked or filtered into a pipe. So a result replaces only an earlier one, or a line of text.
pub fn check_out_of_pipe(out: &Path, copy: &Path) -> Result<()> {
    // Nor could the pipe have been filled from a file that cannot be read.
    let (Ok(start), piped) = (beginning(out), beginning(copy)?) else { return Ok(()) };
    let is_label = |word: &[u8]| parse_word::<u64>(word).is_some();
    let mut vertices = HashSet::new();
    let (lines, mut piped) =
        (Vec::from_iter(whole_lines(&start)), whole_lines(&piped).collect::<HashSet<_>>());
    let is_in_pipe = lines.iter().filter(|&line| piped.remove(line)).count() > piped.len().max(1);
    let is_result = lines.iter().all(|line| {
        let mut words = Vec::from_iter(line.split(|&byte| byte == b' '));
        let has_label = words.len() > 1 && words.pop().is_some_and(is_label);
        if words.iter().copied().all(is_label) {
            words.truncate(1);
        }
        has_label && vertices.insert(words)
    });
    ensure!(
        if lines.len() > 1 { is_result && !is_in_pipe } else { !start.contains(&0) },
        "{} is no earlier result, and if the graph is piped from it, writing it would change the graph; remove it first, \
         or give --out a file somewhere else",
        out.display()
    );
    Ok(())
}

fn beginning(path: &Path) -> Result<Vec<u8>> {
    let mut start = Vec::new();
    File::open(path)?.take(LINE_BYTES_MAX as u64).read_to_end(&mut start)?;
    Ok(start)
}

fn whole_lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split_inclusive(|&byte| byte == b'\n').filter_map(|line| line.strip_suffix(b"\n"))
}

/// For what a part prints.
pub fn check_streams(listing: &Listing) -> Result<()> {
    for entry in &listing.entries {
        ensure!(
            entry.path().metadata().ok().and_then(|found| output::standard_stream(&found)).is_none(),
            "what this command prints goes to {}, which is read as the graph; send it somewhere else",
            entry.name().display()
        );
    }
    Ok(())
}

/// For the files that the other parts have marked, each by its last name and its tag. They may be on other machines.
pub fn check_marks(marks: &[(&OsStr, u64)], listing: &Listing) -> Result<()> {
    for entry in &listing.entries {
        let Ok(path) = entry.path().canonicalize() else { continue };
        let is_marked =
            |&(name, tag): &(&OsStr, u64)| path.file_name() == Some(name) && output::is_marked(&path, tag);
        ensure!(!marks.iter().any(is_marked), clash(&path, entry.name()));
    }
    for &(name, tag) in marks {
        let path = listing.files.path().join(name);
        ensure!(
            folder_of_a_part(&path).is_none() || !output::is_marked(&path, tag),
            clash(&path, listing.files.name())
        );
    }
    Ok(())
}

/// Whether `out` has the path of these files, or one in their folder. It does not touch them, since their machine may be gone.
pub fn may_clash(out: &Path, files: &Files) -> bool {
    let Some(folder) = out.parent().and_then(|folder| folder.canonicalize().ok()) else { return false };
    folder == files.path() || out.file_name().is_some_and(|name| folder.join(name) == files.path())
}

/// Whether writing `out` would change these files, also if it is a link or is not there yet.
pub fn leads_into(out: &Path, files: &Files) -> bool {
    may_clash(&out.canonicalize().unwrap_or_else(|_| Path::new(".").join(out)), files)
}

/// The folder of which this file would be a part, unless it has a name that is left out.
fn folder_of_a_part(file: &Path) -> Option<&Path> {
    file.parent()
        .filter(|_| file.file_name().is_some_and(|it| !matches!(it.as_encoded_bytes(), [b'_' | b'.', ..])))
}

pub fn clash(out: &Path, graph: &Path) -> String {
    format!(
        "writing {} would change the graph {}; give --out a file somewhere else",
        out.display(),
        graph.display()
    )
}
