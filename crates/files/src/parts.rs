//! A folder that holds one table in several files, as Spark, Dask and Arrow write it.

use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::{bookkeeping, order::Order};

/// The files of a folder, or else `path` alone. Names that begin with `_` or `.` are no parts, but what they say of the
/// parts must hold.
///
/// Their order need not be that of the rows. It must stay as it is, because the digest that a run stores depends on it.
pub fn parts(path: &Path) -> Result<Vec<PathBuf>> {
    let (mut files, _) = parts_in_order(path)?;
    files.sort_by_cached_key(|file| file.file_name().map(|name| (order(name), name.to_owned())));
    Ok(files)
}

/// The same in the order of their rows, as far as their names prove that.
pub fn parts_in_order(path: &Path) -> Result<(Vec<PathBuf>, Order)> {
    if !path.is_dir() {
        return Ok((vec![path.to_owned()], Order::Counted { gap: None }));
    }
    let names = path.read_dir().and_then(|entries| entries.map(|entry| Ok(entry?.file_name())).collect());
    let names: Vec<OsString> = names.with_context(|| format!("cannot list {}", path.display()))?;
    let (others, mut names): (Vec<_>, Vec<_>) =
        names.into_iter().partition(|name| matches!(name.as_encoded_bytes(), [b'_' | b'.', ..]));
    let order = Order::sort(&mut names);
    let files = Vec::from_iter(names.iter().map(|name| path.join(name)));
    bookkeeping::refuse_logs(path, &others)?;
    ensure!(!files.is_empty(), "the folder {} has no parts", path.display());
    for file in &files {
        ensure!(
            !file.is_dir(),
            "{} is a folder; a table that is partitioned by a column has lost that column and the order of its rows, so \
             write it without partitions",
            file.display()
        );
        ensure!(
            ending(file) == ending(&files[0]),
            "{} and {} are of different kinds, so they may not be parts of one table; name a file, or a folder that holds \
             only the parts",
            files[0].display(),
            file.display()
        );
    }
    bookkeeping::check_lists(path, &others, &names)?;
    Ok((files, order))
}

/// That of `part.7` or `part.0a` is a number, and says nothing of its kind.
fn ending(file: &Path) -> Option<&OsStr> {
    file.extension().filter(|ending| !ending.as_encoded_bytes().first().is_none_or(u8::is_ascii_digit))
}

/// Runs of digits go by their length first.
fn order(name: &OsStr) -> Vec<(usize, Vec<u8>)> {
    let runs = name.as_encoded_bytes().chunk_by(|one, other| one.is_ascii_digit() == other.is_ascii_digit());
    let key = |run: &[u8]| {
        let run = &run[run.iter().take_while(|&&byte| byte == b'0').count()..];
        (if run.iter().all(u8::is_ascii_digit) { run.len() } else { usize::MAX }, run.to_vec())
    };
    runs.map(key).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_come_in_the_order_of_their_numbers_and_strangers_are_refused() {
        let folder = tempfile::tempdir().unwrap();
        let add = |name| std::fs::write(folder.path().join(name), "").unwrap();
        ["part.10.csv", "part.2.csv", "part.0.csv", "_SUCCESS", ".part.2.csv.crc"].into_iter().for_each(add);
        let expected = ["part.0.csv", "part.2.csv", "part.10.csv"].map(|name| folder.path().join(name));
        assert_eq!(parts(folder.path()).unwrap(), expected);
        add("README.md");
        assert!(parts(folder.path()).unwrap_err().to_string().contains("different kinds"));
    }

    #[test]
    fn what_a_folder_says_of_its_parts_must_hold() {
        for (others, reason) in [
            (
                &[(".ipynb_checkpoints/x", ""), ("__MACOSX/x", ""), ("._SUCCESS.crc", ""), ("_metadata", "")]
                    [..],
                None,
            ),
            (
                &[
                    ("_started_7", ""),
                    ("_committed_7", r#"{"added":["p-tid-7-0","p-tid-7-1"],"removed":["q"]}"#),
                ],
                None,
            ),
            (&[("_delta_log/0.json", "")], Some("_delta_log")),
            (&[(".hoodie/x", "")], Some(".hoodie")),
            (&[("_spark_metadata/0", "")], Some("_spark_metadata")),
            (&[("_temporary/0", "")], Some("has not finished")),
            (&[("_started_7", "")], Some("has not finished")),
            (
                &[(".p-tid-7-0.crc", ""), (".p-tid-7-1.crc", ""), (".p-tid-7-2.crc", "")],
                Some("lacks the part p-tid-7-2"),
            ),
            (&[("_committed_7", r#"{"added":["p-tid-7-2"]}"#)], Some("lacks the part p-tid-7-2")),
            (&[("_committed_8", r#"{"removed":["p-tid-7-0"]}"#)], Some("p-tid-7-0 is no part")),
        ] {
            let folder = tempfile::tempdir().unwrap();
            for (name, text) in [("p-tid-7-0", ""), ("p-tid-7-1", "")].iter().chain(others) {
                let path = folder.path().join(name);
                std::fs::create_dir_all(path.parent().unwrap()).unwrap();
                std::fs::write(path, text).unwrap();
            }
            match (parts(folder.path()), reason) {
                (Ok(found), None) => assert_eq!(found.len(), 2),
                (Err(error), Some(reason)) => assert!(error.to_string().contains(reason), "{error}"),
                (found, _) => panic!("{others:?} gave {found:?}"),
            }
        }
    }
}
