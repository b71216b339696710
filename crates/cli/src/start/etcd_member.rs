//! This machine's member of etcd, if it has one: its process, its data, and its coming and going.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use farline_config::{EtcdMember, EtcdRoster, host_name, write_private};

use super::children;
use super::plan::Plan;
use super::seats::{self, Step};

const HOW_TO_GET_IT: &str = "`conda install -c conda-forge etcd` needs no root, nor does the archive at \
    https://github.com/etcd-io/etcd/releases, of which only the file `etcd` is needed. Debian and Ubuntu have the package \
    etcd-server. Or else name an etcd that runs elsewhere, with --etcd";
const KNOCK_TIMEOUT: Duration = Duration::from_secs(1);
const RESTART_INTERVAL: Duration = Duration::from_secs(1);
/// A member that has ended so often in a row, each time before it had run for so long, is given up.
const FALSE_STARTS_MAX: u32 = 3;
const STEADY_AFTER: Duration = Duration::from_secs(60);

/// What etcd says of its options. It fails if there is no etcd that will do.
pub fn help() -> Result<String> {
    let output = Command::new("etcd").arg("--help").output();
    let output = output.ok().with_context(|| format!("there is no etcd on the PATH. {HOW_TO_GET_IT}"))?;
    let help = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    ensure!(
        help.contains("--pre-vote"),
        "the etcd on the PATH is not of version 3.4 or later. {HOW_TO_GET_IT}"
    );
    Ok(help)
}

fn data_path(plan: &Plan) -> PathBuf {
    plan.folder().join("etcd")
}

/// etcd gives its log this name once that is whole.
pub fn has_data(plan: &Plan) -> bool {
    !matches!(data_path(plan).join("member/wal").try_exists(), Ok(false))
}

pub fn remove_data(plan: &Plan) -> Result<()> {
    let path = data_path(plan);
    if path.exists() { Ok(std::fs::remove_dir_all(path)?) } else { Ok(()) }
}

pub struct Keeper {
    plan: Plan,
    roster: EtcdRoster,
    process: Option<Child>,
    started: Option<Instant>,
    false_starts: u32,
    /// Since when each member has been a learner, or gone.
    overdue: BTreeMap<u64, Instant>,
    /// Whether further members may join at any moment.
    pub has_free_seats: bool,
}

impl Keeper {
    pub fn new(plan: Plan) -> Keeper {
        Keeper {
            roster: EtcdRoster::of(&plan.cluster()),
            plan,
            process: None,
            started: None,
            false_starts: 0,
            overdue: BTreeMap::new(),
            has_free_seats: true,
        }
    }

    /// Starts the member if it has ended. This fails if it had.
    pub fn keep_running(&mut self) -> Result<()> {
        if let Some(status) = self.process.as_mut().map(Child::try_wait).transpose()?.flatten() {
            self.process = None;
            let was_steady = self.started.is_some_and(|it| it.elapsed() > STEADY_AFTER);
            self.false_starts = if was_steady { 0 } else { self.false_starts + 1 };
            anyhow::bail!("etcd has ended with {status}: {}", self.plan.last_words("etcd"));
        }
        let is_due = self.process.is_none() && self.started.is_none_or(|it| it.elapsed() > RESTART_INTERVAL);
        if is_due && (has_data(&self.plan) || self.plan.is_founding) {
            self.start(&[self.peer()], if self.plan.is_founding { "new" } else { "existing" })?;
        }
        Ok(())
    }

    /// Whether the member has just failed to run once more, as when its data is damaged.
    pub fn is_broken(&self) -> bool {
        self.process.is_none() && self.false_starts >= FALSE_STARTS_MAX && has_data(&self.plan)
    }

    /// Makes the next change of members that falls to this machine. Returns whether there was none.
    pub fn take_step(&mut self) -> Result<bool> {
        let (members, peer) = (self.roster.list()?, self.peer());
        if self.plan.is_founding {
            self.plan.is_founding = false;
            self.plan.write().inspect_err(|_| self.plan.is_founding = true)?;
        }
        let voters = members.iter().filter(|it| !it.is_learner);
        let mut endpoints = Vec::from_iter(voters.filter_map(|it| Some(sibling(it, 1)?.to_string())));
        endpoints.sort();
        self.has_free_seats = endpoints.len() < seats::SEATS;
        self.plan.cluster().remember_endpoints(&endpoints);
        let has_member = self.process.is_some() || has_data(&self.plan);
        self.note_overdue(if has_member { &[] } else { &members });
        let overdue =
            |member: &EtcdMember| self.overdue.get(&member.id).map_or(Duration::ZERO, Instant::elapsed);
        let step = seats::next_step(&members, &peer, has_member, self.is_broken(), overdue);
        match step {
            Step::Rest | Step::Wait => return Ok(step == Step::Rest),
            Step::Join => {
                let members = self.roster.add_learner(&peer)?;
                self.start(&Vec::from_iter(members.into_iter().map(|it| it.peer)), "existing")?;
            }
            Step::Promote(member) => self.roster.promote(member)?,
            Step::Remove(member) => self.roster.remove(member)?,
            Step::Forget => self.forget()?,
        }
        tracing::info!(?step, "the members of etcd have changed");
        Ok(false)
    }

