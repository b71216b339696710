//! Follows a local cluster's directory when it is moved.
//!
//! The old path may lead to another cluster by then, whose map and checkpoints this node must not take for its own.

use farline_config::ClusterName;
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// A directory, wherever it goes.
pub struct Followed {
    first_path: PathBuf,
    handle: File,
}

impl Followed {
    fn open(path: &Path) -> io::Result<Followed> {
        Ok(Followed { first_path: path.canonicalize()?, handle: File::open(path)? })
    }

    /// Where it is now. If it has been deleted or unmounted, whatever has taken its place will do.
    fn path(&self) -> PathBuf {
        let identity = |metadata: io::Result<Metadata>| metadata.ok().map(|it| (it.dev(), it.ino()));
        let leads_to_it = |path: &PathBuf| identity(path.metadata()) == identity(self.handle.metadata());
        let found = std::fs::read_link(format!("/proc/self/fd/{}", self.handle.as_raw_fd()));
        found.ok().filter(leads_to_it).unwrap_or_else(|| self.first_path.clone())
    }
}

/// A cluster's name, which changes if it is a directory and that is moved.
#[derive(Clone)]
pub enum Whereabouts {
    Fixed(ClusterName),
    Directory(Arc<Followed>),
}

impl Whereabouts {
    pub fn of(cluster: &ClusterName) -> io::Result<Whereabouts> {
        Ok(match cluster {
            ClusterName::Directory(path) => Whereabouts::Directory(Arc::new(Followed::open(path)?)),
            ClusterName::Etcd { .. } => Whereabouts::Fixed(cluster.clone()),
        })
    }

    pub fn name(&self) -> ClusterName {
        match self {
            Whereabouts::Fixed(name) => name.clone(),
            Whereabouts::Directory(directory) => ClusterName::Directory(directory.path()),
        }
    }
}

/// A folder that moves with the cluster's directory if it is inside that. Any other is where its path leads, since that
/// is where the node will look for it when it is next started.
pub struct Place {
    inside: Option<Arc<Followed>>,
    path: PathBuf,
}

impl Place {
    pub fn of(path: &Path, cluster: &Whereabouts) -> io::Result<Place> {
        let path = std::path::absolute(path)?;
        if let Whereabouts::Directory(directory) = cluster {
            // There may be links above the cluster's directory, and below it.
            let is_cluster = |above: &&Path| above.canonicalize().is_ok_and(|it| it == directory.path());
            if let Some(rest) =
                path.ancestors().find(is_cluster).and_then(|above| path.strip_prefix(above).ok())
            {
                return Ok(Place { inside: Some(Arc::clone(directory)), path: rest.to_owned() });
            }
        }
        Ok(Place { inside: None, path })
    }

    pub fn path(&self) -> PathBuf {
        self.inside.as_ref().map_or_else(|| self.path.clone(), |directory| directory.path().join(&self.path))
    }
}
