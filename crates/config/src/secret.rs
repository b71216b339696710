//! The cluster's secret: 32 random bytes, in hexadecimal, in a file that only its owner can read.
//!
//! It never goes into etcd, which is often open to the whole network.

use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use crate::{ClusterName, DRAFT_PREFIX, Error, Mark};

// It lets a service or a job keep the secret outside a home directory. It is unset because one user's programs all
// find the usual place. Set it when nodes and clients share no home. It changes no speed, and nothing was measured;
// journal/tls.md says what is derived from the secret.
/// The environment variable that names the secret's file for an etcd cluster.
pub const SECRET_FILE_VARIABLE: &str = "FARLINE_SECRET_FILE";

/// More than a secret with any likely white space, so that a wrong path to a huge file costs nothing.
const FILE_BYTES_MAX: u64 = 256;

impl ClusterName {
    /// Where this machine keeps the cluster's secret.
    pub fn secret_path(&self) -> Result<PathBuf, Error> {
        match (self, std::env::var_os(SECRET_FILE_VARIABLE)) {
            (Self::Directory(directory), _) => Ok(directory.join("secret")),
            (Self::Etcd { .. }, Some(path)) => {
                std::path::absolute(&path).map_err(|cause| Error::file(path.as_ref(), cause))
            }
            (Self::Etcd { name, .. }, None) => {
                Ok(std::env::home_dir().ok_or(Error::NoHome)?.join(format!(".config/farline/{name}.secret")))
            }
        }
    }

    /// Reads the secret. A file that is open to other users is refused, and so is a secret that does not fit the name's mark.
    pub fn secret(&self) -> Result<[u8; 32], Error> {
        let path = self.secret_path()?;
        let failed = |cause| Error::file(&path, cause);
        let file = File::open(&path).map_err(|cause| match (cause.kind(), self) {
            (ErrorKind::NotFound, Self::Directory(directory)) => Error::NoCluster(directory.clone()),
            (ErrorKind::NotFound, Self::Etcd { .. }) => Error::NoSecret(path.clone()),
            _ => failed(cause),
        })?;
        let mode = file.metadata().map_err(failed)?.permissions().mode() & 0o777;
        if mode & 0o077 != 0 {
            return Err(Error::ExposedSecret { path, mode });
        }
        let mut text = Vec::new();
        file.take(FILE_BYTES_MAX).read_to_end(&mut text).map_err(failed)?;
        let secret = hex::FromHex::from_hex(text.trim_ascii()).map_err(|_| Error::BadSecret(path.clone()))?;
        if self.mark().is_some_and(|mark| mark != Mark::of(&secret)) {
            return Err(Error::OtherSecret { name: self.to_string(), path });
        }
        Ok(secret)
    }

    /// Makes a new secret and returns it. One that exists is never replaced. A directory cluster's
    /// directory must exist already.
    pub fn create_secret(&self) -> Result<[u8; 32], Error> {
        let (path, mut secret) = (self.secret_path()?, [0; 32]);
        getrandom::fill(&mut secret)
            .map_err(|error| Error::file(&path, io::Error::other(error.to_string())))?;
        self.keep_secret(secret).map(|()| secret)
    }

    /// The same for a secret that another machine has made.
    pub fn keep_secret(&self, secret: [u8; 32]) -> Result<(), Error> {
        let path = self.secret_path()?;
        let (parent, must_last) = (path.parent().unwrap_or(&path), matches!(self, Self::Etcd { .. }));
        if must_last {
            let made = DirBuilder::new().recursive(true).mode(0o700).create(parent);
            made.map_err(|cause| Error::file(parent, cause))?;
        }
        let write = || {
            let file = draft(parent, &format!("{}\n", hex::encode(secret)))?.persist_noclobber(&path)?;
            if must_last { file.sync_all().and_then(|()| File::open(parent)?.sync_all()) } else { Ok(()) }
        };
        write().map_err(|cause| match cause.kind() {
            ErrorKind::AlreadyExists => Error::SecretExists(path.clone()),
            _ => Error::file(&path, cause),
        })
    }
}

/// A temporary file is born with mode 0600, and gets its name only when it is whole.
pub(crate) fn draft(parent: &Path, text: &str) -> io::Result<tempfile::NamedTempFile> {
    let mut file = tempfile::Builder::new().prefix(DRAFT_PREFIX).tempfile_in(parent)?;
    file.write_all(text.as_bytes()).map(|()| file)
}

/// Replaces a file with one that only its owner can read, and that is whole after a power cut.
pub fn write_private(path: &Path, text: &str) -> Result<(), Error> {
    let parent = path.parent().unwrap_or(path);
    let write = || {
        let file = draft(parent, text)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(parent)?.sync_all()
    };
    write().map_err(|cause| Error::file(path, cause))
}
