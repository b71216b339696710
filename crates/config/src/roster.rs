//! Lists, examines and changes the members of a guarded etcd, and keeps their [`Ledger`].

use std::net::SocketAddr;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use crate::gateway::LIST;
use crate::members::{Members, at_once, number};
use crate::{ClusterName, Error, Ledger, SEATS, Seat, Service};

/// How long one member has to answer.
pub(crate) const ANSWER_WAIT: Duration = Duration::from_millis(1500);
/// The same for one that is not expected to.
pub(crate) const SILENT_WAIT: Duration = Duration::from_millis(300);

/// A member of etcd.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EtcdMember {
    /// It is never used again.
    pub id: u64,
    /// Where the other members reach it.
    pub peer: SocketAddr,
    /// Whether it only catches up, and has no vote yet.
    pub is_learner: bool,
}

impl EtcdMember {
    /// Where its clients reach it, which is the port before its peers'.
    pub fn endpoint(&self) -> String {
        EtcdMember::endpoint_beside(self.node())
    }

    /// The same for the member that the supervisor of this node may have.
    pub fn endpoint_beside(node: SocketAddr) -> String {
        SocketAddr::new(node.ip(), node.port().wrapping_add(1)).to_string()
    }

    /// The node of the same supervisor, which has the port before that.
    pub fn node(&self) -> SocketAddr {
        SocketAddr::new(self.peer.ip(), self.peer.port().wrapping_sub(2))
    }
}

/// The ledger, and the members as they were at some moment after it was read.
#[derive(Clone, Debug)]
pub struct Roll {
    /// In the order of their addresses.
    pub members: Vec<EtcdMember>,
    /// As it is in etcd.
    pub ledger: Ledger,
    /// That at which the ledger was last changed, or 0.
    pub revision: u64,
    /// etcd's own number for itself.
    pub cluster_id: u64,
}

impl Roll {
    /// What the ledger says of a member.
    pub fn seat(&self, member: &EtcdMember) -> Seat {
        self.ledger.seats.get(&member.id).cloned().unwrap_or_default()
    }

    /// Its address stands in until its supervisor has named its machine.
    pub fn machine(&self, member: &EtcdMember) -> String {
        self.seat(member).machine.unwrap_or_else(|| member.peer.ip().to_string())
    }

    /// The voters', in the order in which they are remembered.
    pub fn endpoints(&self) -> Vec<String> {
        let mut endpoints = Vec::from_iter(self.voters().map(EtcdMember::endpoint));
        endpoints.sort();
        endpoints
    }

    /// All members but a learner.
    pub fn voters(&self) -> impl Iterator<Item = &EtcdMember> {
        self.members.iter().filter(|it| !it.is_learner)
    }
}

/// What asking one member has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// It answers a read that needs a quorum, or is a learner that has caught up.
    Serves,
    /// It does not, whether its port is open or not.
    Silent,
    /// It knows of no other member, since its data is a copy from before they joined.
    Alone,
}

/// The way to a guarded etcd's members. After an error, a change may or may not have been made.
#[derive(Debug)]
pub struct EtcdRoster {
    pub(crate) members: Members,
    pub(crate) cluster: ClusterName,
    /// The ledger's, in base64.
    key: String,
}

impl EtcdRoster {
    /// Nothing is asked until it is used.
    pub fn of(cluster: &ClusterName) -> EtcdRoster {
        let key = BASE64_STANDARD.encode(format!("/farline/{}/seats", cluster.name_on_links()));
        EtcdRoster { members: Members::new(cluster), cluster: cluster.clone(), key }
    }

    /// As [`ConfigStore::set_patient`](crate::ConfigStore::set_patient).
    pub fn set_patient(&mut self, is_patient: bool) {
        self.members.set_patient(is_patient);
    }

    /// Fails without a quorum.
    pub fn call_roll(&mut self) -> Result<Roll, Error> {
        let read = self.members.ask("range", json!({ "key": self.key }), None)?;
        // Any member lists from what it knows, but the one that has just served a read is up to date.
        let members = members_in(&self.ask_at(&read.endpoint, LIST, json!({}))?)?;
        self.members.learn(members.iter().filter(|it| !it.is_learner).map(EtcdMember::endpoint).collect());
        let (header, held) = (&read.body["header"], &read.body["kvs"][0]);
        let ledger = held["value"].as_str().map_or(Some(Ledger::default()), ledger_in);
        Ok(Roll {
            members,
            ledger: ledger.ok_or_else(|| Error::Etcd("its record of its members is malformed".into()))?,
            revision: number(&held["mod_revision"]).unwrap_or(0),
            cluster_id: number(&header["cluster_id"]).unwrap_or(0),
        })
    }

