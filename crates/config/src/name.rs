//! A cluster's name: a directory, or a key in etcd.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use crate::directory::Directory;
use crate::etcd::Etcd;
use crate::{Backend, ConfigStore, Error, Mark};

/// Where a cluster keeps its map.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClusterName {
    /// A cluster on one machine.
    Directory(PathBuf),
    /// A cluster on many machines, written `etcd://host:port,.../name`.
    Etcd {
        /// Members of the etcd cluster, each as `host:port`.
        endpoints: Vec<String>,
        /// Tells this cluster from others in the same etcd.
        name: String,
        /// Whether it is one that `farline start` runs for holders of the secret. It is then written `farline://`.
        is_guarded: bool,
        /// Tells a guarded cluster from others with the same name and addresses. It is written last, after an `@`.
        mark: Option<Mark>,
    },
}

impl ClusterName {
    /// The cluster's configuration store. Nothing is touched until it is used.
    pub fn config_store(&self) -> ConfigStore {
        ConfigStore(match self {
            Self::Directory(path) => Backend::Directory(Directory::new(path)),
            Self::Etcd { .. } => Backend::Etcd(Box::new(Etcd::new(self))),
        })
    }

    /// Whether its etcd is one that `farline start` runs.
    pub fn is_guarded(&self) -> bool {
        matches!(self, Self::Etcd { is_guarded: true, .. })
    }

    /// What its links prove beside the secret. A directory has a secret of its own and may have many paths, as an etcd
    /// has many addresses, so neither is part of this.
    pub fn name_on_links(&self) -> &str {
        match self {
            Self::Directory(_) => "",
            Self::Etcd { name, .. } => name,
        }
    }

    /// The members of etcd that are written in it, each as `host:port`.
    pub fn named_endpoints(&self) -> &[String] {
        match self {
            Self::Directory(_) => &[],
            Self::Etcd { endpoints, .. } => endpoints,
        }
    }

    fn parse(text: &str) -> Result<Self, String> {
        match text.split_once("://") {
            // Absolute, so that the name means the same to a child process and after a change of directory.
            None => std::path::absolute(text).map(Self::Directory).map_err(|error| error.to_string()),
            Some((scheme @ ("etcd" | "farline"), rest)) => {
                let (endpoints, name) = rest.split_once('/').unwrap_or((rest, ""));
                let (name, mark) = match name.split_once('@').filter(|_| scheme == "farline") {
                    Some((name, mark)) => (name, Some(mark.parse()?)),
                    None => (name, None),
                };
                let allowed = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
                if name.is_empty() || !name.chars().all(allowed) {
                    return Err("it must end in a name of letters, digits, '-', '_' and '.'".into());
                }
                let endpoints = endpoints.split(',').map(parse_endpoint).collect::<Result<_, _>>()?;
                Ok(Self::Etcd { endpoints, name: name.into(), is_guarded: scheme == "farline", mark })
            }
            Some((scheme, _)) => Err(format!("{scheme}:// is unknown")),
        }
    }
}

fn parse_endpoint(endpoint: &str) -> Result<String, String> {
    match endpoint.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(endpoint.into()),
        _ => Err(format!("{endpoint:?} is not host:port")),
    }
}

impl FromStr for ClusterName {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        Self::parse(text).map_err(|reason| Error::BadName { name: text.into(), reason })
    }
}

impl fmt::Display for ClusterName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(path) => path.display().fmt(formatter),
            Self::Etcd { endpoints, name, is_guarded, mark } => {
                let scheme = if *is_guarded { "farline" } else { "etcd" };
                write!(formatter, "{scheme}://{}/{name}", endpoints.join(","))?;
                mark.iter().try_for_each(|mark| write!(formatter, "@{mark}"))
            }
        }
    }
}
