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

/// Whether its inode has changed since its cluster was made, and whether its path has.
fn changes(directory: &Path) -> [bool; 2] {
    let [here, there] =
        [place_of(directory), fs::read_to_string(directory.join(PLACE_FILE))].map(Result::unwrap_or_default);
    let places = here.split_once(' ').zip(there.split_once(' '));
    places.map_or([false; 2], |(here, there)| [here.0 != there.0, here.1 != there.1])
}

/// Moving or mounting a directory changes at most one of its inode and its path. In doubt it is the original.
pub fn is_copy(directory: &Path) -> bool {
    changes(directory) == [true; 2]
}

/// The same, but in doubt it is a copy. One may have been put where the original was before that was moved.
pub fn may_be_copy(directory: &Path) -> bool {
    let [has_another_inode, _] = changes(directory);
    has_another_inode
}