    /// Replaces the roll's ledger. It fails if another has done so since the roll was called.
    pub fn record(&mut self, roll: &mut Roll, ledger: Ledger) -> Result<(), Error> {
        let revision = roll.revision.to_string();
        let compare =
            json!({ "key": self.key, "target": "MOD", "result": "EQUAL", "mod_revision": revision });
        let request = json!({ "compare": [compare], "success": [{ "request_put": self.put(&ledger) }] });
        let mut answer = self.members.ask("txn", request, None)?;
        while answer.body["succeeded"] != true {
            let overtaken = || Error::Etcd("another machine has changed its record of its members".into());
            answer.body = answer.other_copies.next_answer().ok_or_else(overtaken)?;
        }
        (roll.revision, roll.ledger) = (number(&answer.body["header"]["revision"]).unwrap_or(0), ledger);
        Ok(())
    }

    /// Asks each of the roll's members, at its own address.
    pub fn examine(&self, roll: &Roll) -> Vec<Finding> {
        self.examine_within(roll, ANSWER_WAIT)
    }

    /// The same, with another wait for those that the ledger has as silent.
    pub(crate) fn examine_within(&self, roll: &Roll, wait_for_silent: Duration) -> Vec<Finding> {
        let line_to = self.members.lines();
        at_once(&roll.members, |member| {
            let wait =
                if roll.seat(member).service == Service::Serving { ANSWER_WAIT } else { wait_for_silent };
            let line = line_to(&member.endpoint(), wait);
            let examine = || {
                let answer = if member.is_learner { line.read_locally() } else { line.read() }.ok()?;
                let header = &answer["header"];
                let may_be_alone =
                    roll.voters().count() > 2 && crate::identity::is_from_first_member(&answer);
                if may_be_alone && line.is_alone().ok()? {
                    return Some(Finding::Alone);
                }
                let is_itself = number(&header["member_id"])? == member.id;
                (is_itself && number(&header["revision"])? >= roll.revision).then_some(Finding::Serves)
            };
            examine().unwrap_or(Finding::Silent)
        })
    }

    /// If members have been started from old copies of their data and form an etcd of their own, this tells their supervisors
    /// where the others are. Nothing else could, since those machines may know of no other. It tries the first member's
    /// address, and one more.
    pub fn recall_copies(&self, roll: &Roll) {
        let (past, present) = (&roll.ledger.past, roll.endpoints());
        let first = past.first_endpoint();
        let former = past.endpoints.iter().filter(|&it| Some(it) != first && !present.contains(it));
        let other = fastrand::choose_multiple(former, 1);
        let line_to = self.members.lines();
        let ledger_for = |endpoint: &String| {
            let others = present.iter().filter(|&it| it != endpoint).cloned();
            (endpoint.clone(), self.put(&Ledger { superseded_by: others.collect(), ..roll.ledger.clone() }))
        };
        let tried = first.into_iter().chain(other).filter(|_| present.len() > 2);
        at_once(&Vec::from_iter(tried.map(ledger_for)), |(endpoint, put)| {
            let line = line_to(endpoint, SILENT_WAIT);
            if line.list().is_ok_and(|list| list["members"].get(1).is_none() || past.disowns(&list)) {
                let _is_tried_again = line.ask("put", put);
            }
        });
    }

    /// Has this machine turn to the real etcd, if that has removed the member at this `endpoint` and has
    /// [recalled](Self::recall_copies) it. It needs no quorum, since the other copies may have gone first.
    pub fn heed_recall(&self, endpoint: &str) -> bool {
        let request = json!({ "key": self.key, "serializable": true });
        let answer = self.members.lines()(endpoint, SILENT_WAIT).ask("range", &request).unwrap_or_default();
        let ledger = answer["kvs"][0]["value"].as_str().and_then(ledger_in).unwrap_or_default();
        let is_recalled = ledger.past.disowns(&answer) && !ledger.superseded_by.is_empty();
        if is_recalled {
            self.cluster.remember_past(&ledger.past);
            self.cluster.remember_endpoints(&ledger.superseded_by);
        }
        is_recalled
    }

