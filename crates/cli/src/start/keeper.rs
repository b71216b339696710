//! Finds out how etcd's members stand, and makes the changes that `seats` gives to this machine.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use farline_config::{ConfigStore, EtcdMember, EtcdRoster, Finding, Roll, SEATS, Service};

use super::etcd_member::Member;
use super::plan::Plan;
use super::seats::{Own, Scene, Step, notes};

/// How long after the last change of voters a machine without a vote is still expected to ask for one. Its node may have
/// no supervisor, or its etcd may be unable to start.
const SUCCESSION_MAX: Duration = Duration::from_secs(30);
/// A machine whose members keep failing waits before the next, for times that double up to this.
const JOINING_GAP_MAX: Duration = Duration::from_secs(60);
/// How often a machine that reaches no quorum looks for members that it has not heard of.
const SEARCH_INTERVAL: Duration = Duration::from_secs(5);

pub struct Keeper {
    plan: Plan,
    machine: String,
    member: Member,
    roster: EtcdRoster,
    /// When this supervisor first saw each entry of silence, by the member's id and the entry's revision.
    silences: BTreeMap<(u64, u64), Instant>,
    /// The voters' ids with whether each is leaving, and since when that has been so.
    voters: (Vec<(u64, bool)>, Instant),
    next_joining: Instant,
    joining_gap: Duration,
    next_search: Instant,
    /// Whether the map had the node as draining, at the last look.
    is_draining: bool,
    config_store: ConfigStore,
    pub has_node_ended: bool,
    /// Whether the node has been drained.
    pub is_leaving: bool,
    /// Whether something may fall to this machine at any moment.
    pub is_alert: bool,
}

/// What the map adds to a [`Scene`].
#[derive(Default)]
struct Nodes {
    expected: Vec<String>,
    draining: Vec<SocketAddr>,
}

impl Keeper {
    pub fn new(plan: Plan) -> Keeper {
        let now = Instant::now();
        Keeper {
            machine: plan.machine(),
            member: Member::new(plan.clone()),
            roster: EtcdRoster::of(&plan.cluster()),
            config_store: plan.cluster().config_store(),
            is_draining: false,
            plan,
            silences: BTreeMap::new(),
            voters: (Vec::new(), now),
            next_joining: now,
            joining_gap: Duration::ZERO,
            next_search: now + SEARCH_INTERVAL,
            has_node_ended: false,
            is_leaving: false,
            is_alert: true,
        }
    }

    /// Starts the member if it has ended. This fails if it had.
    pub fn keep_running(&mut self) -> Result<()> {
        self.member.keep_running(self.plan.is_founding)
    }

    pub fn has_member(&self) -> bool {
        self.member.exists()
    }

    pub fn is_in_a_hurry(&self) -> bool {
        self.is_leaving || self.member.is_broken()
    }

    pub fn end(&mut self) {
        self.member.end();
    }

