//! Where a cluster's nodes were last seen, so that a new client can find them while etcd is down. They are only
//! places to ask: the nodes themselves say which map is in force.
//!
//! They are kept beside the secret, or else in the user's cache, since the secret's folder may be read-only.

use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{env, fs};

use crate::ClusterName;

impl ClusterName {
    /// What [`remember_addresses`](Self::remember_addresses) last kept on this machine, if anything.
    pub fn remembered_addresses(&self) -> Vec<SocketAddr> {
        let read = |path: PathBuf| {
            let lines = fs::read_to_string(&path).ok()?.strip_prefix(&format!("{self}\n"))?.to_owned();
            Some((path.metadata().ok()?.modified().ok()?, lines))
        };
        let (_, lines) = self.addresses_paths().into_iter().filter_map(read).max().unzip();
        lines.iter().flat_map(|lines| lines.lines()).filter_map(|line| line.parse().ok()).collect()
    }

    /// Keeps these for a cluster in etcd, unless neither folder can be written.
    pub fn remember_addresses(&self, addresses: &[SocketAddr]) {
        let write = |path: &Path| {
            let folder = path.parent().filter(|folder| fs::create_dir_all(folder).is_ok())?;
            let mut draft = tempfile::NamedTempFile::new_in(folder).ok()?;
            let lines: String = addresses.iter().map(|address| format!("{address}\n")).collect();
            write!(draft, "{self}\n{lines}").ok()?;
            draft.persist(path).ok()
        };
        if self.remembered_addresses() != addresses {
            self.addresses_paths().iter().find_map(|path| write(path));
        }
    }

    /// systemd names a unit's cache in `CACHE_DIRECTORY`.
    fn addresses_paths(&self) -> Vec<PathBuf> {
        let Self::Etcd { name, .. } = self else { return Vec::new() };
        let variable = |name| env::var_os(name).map(PathBuf::from).filter(|path| path.is_absolute());
        let users = variable("XDG_CACHE_HOME").or_else(|| Some(env::home_dir()?.join(".cache")));
        let cache = variable("CACHE_DIRECTORY").or_else(|| Some(users?.join("farline")));
        let beside_secret = self.secret_path().ok().map(|secret| secret.with_added_extension("nodes"));
        beside_secret.into_iter().chain(cache.map(|cache| cache.join(format!("{name}.nodes")))).collect()
    }
}
