//! Tells a cluster's directory from a copy of it, which names the original's processes and addresses.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;
use std::{fs, io};

/// The file that says where the directory was when its cluster was made. Its first line has the inode and the path. The
/// next has the device, and a third the time of birth if the file system keeps that. Release 0.2.0 wrote only the first.
pub const PLACE_FILE: &str = "farline-place";

fn place_of(directory: &Path) -> io::Result<String> {
    let found = fs::metadata(directory)?;
    let birth = found.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let birth = birth.map(|it| format!("{}\n", it.as_nanos())).unwrap_or_default();
    Ok(format!("{} {:?}\n{}\n{birth}", found.ino(), directory.canonicalize()?, found.dev()))
}

/// Makes this directory the original.
pub fn record_place(directory: &Path) -> io::Result<()> {
    fs::write(directory.join(PLACE_FILE), place_of(directory)?)
}

/// In doubt it is the original.
pub fn is_copy(directory: &Path) -> bool {
    let [here, there] =
        [place_of(directory), fs::read_to_string(directory.join(PLACE_FILE))].map(Result::unwrap_or_default);
    are_apart(&here, &there)
}

/// A directory that is moved keeps its inode and its device. One that is mounted anew keeps its path and its birth.
fn are_apart(one: &str, other: &str) -> bool {
    let [one, other] = [one, other].map(|place| place.replacen(' ', "\n", 1));
    let mut changes = one.lines().zip(other.lines()).map(|(one, other)| one != other);
    let [inode, path, device, birth] = std::array::from_fn(|_| changes.next().unwrap_or(false));
    (inode || device) && (path || birth)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_copy_is_told_from_a_directory_that_was_moved_or_mounted_anew() {
        for (what, place, is_copy) in [
            ("moved", "7 /b\n1\n50\n", false),
            ("mounted anew", "8 /a\n2\n50\n", false),
            ("mounted anew, with no birth", "8 /a\n2\n", false),
            ("moved, as 0.2.0 wrote it", "7 /b\n", false),
            ("copied, as 0.2.0 wrote it", "8 /b\n", true),
            ("copied to where it was", "8 /a\n1\n60\n", true),
            ("in a snapshot of the file system", "7 /b\n2\n50\n", true),
        ] {
            assert_eq!(super::are_apart("7 /a\n1\n50\n", place), is_copy, "{what}");
        }
    }
}
