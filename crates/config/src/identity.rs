//! Which cluster a `farline://` name means.
//!
//! A machine finds the secret, and the members that it remembers, by the name's last word, which many clusters share.
//! Addresses pass from one cluster to another too. So a printed name ends in a [`Mark`] of the secret, which settles the
//! matter. A name without one is judged by its addresses: by what answers there, and by the cluster's [`Past`].

use std::collections::BTreeSet;
use std::fmt;
use std::net::{SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::members::{Members, at_once, number};
use crate::{ClusterName, Error};

/// How long the addresses in a name have to answer. The second wait is made only if the name would else be refused.
const WAITS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(3)];
const REMOVED_MAX: usize = 256;

/// Tells one secret from another, and reveals nothing of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark([u8; 4]);

impl Mark {
    /// The first half of the [fingerprint](Self::fingerprint).
    pub fn of(secret: &[u8; 32]) -> Mark {
        Mark::in_fingerprint(&Mark::fingerprint(secret)).expect("that is hexadecimal")
    }

    /// What `farline start` keeps of the secret in a machine's folder.
    pub fn fingerprint(secret: &[u8; 32]) -> String {
        hex::encode(&blake3::derive_key("farline plan 1", secret)[..8])
    }

    /// That of the secret with this fingerprint.
    pub fn in_fingerprint(fingerprint: &str) -> Option<Mark> {
        fingerprint.get(..8)?.parse().ok()
    }
}

impl FromStr for Mark {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Mark, Self::Err> {
        hex::FromHex::from_hex(text).map(Mark).map_err(|_| "eight hexadecimal digits must follow the '@'")
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// Where a guarded etcd has ever been reached.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Past {
    /// Those of its members, present and former.
    pub endpoints: BTreeSet<String>,
    /// That of the member with which it was founded, if that was recorded.
    pub first: Option<String>,
    /// Whether they have been recorded since it was founded.
    pub is_whole: bool,
    /// etcd's own number for it, which comes of its first member's address.
    pub cluster_id: u64,
    /// Whether it has had three members at once.
    pub has_grown: bool,
    /// The ids of the members that it has removed, oldest first. One that answers has been started from an old copy of its data.
    pub removed: Vec<u64>,
}

impl Past {
    /// Enters those of the `former` members that are not among the `present` ones.
    pub fn note_removals(&mut self, former: impl Iterator<Item = u64>, present: &[u64]) {
        self.removed.extend(former);
        self.removed.retain(|id| !present.contains(id));
        // Copies are likeliest to be of the first days, or of the last.
        while self.removed.len() > REMOVED_MAX {
            self.removed.remove(REMOVED_MAX / 2);
        }
    }

    /// Whether this answer comes from a member that has been removed.
    pub(crate) fn disowns(&self, answer: &Value) -> bool {
        number(&answer["header"]["member_id"]).is_some_and(|id| self.removed.contains(&id))
    }

    fn includes(&self, endpoint: &str) -> bool {
        self.endpoints.contains(endpoint) || self.began_at(endpoint)
    }

    pub(crate) fn first_endpoint(&self) -> Option<&String> {
        self.first.as_ref().or_else(|| self.endpoints.iter().find(|it| self.began_at(it)))
    }

    fn began_at(&self, endpoint: &str) -> bool {
        endpoint.parse().is_ok_and(|mut peer: SocketAddr| {
            peer.set_port(peer.port().wrapping_add(1));
            cluster_id(etcd_id(format!("https://{peer}etcd-cluster").as_bytes())) == self.cluster_id
        })
    }
}

/// As etcd makes them. The first member's is of its peer address and the default token.
fn etcd_id(bytes: &[u8]) -> u64 {
    let hash = digest(&SHA1_FOR_LEGACY_USE_ONLY, bytes);
    u64::from_be_bytes(*hash.as_ref().first_chunk().expect("it has twenty bytes"))
}

fn cluster_id(first_member: u64) -> u64 {
    etcd_id(&first_member.to_be_bytes())
}

/// Whether this answer comes from the member with which its etcd was founded.
pub(crate) fn is_from_first_member(answer: &Value) -> bool {
    number(&answer["header"]["member_id"]).map(cluster_id) == number(&answer["header"]["cluster_id"])
}

/// What answers at an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Occupant {
    Ours,
    Foreign,
    Nobody,
}

/// What speaks for and against one address of a name.
#[derive(Clone, Copy, Debug)]
struct Evidence {
    occupant: Occupant,
    /// Whether it is known to have been that of a member.
    was_ours: bool,
}

