//! The small files that go with a result. They are hidden, so that `cat out*` takes only communities.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

pub fn beside(file: &Path, ending: &str) -> PathBuf {
    let mut name = OsString::from(".");
    name.extend([file.file_name().unwrap_or_default(), ".".as_ref(), ending.as_ref()]);
    file.with_file_name(name)
}

/// Whether an error shows that there is no such file. A result's name may leave no room for another ending.
pub fn is_absent(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidFilename)
}

pub fn remove(path: &Path) -> io::Result<()> {
    std::fs::remove_file(path).or_else(|error| if is_absent(&error) { Ok(()) } else { Err(error) })
}
