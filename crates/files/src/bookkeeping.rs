//! What the programs that write a folder of parts keep beside them, under names that begin with `_` or `.`. If that says
//! which parts count, the folder must have just those.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use parquet::file::metadata::ParquetMetaDataReader;

/// Delta Lake, Hudi and Spark's streams leave replaced and unfinished parts among the others, and tell them apart in a
/// folder of their own. So a folder with a `_` is passed over only if it is known to say nothing.
pub fn refuse_logs(folder: &Path, others: &[OsString]) -> Result<()> {
    for name in others.iter().filter(|name| folder.join(name).is_dir()).map(|name| name.to_string_lossy()) {
        ensure!(
            !["_temporary", ".spark-staging", ".hive-staging"].iter().any(|start| name.starts_with(start)),
            "{} holds a folder {name}, so the job that writes it has not finished",
            folder.display()
        );
        let says_nothing = matches!(&*name, "__MACOSX" | "__pycache__" | "_logs")
            || (name.starts_with('.') && name != ".hoodie");
        ensure!(says_nothing, may_be_a_log(&folder.join(&*name)));
    }
    // The log of a table that is partitioned is above the folders of its partitions, such as `day=1`.
    let folder = folder.canonicalize()?;
    let is_partition = |it: &Path| it.file_name().is_some_and(|name| name.as_encoded_bytes().contains(&b'='));
    let table = folder.ancestors().find(|it| !is_partition(it)).unwrap_or(&folder);
    let mut logs = Vec::from(["_delta_log", ".hoodie", "_spark_metadata"].map(|name| table.join(name)));
    logs.extend(
        Some(table.with_file_name("metadata")).filter(|it| table.ends_with("data") && is_from_iceberg(it)),
    );
    logs.iter().find(|log| log.is_dir()).map_or(Ok(()), |log| bail!(may_be_a_log(log)))
}

fn may_be_a_log(path: &Path) -> String {
    format!(
        "the folder {} may be a log that says which parts still count; read the table with the program that wrote it, \
         and save it as plain files",
        path.display()
    )
}

fn is_from_iceberg(metadata: &Path) -> bool {
    let mut entries = metadata.read_dir().into_iter().flatten().flatten();
    entries.any(|entry| entry.file_name().as_encoded_bytes().ends_with(b".metadata.json"))
}

/// One job's entry in a folder from Databricks.
#[derive(Default, serde::Deserialize)]
#[serde(default)]
struct Commit {
    added: Vec<String>,
    removed: Vec<String>,
}

/// Holds the parts to Parquet's `_metadata`, to Databricks' commits, and to the checksum that Hadoop keeps of each.
pub fn check_lists(folder: &Path, others: &[OsString], parts: &[OsString]) -> Result<()> {
    let [others, parts] = [others, parts]
        .map(|names| BTreeSet::from_iter(names.iter().map(|it| it.to_string_lossy().into_owned())));
    // Each with the entry that says so.
    let (mut live, mut dead) = (Vec::new(), Vec::new());
    for other in &others {
        let path = folder.join(other);
        let unreadable = || format!("cannot read {}, which lists the parts", path.display());
        if let Some(part) = other.strip_prefix('.').and_then(|rest| rest.strip_suffix(".crc")) {
            // A part that was renamed or gzipped leaves its checksum behind, and is then one that has none.
            let all_have_one = || parts.iter().all(|part| others.contains(&format!(".{part}.crc")));
            if !part.starts_with(['_', '.']) && !parts.contains(part) && all_have_one() {
                live.push((part.to_owned(), other));
            }
        } else if let Some(job) = other.strip_prefix("_started_") {
            let mark = format!("-tid-{job}-");
            ensure!(
                others.contains(&format!("_committed_{job}"))
                    || !parts.iter().any(|part| part.contains(&mark)),
                "{} has no commit beside it, so the job that writes the folder has not finished",
                path.display()
            );
        } else if other.starts_with("_committed_") && begins_with(&path, b"{").with_context(unreadable)? {
            let Commit { added, removed } = read_commit(&path).with_context(unreadable)?;
            live.extend(added.into_iter().map(|part| (part, other)));
            dead.extend(removed.into_iter().map(|part| (part, other)));
        } else if other == "_metadata" && begins_with(&path, b"PAR1").with_context(unreadable)? {
            let listed = read_summary(&path).with_context(unreadable)?;
            // It names the file of each row group, so a part with no rows may be left out.
            let unlisted =
                parts.difference(&listed).filter(|part| !listed.is_empty() && !is_empty(&folder.join(part)));
            dead.extend(unlisted.map(|part| (part.clone(), other)));
            live.extend(listed.into_iter().map(|part| (part, other)));
        }
    }
    let folder = folder.display();
    if let Some((part, list)) = dead.iter().find(|(part, _)| parts.contains(part)) {
        bail!(
            "{part} is no part of {folder}, as its {list} says; remove whichever of the two is out of date"
        );
    }
    let dead = BTreeSet::from_iter(dead.into_iter().map(|(part, _)| part));
    if let Some((part, list)) = live.iter().find(|(part, _)| !parts.contains(part) && !dead.contains(part)) {
        bail!("{folder} lacks the part {part}, which its {list} names; if that is meant, remove {list}");
    }
    Ok(())
}

fn begins_with(path: &Path, mark: &[u8]) -> Result<bool> {
    Ok(BufReader::new(File::open(path)?).fill_buf()?.starts_with(mark))
}

fn read_commit(path: &Path) -> Result<Commit> {
    Ok(serde_json::from_reader(BufReader::new(File::open(path)?))?)
}

fn read_summary(path: &Path) -> Result<BTreeSet<String>> {
    let summary = ParquetMetaDataReader::new().parse_and_finish(&File::open(path)?)?;
    let files = summary.row_groups().iter().filter_map(|group| group.columns().first()?.file_path());
    Ok(files.filter_map(|file| Some(Path::new(file).file_name()?.to_str()?.to_owned())).collect())
}

fn is_empty(part: &Path) -> bool {
    let footer = |file| ParquetMetaDataReader::new().parse_and_finish(&file);
    File::open(part).is_ok_and(|file| footer(file).is_ok_and(|footer| footer.file_metadata().num_rows() == 0))
}
