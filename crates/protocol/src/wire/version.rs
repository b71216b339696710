//! The version of all that two processes must agree on, and how the configuration store's value carries it.
//!
//! Builds work together only if they agree on this version and on the fabric's. Every link's handshake
//! compares both. `fingerprint.rs` fails when something has changed and the version has not.

use crate::map::{Configuration, GivenUp, Map};
use crate::model::history::History;
use crate::model::ids::{CutNumber, Epoch};
use crate::model::stop::Bequest;
pub use crate::model::versions::Versions;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// The version of the messages, of the configuration store's value, and of the layouts in registered memory.
pub const PROTOCOL: u32 = 89;

/// This build's version, as in `0.2.0+14.63`. After the release come the versions of the fabric and of the protocol, so
/// two builds work together exactly if they agree from the `+` on.
pub fn version() -> String {
    format!("{}+{}.{PROTOCOL}", env!("CARGO_PKG_VERSION"), farline_verbs::VERSION)
}

const OURS: Versions = Versions { fabric: farline_verbs::VERSION, protocol: PROTOCOL };

/// The configuration store's value, in JSON.
#[derive(Serialize, Deserialize)]
struct Stored<T> {
    #[serde(flatten)]
    versions: Versions,
    /// The digest of the map, so that the value's first bytes show which that is.
    #[serde(default)]
    map: Option<String>,
    configuration: T,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    vacancy: Option<Vacancy>,
}

/// It is there from a stop until the next node starts, and lets a build of any version take over.
#[derive(Serialize, Deserialize)]
struct Vacancy {
    #[serde(flatten)]
    bequest: Bequest,
    epoch: u32,
}

/// What shows that a stop has been followed by no cluster, though some nodes have started. These fields keep their names.
#[derive(Deserialize)]
struct Unfounded {
    #[serde(rename = "opened")]
    _no_map: (),
    #[serde(rename = "displaced", deserialize_with = "Option::deserialize")]
    _no_other_map: Option<[serde::de::IgnoredAny; 0]>,
    stopped: Bequest,
    proposed: u32,
}

/// The clusters whose redo logs the next may do without. These fields keep their names too.
#[derive(Deserialize)]
struct Ancestry {
    given_up: Vec<GivenUp>,
}

/// What a recovery needs of a map whose nodes were never stopped. These fields keep their names too.
#[derive(Deserialize)]
struct Abandoned {
    opened: AbandonedOpening,
    #[serde(rename = "displaced")]
    _no_other_map: [serde::de::IgnoredAny; 0],
    proposed: Epoch,
    history: History,
    given_up: Vec<GivenUp>,
}

#[derive(Deserialize)]
struct AbandonedOpening {
    map: AbandonedMap,
}

#[derive(Deserialize)]
struct AbandonedMap {
    cluster: u64,
    members: Vec<AbandonedMember>,
}

#[derive(Deserialize)]
struct AbandonedMember {
    address: SocketAddr,
}

impl Abandoned {
    /// As if its nodes had been stopped into their logs.
    fn taken_over(self, other_build: Versions) -> Configuration {
        let Abandoned { opened, proposed, history, mut given_up, .. } = self;
        let AbandonedMap { cluster, members } = opened.map;
        given_up.push(GivenUp { cluster, through: proposed, as_unused: false, released: CutNumber(0) });
        let (nodes, cluster) = (members.len(), Some(cluster));
        Configuration {
            proposed,
            history,
            given_up,
            stopped: Some(Bequest { checkpoint: None, nodes, shards: None, is_in_log: true, cluster }),
            returning: members.iter().map(|member| member.address).collect(),
            other_build: Some(other_build),
            ..Configuration::default()
        }
    }
}

impl Vacancy {
    /// The value with which this build goes on from the stored `bytes` that have it.
    fn taken_over(self, bytes: &[u8]) -> Configuration {
        let Vacancy { mut bequest, epoch } = self;
        let ancestry = serde_json::from_slice::<Stored<Ancestry>>(bytes);
        let mut given_up = ancestry.map_or(Vec::new(), |it| it.configuration.given_up);
        // A stop that does not say whose logs it has left has listed that cluster last.
        if let Some(last) = given_up.iter_mut().rfind(|it| !it.as_unused).filter(|_| bequest.is_in_log) {
            (bequest.cluster, last.released) = (bequest.cluster.or(Some(last.cluster)), CutNumber(0));
        }
        Configuration {
            proposed: Epoch(epoch),
            is_for_restore: bequest.checkpoint.is_some(),
            may_found: !bequest.is_in_log,
            stopped: Some(bequest),
            given_up,
            ..Configuration::default()
        }
    }

    /// Nodes of the earlier build that only wait for a first map hold no records, so they are no obstacle.
    fn find(bytes: &[u8]) -> Option<Vacancy> {
        serde_json::from_slice::<Stored<serde::de::IgnoredAny>>(bytes).ok()?.vacancy.or_else(|| {
            let Unfounded { stopped, proposed, .. } =
                serde_json::from_slice::<Stored<_>>(bytes).ok()?.configuration;
            Some(Vacancy { bequest: stopped, epoch: proposed })
        })
    }
}

impl Map {
    fn stored_name(&self) -> String {
        format!("{:016x}", self.digest())
    }

    /// Whether a value of the configuration store that begins so has this map.
    pub fn is_named_in(&self, heading: &[u8]) -> bool {
        String::from_utf8_lossy(heading).contains(&format!("\"map\":\"{}\"", self.stored_name()))
    }
}

