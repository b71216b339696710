//! What can go wrong in finding a cluster.

use std::io;
use std::path::{Path, PathBuf};

use crate::SECRET_FILE_VARIABLE;

/// A failure to parse a cluster's name, to get its secret or to use its configuration store.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The text names no cluster.
    #[error(
        "{name:?} is not a cluster's name (a directory, or etcd://host:port,.../name, or the same with farline://): {reason}"
    )]
    BadName {
        /// The text as it was given.
        name: String,
        /// What is wrong with it.
        reason: String,
    },
    /// The cluster's directory was never made, or has been removed.
    #[error("there is no cluster at {0}; `farline up --cluster {0}` starts one")]
    NoCluster(PathBuf),
    /// A file could not be used.
    #[error("{path}: {cause}")]
    File {
        /// The file or directory.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// Another user controls a folder, or the way to it.
    #[error("{path} is not safe to use, since {reason}")]
    ForeignFolder {
        /// The folder, or something in it or above it.
        path: PathBuf,
        /// What is wrong with that.
        reason: &'static str,
    },
    /// No endpoint of etcd gave a usable response.
    #[error("no response from etcd: {0}")]
    Etcd(String),
    /// The value in etcd does not prove the secret.
    #[error(
        "the map in etcd does not prove this machine's secret: it is of a cluster with another secret or of an earlier \
         release, or somebody else has written it. If the secret is right and no node of another release runs, delete the \
         cluster's keys under /farline/ in etcd, and any members that run put their map back"
    )]
    Unproven,
    /// The environment's settings for TLS are unusable.
    #[error("{0}")]
    Tls(String),
    /// The secret's file is missing.
    #[error(
        "the cluster's secret is not at {0}; for an etcd cluster, make it once with `farline secret` and \
         copy it to every machine ({SECRET_FILE_VARIABLE} names another place)"
    )]
    NoSecret(PathBuf),
    /// There is no default place for the secret.
    #[error("there is no home directory to keep the cluster's secret in; set {SECRET_FILE_VARIABLE}")]
    NoHome,
    /// Someone other than its owner could read or replace the secret.
    #[error(
        "the cluster's secret at {path} is open to other users (mode {mode:03o}); run `chmod 600 {path}`"
    )]
    ExposedSecret {
        /// The secret's file.
        path: PathBuf,
        /// Its permission bits.
        mode: u32,
    },
    /// The secret's file holds something else.
    #[error("{0} does not hold a cluster's secret, which is 64 hexadecimal digits")]
    BadSecret(PathBuf),
    /// The secret's file is that of another cluster with the same last word in its name.
    #[error(
        "the secret at {path} is of another cluster than {name}; copy that one's secret to another file, and name it in \
         {SECRET_FILE_VARIABLE}"
    )]
    OtherSecret {
        /// The name as it was given.
        name: String,
        /// The secret's file.
        path: PathBuf,
    },
    /// A name without a mark cannot be shown to mean the cluster whose secret this machine has.
    #[error(
        "{name} may be another cluster than the one whose secret is at {path}, since {reason}. If you mean that one, call \
         it {own}. Otherwise name the other cluster's secret in {SECRET_FILE_VARIABLE}"
    )]
    DoubtfulName {
        /// The name as it was given.
        name: String,
        /// The secret's file.
        path: PathBuf,
        /// What was found at its addresses.
        reason: String,
        /// The name of the secret's cluster.
        own: String,
    },
    /// A secret is never replaced, since that would lock out the running cluster.
    #[error("there is already a secret at {0}")]
    SecretExists(PathBuf),
}

impl Error {
    pub(crate) fn file(path: &Path, cause: io::Error) -> Self {
        Self::File { path: path.to_owned(), cause }
    }
}
