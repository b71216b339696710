//! How etcd stands: which of its members serve, and how many machines it can lose. No node can be replaced without it.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::members::{at_once, number};
use crate::roster::{ANSWER_WAIT, SILENT_WAIT};
use crate::{EtcdRoster, Finding};

/// How many members `farline start` gives etcd. With five, it outlives any two.
pub const SEATS: usize = 5;

/// What asking each member of etcd has shown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct EtcdHealth {
    /// Those with a vote. Without a quorum, or with an etcd of the user's own, they are those that were asked.
    pub members: Vec<Voter>,
    /// Whether any has answered a read that needs one.
    pub has_quorum: bool,
    /// How many further machines can be lost, whichever they are, without the loss of the quorum.
    pub spare_machines: usize,
    /// What is wrong, if anything, in a sentence.
    pub trouble: Option<String>,
}

/// One member of etcd.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Voter {
    /// Where its clients reach it.
    pub endpoint: String,
    /// The machine that it fails with, as far as that is known.
    pub machine: String,
    /// Whether it has answered a read that needs a quorum.
    pub serving: bool,
    /// Whether its node has been drained, so that it waits for another to take its place.
    pub leaving: bool,
}

impl Voter {
    fn at(endpoint: &str, serving: bool) -> Voter {
        let machine = endpoint.rsplit_once(':').map_or(endpoint, |(host, _)| host).into();
        Voter { endpoint: endpoint.into(), machine, serving, leaving: false }
    }
}

/// How many machines an etcd with so many `voters` can lose, given the machine of each that serves.
pub fn spare_machines<'a>(voters: usize, serving: impl IntoIterator<Item = &'a str>) -> usize {
    let mut votes = BTreeMap::<&str, usize>::new();
    serving.into_iter().for_each(|machine| *votes.entry(machine).or_default() += 1);
    let mut votes = Vec::from_iter(votes.into_values());
    votes.sort_unstable();
    (0..votes.len()).filter(|&left| votes[..left].iter().sum::<usize>() > voters / 2).count()
}

impl EtcdHealth {
    /// `machines` is how many could have a member.
    fn of(members: Vec<Voter>, spare_machines: usize, machines: usize) -> EtcdHealth {
        let has_quorum = members.iter().any(|it| it.serving);
        let those = |is_meant: fn(&Voter) -> bool, words: &str| {
            let endpoints = Vec::from_iter(members.iter().filter(|it| is_meant(it)).map(|it| &*it.endpoint));
            (!endpoints.is_empty()).then(|| format!("{words} {}", endpoints.join(", ")))
        };
        let mut reasons = Vec::from_iter(those(|it| !it.serving, "no member serves at"));
        reasons.extend(those(
            |it| it.serving && it.leaving,
            "a drained machine must keep running, for its member at",
        ));
        if reasons.is_empty() && spare_machines < machines.min(SEATS).saturating_sub(1) / 2 {
            reasons.push(format!("its members are on too few of the {machines} machines"));
        }
        let limit = match spare_machines {
            0 => "cannot be sure to outlive the loss of a machine".into(),
            1 => "can outlive the loss of only one machine".into(),
            count => format!("can outlive the loss of {count} machines"),
        };
        let trouble = match has_quorum {
            true => (!reasons.is_empty()).then(|| format!("etcd {limit}: {}", reasons.join("; "))),
            false => Some(format!(
                "etcd has no quorum, or is out of reach, so no node can fail over: {}",
                reasons.join("; ")
            )),
        };
        EtcdHealth { members, has_quorum, spare_machines, trouble }
    }

    /// The same finding for a guarded cluster with nodes on so many machines, each of which could have a member.
    pub fn among(self, machines: usize) -> EtcdHealth {
        EtcdHealth::of(self.members, self.spare_machines, machines)
    }
}

impl EtcdRoster {
    /// Asks every member. This also takes the name of an etcd that is not guarded.
    pub fn health(&mut self) -> EtcdHealth {
        if !self.cluster.is_guarded() {
            return self.health_of_named();
        }
        // Every node may be asking, just when etcd is slow.
        self.members.set_patient(true);
        let Ok(roll) = self.call_roll().or_else(|_| self.call_roll()) else {
            return EtcdHealth::of(
                self.cluster.endpoints().iter().map(|it| Voter::at(it, false)).collect(),
                0,
                0,
            );
        };
        let findings = roll.members.iter().zip(self.examine_within(&roll, SILENT_WAIT));
        let members = Vec::from_iter(findings.filter(|(it, _)| !it.is_learner).map(|(it, finding)| Voter {
            endpoint: it.endpoint(),
            machine: roll.machine(it),
            serving: finding == Finding::Serves,
            leaving: roll.seat(it).is_leaving,
        }));
        let spare =
            spare_machines(members.len(), members.iter().filter(|it| it.serving).map(|it| &*it.machine));
        EtcdHealth::of(members, spare, 0)
    }

    /// The nodes ask only the members in the name, and nobody knows which of those share a machine. A member that the name
    /// lacks is taken to serve.
    fn health_of_named(&self) -> EtcdHealth {
        let (named, line_to) = (self.cluster.named_endpoints(), self.members.lines());
        let answers = at_once(named, |endpoint| {
            let line = line_to(endpoint, ANSWER_WAIT);
            let id = number(&line.read().ok()?["header"]["member_id"]);
            let list = line.list().unwrap_or_default();
            Some((
                id,
                list["members"].as_array().into_iter().flatten().filter(|it| it["isLearner"] != true).count(),
            ))
        });
        let (serving, voters): (BTreeSet<_>, BTreeSet<_>) = answers.iter().flatten().copied().unzip();
        let silent = answers.iter().filter(|it| it.is_none()).count();
        let spare_votes =
            voters.last().map_or(0, |voters| (voters.saturating_sub(1) / 2).saturating_sub(silent));
        let members =
            named.iter().zip(&answers).map(|(endpoint, answer)| Voter::at(endpoint, answer.is_some()));
        EtcdHealth::of(members.collect(), spare_votes.min(serving.len().saturating_sub(1)), 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_machines_with_the_most_votes_are_taken_to_fail_first() {
        for (voters, serving, expected) in [
            (5, "a b c d e", 2),
            (5, "a b c d", 1),
            (5, "a b c", 0),
            (5, "a b", 0),
            (5, "a a b b c", 1),
            (5, "a a a b c", 0),
            (4, "a a b c", 0),
            (6, "a b c d e f", 2),
            (3, "a b c", 1),
            (1, "a", 0),
        ] {
            assert_eq!(spare_machines(voters, serving.split(' ')), expected, "{serving} of {voters}");
        }
    }

    #[test]
    fn all_is_well_only_if_etcd_is_as_strong_as_the_machines_allow() {
        let three = EtcdHealth::of(["a:1", "b:1", "c:1"].map(|it| Voter::at(it, true)).into(), 1, 0);
        assert_eq!(
            [3, 4, 5].map(|machines| three.clone().among(machines).trouble.is_some()),
            [false, false, true]
        );
    }
}
