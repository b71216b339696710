//! The manifest of a run in several parts: the files that together hold each vertex once.
//!
//! No rename can switch files on several machines, and a lost part's file stays as that left it. So the run
//! commits in the store that all the files of a list are in place, and each part that survives then puts that list beside its own.
//! A part may be slow to do so, so one that is started again leaves those files as they are.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use farline_workers::output::Destination;
use serde::{Deserialize, Serialize};

use super::worker::Order;
use crate::crew::{Crew, Refusal};
use crate::{Summary, hidden};

const KEPT: &str = "manifest";
/// The path of lines that go to a stream.
const STREAM: &str = "-";

/// One part's file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Written {
    pub part: usize,
    path: String,
    lines: u64,
    bytes: u64,
    pub blake3: String,
}

impl Written {
    pub fn of(contents: &File, order: &Order, path: &Path, lines: u64) -> Result<Self> {
        let mut hasher = blake3::Hasher::new();
        hasher.update_reader(contents)?;
        let (bytes, blake3) = (hasher.count(), hasher.finalize().to_string());
        let path = if order.is_streamed { STREAM.into() } else { path.display().to_string() };
        Ok(Self { part: order.part(), path, lines, bytes, blake3 })
    }

    /// Such lines are in place only once their part has handed them to its reader.
    pub fn is_streamed(&self) -> bool {
        self.path == STREAM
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

/// What a part that is here has found of the file that the list names for it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Finding {
    AsAsked,
    /// It would replace that file, as for other `--levels`.
    OtherwiseAsked,
    /// It has another `--out`, so it would leave that file alone.
    Elsewhere,
    Gone,
}

/// The list that was committed, if it names some of the parts that are here, and their files are still what they ask for.
/// It refuses to have a whole result's files replaced while a part is away, since that may yet publish their list.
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
    let examine = |(file, has_levels): &(Written, bool)| {
        let Some(path) = order.out() else { return Finding::Elsewhere };
        match File::open(path).ok().and_then(|it| Written::of(&it, order, path, file.lines).ok()) {
            Some(found) if found == *file && *has_levels == order.has_levels => Finding::AsAsked,
            Some(found) if found.blake3 == file.blake3 => Finding::OtherwiseAsked,
            _ if path.display().to_string() == file.path => Finding::Gone,
            _ => Finding::Elsewhere,
        }
    };
    let own = files.iter().find(|(file, _)| file.part == order.part() && order.is_first(crew)).map(examine);
    let all = Vec::from_iter(crew.gather(own)?.into_iter().flatten());
    if !all.is_empty() && all.iter().all(|&it| it == Finding::AsAsked) {
        return Ok(Some(files.into_iter().map(|(file, _)| file).collect()));
    }
    let would_spoil = !all.contains(&Finding::Gone) && all.iter().any(|&it| it != Finding::Elsewhere);
    match files.iter().find(|(file, _)| would_spoil && order.team(crew, file.part).is_empty()) {
        None => Ok(None),
        Some((away, _)) => bail!(Refusal(format!(
            "the run {} has written its output, and part {} may yet publish a manifest that names those files; \
             start the parts with the --out and --levels that they had, or each with another --out",
            order.run, away.part
        ))),
    }
}

pub fn beside(file: &Path) -> PathBuf {
    hidden::beside(file, "manifest")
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