    /// Makes the next change of members that falls to this machine. Returns whether there was none.
    pub fn take_step(&mut self) -> Result<bool> {
        self.roster.set_patient(!self.has_member());
        let roll = self.roster.call_roll();
        let may_be_copy =
            self.has_member() && !roll.as_ref().is_ok_and(|it| it.ledger.superseded_by.is_empty());
        if may_be_copy && self.roster.heed_recall(&self.plan.endpoint(1).to_string()) {
            // The real etcd does not list it, so it is given up as soon as that answers.
            return Ok(false);
        }
        let mut roll = roll.inspect_err(|_| self.search())?;
        self.next_search = Instant::now() + SEARCH_INTERVAL;
        if self.is_superseded(&roll) {
            tracing::warn!("this machine's member of etcd is from an old copy of its data, and is made anew");
            self.end_founding()?;
            self.plan.cluster().remember_endpoints(&roll.ledger.superseded_by);
            return self.member.forget().map(|()| false);
        }
        // Such an etcd has been made for a new secret, and no cluster has served under it.
        if self.member.is_solitary() {
            farline_admin::permit_first_cluster(&self.plan.cluster())?;
            if roll.voters().count() > 1 || farline_admin::has_served(&self.plan.cluster().to_string()) {
                self.member.end_solitude()?;
            }
        }
        self.plan.cluster().remember_endpoints(&roll.endpoints());
        let is_unsettled =
            roll.voters().count() < SEATS || roll.ledger.seats.values().any(|it| it.is_leaving);
        self.is_alert = self.has_member() || is_unsettled;

        // A drain may take long and cannot be called off, so the handover does not wait for its end.
        if self.has_member() || self.is_draining || self.decide(&roll, &[], &Nodes::default()) != Step::Rest {
            let is_draining = farline_admin::is_draining(&mut self.config_store, self.plan.endpoint(0));
            self.is_draining = is_draining.unwrap_or(self.is_draining);
        }
        // The many machines without a member go by the ledger, until they are about to act on another's member.
        let mut findings = if self.has_member() { self.roster.examine(&roll) } else { Vec::new() };
        self.take_notes(&mut roll, &findings)?;
        let mut step = self.decide(&roll, &findings, &Nodes::default());
        if matches!(step, Step::Remove(_)) || (matches!(step, Step::Promote(_)) && findings.is_empty()) {
            let nodes = self.nodes(&roll)?;
            findings = self.roster.examine(&roll);
            step = self.decide(&roll, &findings, &nodes);
        }
        match &step {
            Step::Rest | Step::Wait => {
                if self.has_member() {
                    self.roster.recall_copies(&roll);
                }
                return Ok(step == Step::Rest);
            }
            Step::Join => self.join()?,
            Step::Promote(member) => {
                self.member.end_solitude()?;
                self.roster.promote(member)?;
            }
            Step::Remove(member) => self.remove(roll, &findings, member)?,
            Step::Forget => {
                self.hold_back();
                self.member.forget()?;
            }
        }
        tracing::info!(?step, "the members of etcd have changed");
        Ok(false)
    }

