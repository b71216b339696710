//! The manifest of a run in several parts: the files that together hold each vertex once.
//!
//! No rename can switch files on several machines, and a lost part's file stays as that left it. So the run
//! commits in the store that all the files of a list are in place, and each part that survives then puts that list beside its own.
//! A part may be slow to do so, so one that is started again leaves those files as they are.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use farline_workers::output::Destination;
use serde::{Deserialize, Serialize};

use super::worker::Order;
use crate::Summary;
use crate::crew::Crew;

const KEPT: &str = "manifest";

/// One part's file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Written {
    pub part: usize,
    path: String,
    lines: u64,
    bytes: u64,
    blake3: String,
}

impl Written {
    pub fn of(contents: &File, order: &Order, path: &Path, lines: u64) -> Result<Self> {
        let mut hasher = blake3::Hasher::new();
        hasher.update_reader(contents)?;
        let (bytes, blake3) = (hasher.count(), hasher.finalize().to_string());
        Ok(Self { part: order.part(), path: path.display().to_string(), lines, bytes, blake3 })
    }
}

/// Keeps the list in the store, for parts that come when all that have written it are away. With each file goes whether it has the levels.
pub fn keep(crew: &mut Crew, order: &Order, files: &[(Written, bool)]) -> Result<()> {
    if order.charter.settings.parts > 1 {
        let parcel = (crew.rank == 0).then(|| postcard::to_stdvec(files)).transpose()?;
        crew.group.exchange(crew.client, parcel.map(|bytes| (0, bytes)), Some(KEPT), |_, _| Ok(()))?;
    }
    Ok(())
}

/// The list that was committed, if it names some of the parts that are here, and their files are still what they ask for.
pub fn recall(crew: &mut Crew, order: &Order) -> Result<Option<Vec<Written>>> {
    let mut files: Vec<(Written, bool)> = Vec::new();
    match crew.group.kept(crew.client, KEPT, 0) {
        // None was kept.
        Err(farline::Error::Invalid(_)) => {}
        kept => {
            for parcel in kept?.read(crew.client)?.into_iter().flatten() {
                files = postcard::from_bytes(parcel.bytes)?;
            }
        }
    }
    let is_in_place = |(file, has_levels): &(Written, bool)| {
        let find = |path| Written::of(&File::open(path).ok()?, order, path, file.lines).ok();
        *has_levels == order.has_levels && order.out().and_then(find).as_ref() == Some(file)
    };
    let own =
        files.iter().find(|(file, _)| file.part == order.part() && order.is_first(crew)).map(is_in_place);
    let all = Vec::from_iter(crew.gather(own)?.into_iter().flatten());
    Ok((!all.is_empty() && !all.contains(&false)).then(|| files.into_iter().map(|(file, _)| file).collect()))
}

/// It is hidden, so that `cat out*` takes only communities.
pub fn beside(file: &Path) -> PathBuf {
    let mut name = std::ffi::OsString::from(".");
    name.extend([file.file_name().unwrap_or_default(), ".manifest".as_ref()]);
    file.with_file_name(name)
}

pub fn write(file: &Path, run: &str, summary: &Summary, files: &[Written]) -> Result<()> {
    let Summary { vertices, communities, modularity, .. } = summary;
    let manifest = serde_json::json!({
        "run": run, "vertices": vertices, "communities": communities, "modularity": modularity, "files": files,
    });
    let draft = Destination::check(&beside(file))?.private_draft()?;
    draft.copy_access_of(file);
    draft.file().write_all(format!("{manifest:#}\n").as_bytes())?;
    draft.publish()
}

/// For a file that is about to be replaced.
pub fn remove(file: &Path) -> Result<()> {
    match std::fs::remove_file(beside(file)) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidFilename) => Ok(()),
        other => Ok(other?),
    }
}
