//! A part's files as its workers are to find them, and the digest by which a run knows them again.

use std::ffi::OsString;
use std::fs::File;
use std::hash::Hasher;
use std::io::{self, BufRead, BufReader};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::Layout;
use super::aside::ReadAside;
use crate::Check;

/// A file, or a folder of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Files {
    /// As the user gave it, and as any process can open it.
    name: OsString,
    path: OsString,
    pub layout: Layout,
    /// Of the contents and the layout.
    pub digest: u64,
}

impl Files {
    /// A pipe can be read only once, and by one process. So it is copied to a file, which lasts while the second result is held.
    pub fn find(name: &Path, layout: Layout, check: Check) -> Result<(Self, Option<File>)> {
        let (path, copy) = match name.canonicalize() {
            Ok(path) if path.is_file() || path.is_dir() => (path, None),
            _ => {
                let mut copy = tempfile::tempfile().context("cannot make a temporary file")?;
                io::copy(&mut ReadAside::start(name, check)?, &mut copy)
                    .with_context(|| format!("cannot copy {} to a temporary file", name.display()))?;
                (format!("/proc/{}/fd/{}", std::process::id(), copy.as_raw_fd()).into(), Some(copy))
            }
        };
        let files = Self { name: name.into(), path: path.into(), layout, digest: 0 };
        Ok((Self { digest: files.digest_now(check)?, ..files }, copy))
    }

    pub fn name(&self) -> PathBuf {
        self.name.clone().into()
    }

    /// Each file's name for messages, and its path.
    pub fn each(&self) -> Result<Vec<(PathBuf, PathBuf)>> {
        let with_name = |path: PathBuf| match path.file_name().filter(|_| path != self.path) {
            Some(last) => (self.name().join(last), path),
            None => (self.name(), path),
        };
        Ok(farline_files::parts(self.path.as_ref())?.into_iter().map(with_name).collect())
    }

    /// Whether this machine has the same files under the same path.
    pub fn are_here(&self, check: Check) -> bool {
        let path = Path::new(&self.path);
        (path.is_file() || path.is_dir()) && self.digest_now(check).is_ok_and(|digest| digest == self.digest)
    }

    fn digest_now(&self, check: Check) -> Result<u64> {
        let mut digest = XxHash3_64::oneshot(&postcard::to_stdvec(&self.layout)?);
        for (name, path) in self.each()? {
            let mut hasher = XxHash3_64::with_seed(digest);
            let mut input = BufReader::with_capacity(1 << 16, ReadAside::start(&path, check)?);
            while let bytes @ [_, ..] =
                input.fill_buf().with_context(|| format!("cannot read {}", name.display()))?
            {
                hasher.write(bytes);
                let length = bytes.len();
                input.consume(length);
            }
            digest = hasher.finish();
        }
        Ok(digest)
    }
}