    /// Gives up this machine's seat, so that etcd counts on it no longer.
    pub fn leave(&mut self) -> Result<()> {
        let peer = self.peer();
        if let Some(own) = self.roster.list()?.iter().find(|it| it.peer == peer) {
            self.roster.remove(own)?;
        }
        self.forget()
    }

    fn forget(&mut self) -> Result<()> {
        self.end();
        self.false_starts = 0;
        remove_data(&self.plan)
    }

    /// All that it has agreed to is on its disk.
    pub fn end(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }

    fn peer(&self) -> String {
        self.plan.endpoint(2).to_string()
    }

    /// A member is gone only if the nodes have given up its node too, since it may be this machine that is cut off from it.
    fn note_overdue(&mut self, members: &[EtcdMember]) {
        let is_gone = |member: &EtcdMember| {
            sibling(member, 1).is_some_and(|it| TcpStream::connect_timeout(&it, KNOCK_TIMEOUT).is_err())
                && sibling(member, 0).is_some_and(|node| {
                    farline_admin::parting(&self.plan.cluster(), node)
                        .is_ok_and(|it| it == farline_admin::Parting::Left)
                })
        };
        let overdue = members.iter().filter(|it| it.is_learner || is_gone(it));
        self.overdue = overdue
            .map(|it| (it.id, self.overdue.get(&it.id).copied().unwrap_or_else(Instant::now)))
            .collect();
    }

    /// The `peers` and the `state` count only if it has no data yet.
    fn start(&mut self, peers: &[String], state: &str) -> Result<()> {
        self.started = Some(Instant::now());
        let (plan, mut command) = (&self.plan, children::command(&self.plan, "etcd", "etcd")?);
        let hosts = [plan.address.to_string(), host_name()].into_iter().filter(|host| host.is_ascii());
        let credentials = plan.cluster().credentials(hosts.collect())?;
        let files = [
            ("trusted-ca", credentials.authority),
            ("cert", credentials.certificate),
            ("key", credentials.key),
        ];
        for (name, text) in files {
            let path = plan.folder().join(format!("etcd-{name}.pem"));
            write_private(&path, &text)?;
            command.arg(format!("--{name}-file")).arg(&path).arg(format!("--peer-{name}-file")).arg(&path);
        }
        // A machine may call from an address that its certificate lacks, and the certificate is proof enough.
        let any_source = "peer-skip-client-san-verification";
        let prefix = if help()?.contains(&format!("--{any_source}")) { "" } else { "experimental-" };
        command.args(["--client-cert-auth", "--peer-client-cert-auth", &format!("--{prefix}{any_source}")]);
        for (option, index) in
            [("listen-client", 1), ("advertise-client", 1), ("listen-peer", 2), ("initial-advertise-peer", 2)]
        {
            command.arg(format!("--{option}-urls=https://{}", plan.endpoint(index)));
        }
        let peers = Vec::from_iter(peers.iter().map(|peer| format!("{peer}=https://{peer}")));
        command.args([
            "--name",
            &self.peer(),
            "--initial-cluster",
            &peers.join(","),
            "--initial-cluster-state",
            state,
        ]);
        // That check would make each machine wait 5 s for the one before, and a learner cannot cost the quorum.
        command.args(["--strict-reconfig-check=false", "--pre-vote", "--auto-compaction-retention=10m"]);
        command.args(["--logger=zap", "--log-level=error", "--data-dir"]).arg(data_path(plan));
        for (name, _) in std::env::vars_os() {
            let upper = name.to_string_lossy().to_uppercase();
            if upper.starts_with("ETCD_") || upper.ends_with("_PROXY") {
                command.env_remove(name);
            }
        }
        self.process = Some(command.spawn().context("cannot start etcd")?);
        Ok(())
    }
}

/// See [`Plan::endpoint`].
fn sibling(member: &EtcdMember, index: u16) -> Option<SocketAddr> {
    let peer: SocketAddr = member.peer.parse().ok()?;
    Some((peer.ip(), peer.port().checked_sub(2)? + index).into())
}
