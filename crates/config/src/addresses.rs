//! Where a cluster's nodes were last seen, so that a new client can find them while etcd is down. They are only
//! places to ask: the nodes themselves say which map is in force. The members of a guarded etcd are kept likewise.
//!
//! They are kept beside the secret, or else in the user's cache, since the secret's folder may be read-only.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use once_cell::race::OnceBox;

use crate::{ClusterName, Past, write_private};

static LAST_PLACE: OnceBox<PathBuf> = OnceBox::new();

/// Gives this process a further folder to keep addresses in, for when its home directory is full or read-only.
pub fn also_remember_in(folder: PathBuf) {
    let _the_first_counts = LAST_PLACE.set(Box::new(folder));
}

impl ClusterName {
    /// What [`remember_addresses`](Self::remember_addresses) last kept on this machine, if anything.
    pub fn remembered_addresses(&self) -> Vec<SocketAddr> {
        self.recall("nodes", &self.heading_of_nodes()).iter().filter_map(|line| line.parse().ok()).collect()
    }

    /// Keeps these for a cluster in etcd, unless neither folder can be written.
    pub fn remember_addresses(&self, addresses: &[SocketAddr]) {
        if self.remembered_addresses() != addresses {
            self.remember("nodes", &self.heading_of_nodes(), addresses, |path, text| {
                let mut draft = tempfile::NamedTempFile::new_in(path.parent()?).ok()?;
                io::Write::write_all(&mut draft, text.as_bytes()).ok()?;
                draft.persist(path).ok().map(drop)
            });
        }
    }

    /// Where the members of etcd are remembered, each of a cluster's many names gets its mark without asking them.
    fn heading_of_nodes(&self) -> String {
        let mark = self.mark().filter(|_| !self.remembered_endpoints().is_empty());
        mark.map_or_else(|| self.with_mark(None).to_string(), |mark| mark.to_string())
    }

    /// Where to ask etcd. The members of a guarded one may have changed since its name was written down. But those
    /// that this machine remembers are of its secret's cluster, so they count only once the name is [known](Self::identified) to mean that.
    pub fn endpoints(&self) -> Vec<String> {
        let named = self.named_endpoints();
        let known = if self.mark().is_some() { self.remembered_endpoints() } else { Vec::new() };
        known.iter().chain(named.iter().filter(|it| !known.contains(it))).cloned().collect()
    }

    /// The same cluster, by all the members that its etcd is known to have. That name needs no one machine.
    pub fn in_full(&self) -> ClusterName {
        match self.remembered_endpoints() {
            endpoints if endpoints.is_empty() || self.mark().is_none() => self.clone(),
            endpoints => Self::Etcd {
                endpoints,
                name: self.name_on_links().into(),
                is_guarded: true,
                mark: self.mark(),
            },
        }
    }

    /// Keeps the members of a guarded etcd, through a power cut too.
    pub fn remember_endpoints(&self, endpoints: &[String]) {
        if self.remembered_endpoints() != endpoints {
            self.remember("etcd", self.name_on_links(), endpoints, |path, text| {
                write_private(path, text).ok()
            });
        }
    }

    /// What [`remember_endpoints`](Self::remember_endpoints) last kept on this machine, if anything.
    pub fn remembered_endpoints(&self) -> Vec<String> {
        if self.is_guarded() { self.recall("etcd", self.name_on_links()) } else { Vec::new() }
    }

    /// Keeps the past of a guarded etcd, under the name's mark.
    pub fn remember_past(&self, past: &Past) {
        if let Some(mark) = self.mark().filter(|_| self.remembered_past().as_ref() != Some(past)) {
            self.remember("past", &mark.to_string(), &[serde_json::json!(past)], |path, text| {
                write_private(path, text).ok()
            });
        }
    }

    /// What [`remember_past`](Self::remember_past) last kept on this machine, if anything.
    pub(crate) fn remembered_past(&self) -> Option<Past> {
        serde_json::from_str(self.recall("past", &self.mark()?.to_string()).first()?).ok()
    }

    /// The lines of the latest file of this kind that has this heading.
    pub(crate) fn recall(&self, kind: &str, heading: &str) -> Vec<String> {
        let read = |path: PathBuf| {
            let lines = fs::read_to_string(&path).ok()?.strip_prefix(&format!("{heading}\n"))?.to_owned();
            Some((path.metadata().ok()?.modified().ok()?, lines))
        };
        let (_, lines) = self.addresses_paths(kind).into_iter().filter_map(read).max().unzip();
        lines.iter().flat_map(|lines| lines.lines()).map(String::from).collect()
    }

    pub(crate) fn remember(
        &self,
        kind: &str,
        heading: &str,
        lines: &[impl ToString],
        write: impl Fn(&Path, &str) -> Option<()>,
    ) {
        let text =
            format!("{heading}\n{}", String::from_iter(lines.iter().map(|line| line.to_string() + "\n")));
        let paths = self.addresses_paths(kind);
        paths
            .iter()
            .find_map(|path| fs::create_dir_all(path.parent()?).ok().and_then(|()| write(path, &text)));
    }

    /// systemd names a unit's cache in `CACHE_DIRECTORY`.
    pub(crate) fn addresses_paths(&self, kind: &str) -> Vec<PathBuf> {
        let Self::Etcd { name, .. } = self else { return Vec::new() };
        let variable = |name| env::var_os(name).map(PathBuf::from).filter(|path| path.is_absolute());
        let users = variable("XDG_CACHE_HOME").or_else(|| Some(env::home_dir()?.join(".cache")));
        let cache = variable("CACHE_DIRECTORY").or_else(|| Some(users?.join("farline")));
        let beside_secret = self.secret_path().ok().map(|secret| secret.with_added_extension(kind));
        let caches = cache.iter().chain(LAST_PLACE.get());
        beside_secret.into_iter().chain(caches.map(|cache| cache.join(format!("{name}.{kind}")))).collect()
    }
}