/// Why the configuration store's value cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum Unusable {
    /// A build of other versions wrote it.
    #[error(
        "wrong version: the cluster's map was written by a build that speaks {0}, and this build speaks {OURS}; \
         use the cluster's build, or start a cluster under another name and restore a checkpoint into it"
    )]
    OtherVersions(Versions),
    /// It is not what any build writes.
    #[error(transparent)]
    Malformed(#[from] serde_json::Error),
}

impl Configuration {
    /// The value to put in the configuration store.
    pub fn to_stored(&self) -> Vec<u8> {
        let bequest = self.stopped.clone().filter(|_| self.opened.is_none() && self.founders.is_empty());
        let vacancy = bequest.map(|bequest| Vacancy { bequest, epoch: self.proposed.0 });
        let map = self.map().map(|map| map.stored_name());
        serde_json::to_vec(&Stored { versions: OURS, map, configuration: self, vacancy })
            .expect("a map is plain data")
    }

    /// Reads what [`to_stored`](Self::to_stored) wrote. The versions come first, since the rest may have any shape.
    pub fn from_stored(bytes: &[u8]) -> Result<Configuration, Unusable> {
        match serde_json::from_slice(bytes)? {
            OURS => Ok(serde_json::from_slice::<Stored<Configuration>>(bytes)?.configuration),
            others => match Vacancy::find(bytes) {
                Some(vacancy) => Ok(vacancy.taken_over(bytes)),
                _ => Err(Unusable::OtherVersions(others)),
            },
        }
    }

    /// The same for whoever can bring a cluster back from its redo logs. A power cut leaves a map in the store, and the
    /// next nodes may be of a later build.
    pub fn from_stored_or_abandoned(bytes: &[u8]) -> Result<Configuration, Unusable> {
        Configuration::from_stored(bytes).or_else(|error| {
            match (&error, serde_json::from_slice::<Stored<Abandoned>>(bytes)) {
                (&Unusable::OtherVersions(other), Ok(stored)) if other.protocol < PROTOCOL => {
                    Ok(stored.configuration.taken_over(other))
                }
                _ => Err(error),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_build_takes_over_from_a_stop_until_a_node_has_started() {
        let vacancy = r#","vacancy":{"checkpoint":"name","nodes":5,"epoch":9}}"#;
        let read = |end| {
            Configuration::from_stored(
                format!(r#"{{"fabric":1,"protocol":1,"configuration":7{end}"#).as_bytes(),
            )
        };
        let mut stopped = read(vacancy).unwrap();
        assert!(stopped.is_for_restore && stopped.to_stored().ends_with(vacancy.as_bytes()));
        assert!(matches!(read("}"), Err(Unusable::OtherVersions(_))));
        let (id, address, machine) = (Default::default(), ([127, 0, 0, 1], 1).into(), "a".into());
        stopped.founders.push(crate::map::Member {
            id,
            address,
            machine,
            pid: 2,
            network: 0,
            memory_bytes: 0,
            draining: false,
            waits_for_all: false,
            keeps_log: false,
        });
        assert!(!stopped.to_stored().ends_with(vacancy.as_bytes()));
        assert_eq!(stopped.cleared().stopped, None);
    }

    #[test]
    fn it_learns_which_clusters_have_been_given_up() {
        let stored = br#"{"fabric":1,"protocol":1,"configuration":{"given_up":[{"cluster":5,"through":9,"as_unused":false}]},
            "vacancy":{"checkpoint":"name","nodes":5,"epoch":9}}"#;
        let stopped = Configuration::from_stored(stored).unwrap();
        assert_eq!([5, 6].map(|it| stopped.released_of(it)), [Some(CutNumber::END), None]);
        assert!(stopped.may_found && stopped.named_cluster().is_none());

        let in_log = str::from_utf8(stored).unwrap().replace(r#""checkpoint":"name""#, r#""is_in_log":true"#);
        let stopped = Configuration::from_stored(in_log.as_bytes()).unwrap();
        assert_eq!((stopped.named_cluster(), stopped.released_of(5)), (Some(5), Some(CutNumber(0))));
        assert!(!stopped.may_found);
    }

    #[test]
    fn so_it_does_while_nodes_only_wait_for_a_first_map_and_none_are_displaced() {
        let stopped = r#""opened":null,"stopped":{"checkpoint":"name","nodes":5},"proposed":9"#;
        for (displaced, is_vacant) in [("null", true), ("[]", true), ("{}", false), ("[{}]", false)] {
            let value = format!(
                r#"{{"fabric":1,"protocol":1,"configuration":{{{stopped},"displaced":{displaced}}}}}"#
            );
            assert_eq!(Configuration::from_stored(value.as_bytes()).is_ok(), is_vacant, "{displaced}");
        }
    }

    #[test]
    fn builds_from_before_the_configuration_store_had_versions_are_refused_and_refuse() {
        let configuration = Configuration::default();
        assert_eq!(Configuration::from_stored(&configuration.to_stored()).unwrap(), configuration);
        let bare = Configuration::from_stored(&serde_json::to_vec(&configuration).unwrap());
        assert!(matches!(bare, Err(Unusable::OtherVersions(_))));
        assert!(serde_json::from_slice::<Configuration>(&configuration.to_stored()).is_err());
    }
}