/// Whether a name with these addresses means the cluster of this machine's secret.
fn means_ours(addresses: &[Evidence], is_past_whole: bool) -> bool {
    let count = |occupant: Occupant| addresses.iter().filter(|it| it.occupant == occupant).count();
    let (ours, foreign) = (count(Occupant::Ours), count(Occupant::Foreign));
    let known = addresses.iter().filter(|it| it.was_ours).count();
    if foreign > 0 {
        // A machine has gone from one of the two clusters to the other.
        ours > 0 && (known == addresses.len() || (!is_past_whole && ours > foreign))
    } else {
        ours > 0 || known == addresses.len() || (!is_past_whole && known > 0)
    }
}

impl ClusterName {
    /// The mark that it ends in, if any.
    pub fn mark(&self) -> Option<Mark> {
        match self {
            Self::Directory(_) => None,
            Self::Etcd { mark, .. } => *mark,
        }
    }

    /// The same name with another mark, or with none. Only a guarded cluster's has one.
    pub fn with_mark(&self, new: Option<Mark>) -> ClusterName {
        let mut name = self.clone();
        if let Self::Etcd { mark, is_guarded: true, .. } = &mut name {
            *mark = new;
        }
        name
    }

    /// Gives a guarded cluster's name the mark of this machine's secret, or fails if it may mean another cluster. It stays
    /// without a mark if nothing answers and nothing is remembered, and then leads to its own addresses alone.
    pub fn identified(&self) -> Result<ClusterName, Error> {
        if !self.is_guarded() {
            return Ok(self.clone());
        }
        let own = self.with_mark(Some(Mark::of(&self.secret()?)));
        if self.mark().is_some() {
            return Ok(own);
        }
        let (named, present) = (self.named_endpoints(), self.remembered_endpoints());
        let (past, line_to) = (own.remembered_past().unwrap_or_default(), Members::new(self).lines());
        let mut reason =
            "none of its addresses answers, and that cluster is not known to have had them".into();
        for wait in WAITS {
            let evidence = at_once(named, |endpoint| {
                let resolved = endpoint.to_socket_addrs().into_iter().flatten().map(|it| it.to_string());
                let was_ours =
                    resolved.chain([endpoint.clone()]).any(|it| past.includes(&it) || present.contains(&it));
                let occupant = match line_to(endpoint, wait).read_locally() {
                    Ok(_) => Occupant::Ours,
                    Err(failure) if failure.is_foreign => Occupant::Foreign,
                    Err(_) => Occupant::Nobody,
                };
                Evidence { occupant, was_ours }
            });
            if means_ours(&evidence, past.is_whole) {
                return Ok(own);
            } else if let Some(index) = evidence.iter().position(|it| it.occupant == Occupant::Foreign) {
                reason = format!("what answers at {} has another secret", named[index]);
                break;
            } else if present.is_empty() {
                return Ok(self.clone());
            }
        }
        let (name, own) = (self.to_string(), own.in_full().to_string());
        let path = self.secret_path()?;
        Err(if present.is_empty() {
            Error::OtherSecret { name, path }
        } else {
            Error::DoubtfulName { name, path, reason, own }
        })
    }

    /// Whether it can mean only the cluster whose secret it leads to.
    pub fn is_identified(&self) -> bool {
        !self.is_guarded() || self.mark().is_some()
    }

    /// What this machine remembers of its etcd.
    pub(crate) fn past(&self) -> Arc<Past> {
        self.remembered_past().unwrap_or_default().into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// At each address answers ours (`o`), a foreign one (`f`) or nobody (`n`). A capital was a member's.
    fn evidence(letters: &str) -> Vec<Evidence> {
        let one = |letter: char| Evidence {
            occupant: match letter.to_ascii_lowercase() {
                'o' => Occupant::Ours,
                'f' => Occupant::Foreign,
                _ => Occupant::Nobody,
            },
            was_ours: letter.is_uppercase(),
        };
        letters.chars().map(one).collect()
    }

    #[test]
    fn a_name_is_judged_by_what_answers_and_by_who_has_been_a_member() {
        for (letters, with_whole_past, with_part) in [
            ("fff", false, false),
            ("nnn", false, false),
            ("NNN", true, true),
            ("onn", true, true),
            // The first machine has founded another cluster, whose name is the same.
            ("F", false, false),
            ("Fff", false, false),
            // One of its machines has gone to another cluster, or has come from one.
            ("FOO", true, true),
            ("Off", false, false),
            ("Ofn", false, false),
            ("foo", false, true),
            ("Nnn", false, true),
        ] {
            let found = [true, false].map(|is_whole| means_ours(&evidence(letters), is_whole));
            assert_eq!(found, [with_whole_past, with_part], "{letters}");
        }
    }
}