    fn own(&self) -> Own<'_> {
        Own {
            peer: self.plan.endpoint(2),
            machine: &self.machine,
            has_member: self.has_member(),
            is_broken: self.member.is_broken(),
            is_leaving: self.is_leaving || self.is_draining,
            may_join: !self.has_node_ended && Instant::now() >= self.next_joining,
        }
    }

    fn decide(&self, roll: &Roll, findings: &[Finding], nodes: &Nodes) -> Step {
        let mut own = self.own();
        own.is_broken |= roll.members.iter().zip(findings).any(|(member, &finding)| {
            let hangs = self.member.is_steady() && roll.seat(member).service == Service::Gone;
            member.peer == own.peer && (finding == Finding::Alone || (finding == Finding::Silent && hangs))
        });
        scene(roll, findings, nodes).next_step(&own)
    }

    fn take_notes(&mut self, roll: &mut Roll, findings: &[Finding]) -> Result<()> {
        let silence = |member: &EtcdMember| match roll.seat(member).service {
            Service::Silent(since) => Some((member.id, since)),
            _ => None,
        };
        let first_seen = |entry| (entry, self.silences.get(&entry).copied().unwrap_or_else(Instant::now));
        self.silences = roll.members.iter().filter_map(silence).map(first_seen).collect();
        let voters = Vec::from_iter(roll.voters().map(|it| (it.id, roll.seat(it).is_leaving)));
        if voters != self.voters.0 {
            self.voters = (voters, Instant::now());
        }
        if self.member.is_steady() {
            self.joining_gap = Duration::ZERO;
        }
        let silent_for =
            |it: &EtcdMember| silence(it).map_or(Duration::ZERO, |entry| self.silences[&entry].elapsed());
        let (cluster, mut ledger) =
            (self.plan.cluster(), notes::noted(roll, &self.own(), findings, silent_for));
        ledger.past.is_whole |= self.plan.is_founding;
        if !ledger.past.is_whole {
            ledger.past.endpoints.extend(cluster.named_endpoints().iter().cloned());
        }
        if ledger != roll.ledger {
            self.roster.record(roll, ledger)?;
        }
        cluster.remember_past(&roll.ledger.past);
        self.end_founding()
    }

    fn end_founding(&mut self) -> Result<()> {
        if std::mem::take(&mut self.plan.is_founding) {
            self.plan.write().inspect_err(|_| self.plan.is_founding = true)?;
        }
        Ok(())
    }

    /// See [`EtcdRoster::recall_copies`]. An etcd under which a cluster has served is never given up for another.
    fn is_superseded(&self, roll: &Roll) -> bool {
        matches!(&roll.members[..], [only] if only.peer == self.plan.endpoint(2))
            && !self.roster.serving_among(&roll.ledger.superseded_by).is_empty()
            && !farline_admin::has_served(&self.plan.cluster().to_string())
    }

    fn nodes(&self, roll: &Roll) -> Result<Nodes> {
        let (mut nodes, is_late) = (Nodes::default(), self.voters.1.elapsed() > SUCCESSION_MAX);
        for node in farline_admin::active_nodes(&self.plan.cluster())?.into_values() {
            if node.draining {
                nodes.draining.push(node.address);
            } else if !is_late && roll.voters().all(|it| it.node() != node.address) {
                nodes.expected.push(node.machine);
            }
        }
        Ok(nodes)
    }

    fn join(&mut self) -> Result<()> {
        self.member.certify().inspect_err(|_| self.hold_back())?;
        let members = self.roster.add_learner(self.plan.endpoint(2))?;
        // The others judge the learner by its machine.
        let _is_tried_again = self.roster.call_roll().map(|mut roll| self.take_notes(&mut roll, &[]));
        self.member.start(&Vec::from_iter(members.into_iter().map(|it| it.peer)), "existing")
    }

    fn remove(&mut self, mut roll: Roll, findings: &[Finding], member: &EtcdMember) -> Result<()> {
        let heir =
            scene(&roll, findings, &Nodes::default()).heir(member).context("no other member serves")?.clone();
        let mut ledger = roll.ledger.clone();
        if !std::mem::replace(&mut ledger.seats.entry(member.id).or_default().is_dismissed, true) {
            self.roster.record(&mut roll, ledger)?;
        }
        if member.peer == self.plan.endpoint(2) && !self.has_member() {
            self.hold_back();
        }
        Ok(self.roster.remove(member, &heir)?)
    }

    fn hold_back(&mut self) {
        self.next_joining = Instant::now() + self.joining_gap;
        self.joining_gap = (2 * self.joining_gap).clamp(Duration::from_secs(1), JOINING_GAP_MAX);
    }

    /// All the members that this machine knows of may have been replaced since its last look. Its node still knows the
    /// other nodes, and any member is beside one of those.
    fn search(&mut self) {
        if Instant::now() < self.next_search {
            return;
        }
        let cluster = self.plan.cluster();
        let nodes =
            farline_admin::nodes_known_here(&cluster).unwrap_or_else(|| cluster.remembered_addresses());
        self.roster.search_beside(nodes);
        self.next_search = Instant::now() + SEARCH_INTERVAL;
    }
}

/// Without `findings`, it goes by the ledger.
fn scene<'a>(roll: &'a Roll, findings: &[Finding], nodes: &'a Nodes) -> Scene<'a> {
    let serves = |&(index, member): &(usize, &EtcdMember)| match findings.get(index) {
        Some(&finding) => finding == Finding::Serves,
        None => roll.seat(member).service == Service::Serving,
    };
    Scene {
        roll,
        serving: roll.members.iter().enumerate().filter(serves).map(|(_, it)| it.id).collect(),
        expected: &nodes.expected,
        draining: &nodes.draining,
    }
}
