//! A folder that holds one table in several files, as Spark, Dask and Arrow write it.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

/// The files of a folder, in the order of their names and with `2` before `10`; or else `path` alone. Names that begin
/// with `_` or `.` are left out, as they are by those programs.
pub fn parts(path: &Path) -> Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    ensure!(
        !path.join("_temporary").exists(),
        "{} holds a folder _temporary, so the job that writes it has not finished",
        path.display()
    );
    let entries = path.read_dir().and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let mut entries = entries.with_context(|| format!("cannot list {}", path.display()))?;
    entries.retain(|entry| !matches!(entry.file_name().as_encoded_bytes(), [b'_' | b'.', ..]));
    entries.sort_by_cached_key(|entry| (order(&entry.file_name()), entry.file_name()));
    let files = Vec::from_iter(entries.iter().map(std::fs::DirEntry::path));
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
    Ok(files)
}

/// That of `part.7` is a number, and says nothing of its kind.
fn ending(file: &Path) -> Option<&OsStr> {
    file.extension().filter(|ending| !ending.as_encoded_bytes().iter().all(u8::is_ascii_digit))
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
}
