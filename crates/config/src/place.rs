//! Tells a cluster's directory from a copy of it, which names the original's processes and addresses.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

/// The file that says where the directory was when its cluster was made: its inode, and its path.
pub const PLACE_FILE: &str = "farline-place";

fn place_of(directory: &Path) -> io::Result<String> {
    Ok(format!("{} {:?}\n", fs::metadata(directory)?.ino(), directory.canonicalize()?))
}

/// Makes this directory the original.
pub fn record_place(directory: &Path) -> io::Result<()> {
    fs::write(directory.join(PLACE_FILE), place_of(directory)?)
}

/// Moving or mounting a directory changes at most one of its inode and its path. In doubt it is the original.
pub fn is_copy(directory: &Path) -> bool {
    let [here, there] =
        [place_of(directory), fs::read_to_string(directory.join(PLACE_FILE))].map(Result::unwrap_or_default);
    let places = here.split_once(' ').zip(there.split_once(' '));
    places.is_some_and(|(here, there)| here.0 != there.0 && here.1 != there.1)
}
