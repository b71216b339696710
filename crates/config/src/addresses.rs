//! Where a cluster's nodes were last seen, kept beside its secret so that a new client can find them while
//! etcd is down. They are only places to ask: the nodes themselves say which map is in force.

use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;

use crate::ClusterName;

impl ClusterName {
    /// What [`remember_addresses`](Self::remember_addresses) last kept on this machine, if anything.
    pub fn remembered_addresses(&self) -> Vec<SocketAddr> {
        let text = self.addresses_path().and_then(|path| std::fs::read_to_string(path).ok());
        let lines = text.as_ref().and_then(|text| text.strip_prefix(&format!("{self}\n")));
        lines.into_iter().flat_map(str::lines).filter_map(|line| line.parse().ok()).collect()
    }

    /// Keeps these for a cluster in etcd, unless the secret's folder cannot be written.
    pub fn remember_addresses(&self, addresses: &[SocketAddr]) {
        if let Some(path) = self.addresses_path().filter(|_| self.remembered_addresses() != addresses)
            && let Some(Ok(mut draft)) = path.parent().map(tempfile::NamedTempFile::new_in)
        {
            let lines: String = addresses.iter().map(|address| format!("{address}\n")).collect();
            let _ = write!(draft, "{self}\n{lines}").map(|()| draft.persist(&path));
        }
    }

    fn addresses_path(&self) -> Option<PathBuf> {
        let secret = self.secret_path().ok().filter(|_| matches!(self, Self::Etcd { .. }))?;
        Some(secret.with_added_extension("nodes"))
    }
}