    /// What each member that answers gives as the cluster's version. No member with an older one is let in.
    pub fn cluster_versions(&mut self) -> Vec<String> {
        let (endpoints, line_to) = (self.members.endpoints(), self.members.lines());
        at_once(&endpoints, |endpoint| line_to(endpoint, ANSWER_WAIT).cluster_version())
            .into_iter()
            .flatten()
            .collect()
    }

    /// Returns the members that there are afterwards. It fails while another is a learner.
    pub fn add_learner(&mut self, peer: SocketAddr) -> Result<Vec<EtcdMember>, Error> {
        let request = json!({ "peerURLs": [format!("https://{peer}")], "isLearner": true });
        members_in(&self.members.ask("cluster/member/add", request, None)?.body)
    }

    /// Fails until the learner has caught up.
    pub fn promote(&mut self, member: &EtcdMember) -> Result<(), Error> {
        self.members.ask("cluster/member/promote", json!({ "ID": member.id.to_string() }), None).map(drop)
    }

    /// The member then ends, if it runs. If it leads, the `heir` takes that over first. Otherwise the others would need an
    /// election, and might not have heard that the removal is committed.
    pub fn remove(&mut self, member: &EtcdMember, heir: &EtcdMember) -> Result<(), Error> {
        let leads = || {
            let status = self.ask_at(&heir.endpoint(), "maintenance/status", json!({}))?;
            Ok::<bool, Error>(number(&status["leader"]) == Some(member.id))
        };
        if leads()? {
            let request = json!({ "targetID": heir.id.to_string() });
            let _has_no_header = self.ask_at(&member.endpoint(), "maintenance/transfer-leadership", request);
            if leads()? {
                return Err(Error::Etcd(format!("{} has yet to hand the lead over", member.endpoint())));
            }
        }
        self.ask_at(&heir.endpoint(), "cluster/member/remove", json!({ "ID": member.id.to_string() }))
            .map(drop)
    }

    /// Those of these endpoints at which a member serves.
    pub fn serving_among(&self, endpoints: &[String]) -> Vec<String> {
        let line_to = self.members.lines();
        let ask = |it: &String| line_to(it, ANSWER_WAIT).read().is_ok().then(|| it.clone());
        at_once(endpoints, ask).into_iter().flatten().collect()
    }

    /// Looks for members that this machine does not know of beside some of these nodes, and remembers them. Returns
    /// whether it has found any.
    pub fn search_beside(&self, nodes: impl IntoIterator<Item = SocketAddr>) -> bool {
        let known = self.cluster.endpoints();
        let others = nodes.into_iter().map(EtcdMember::endpoint_beside).filter(|it| !known.contains(it));
        let found = self.serving_among(&fastrand::choose_multiple(others, 2 * SEATS));
        if !found.is_empty() {
            self.cluster.remember_endpoints(&[&found[..], &self.cluster.remembered_endpoints()].concat());
        }
        !found.is_empty()
    }

    fn put(&self, ledger: &Ledger) -> Value {
        json!({ "key": self.key, "value": BASE64_STANDARD.encode(json!(ledger).to_string()) })
    }

    fn ask_at(&self, endpoint: &str, call: &'static str, request: Value) -> Result<Value, Error> {
        let answer = self.members.lines()(endpoint, ANSWER_WAIT).ask(call, &request);
        answer.map_err(|failure| Error::Etcd(format!("{endpoint}: {}", failure.reason)))
    }
}

fn ledger_in(text: &str) -> Option<Ledger> {
    serde_json::from_slice(&BASE64_STANDARD.decode(text).ok()?).ok()
}

fn members_in(answer: &Value) -> Result<Vec<EtcdMember>, Error> {
    let parse = |member: &Value| {
        Some(EtcdMember {
            id: number(&member["ID"])?,
            peer: member["peerURLs"][0].as_str()?.strip_prefix("https://")?.parse().ok()?,
            is_learner: member["isLearner"] == true,
        })
    };
    let members: Option<Vec<_>> = answer["members"].as_array().and_then(|it| it.iter().map(parse).collect());
    let mut members =
        members.ok_or_else(|| Error::Etcd(format!("{} is no list of members", answer["members"])))?;
    members.sort_by_key(|it| it.peer);
    Ok(members)
}
