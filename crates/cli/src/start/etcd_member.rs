//! This machine's member of etcd, if it has one: its process and its data.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use farline_config::{EtcdRoster, host_name, write_private};

use super::children;
use super::plan::Plan;

const HOW_TO_GET_IT: &str = "`conda install -c conda-forge etcd` needs no root, nor does the archive at \
    https://github.com/etcd-io/etcd/releases, of which only the file `etcd` is needed. Debian and Ubuntu have the package \
    etcd-server. Or else name an etcd that runs elsewhere, with --etcd";
const CERTIFICATES: [&str; 3] = ["trusted-ca", "cert", "key"];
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

/// The first two numbers of a version such as `3.5.16`, which are all that etcd compares.
fn release(version: &str) -> Option<(u32, u32)> {
    let mut numbers = version.split('.').map(str::parse);
    Some((numbers.next()?.ok()?, numbers.next()?.ok()?))
}

/// Fails if the cluster's etcd would not let a member of this machine in. Any machine may have to take a seat one day.
pub fn require_recent_enough(plan: &Plan) -> Result<()> {
    let said = Command::new("etcd").arg("--version").output().context("cannot run etcd")?.stdout;
    let own = String::from_utf8_lossy(&said).split_whitespace().find_map(release);
    let agreed = EtcdRoster::of(&plan.cluster()).cluster_versions().iter().filter_map(|it| release(it)).max();
    match own.zip(agreed) {
        Some((own, agreed)) if own < agreed => bail!(
            "the etcd on the PATH is of version {}.{}, and the cluster's etcd takes no member below {}.{}: install the version \
             that the other machines have",
            own.0,
            own.1,
            agreed.0,
            agreed.1
        ),
        _ => Ok(()),
    }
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

/// It is there for as long as this machine's member has been the only voter, of an etcd under which no cluster has served.
fn solitude_path(plan: &Plan) -> PathBuf {
    plan.folder().join("etcd-alone")
}

pub struct Member {
    plan: Plan,
    process: Option<Child>,
    started: Option<Instant>,
    false_starts: u32,
    /// From which its id is made, if it takes the place of one that was alone.
    token: Option<u64>,
}

impl Member {
    pub fn new(plan: Plan) -> Member {
        Member { plan, process: None, started: None, false_starts: 0, token: None }
    }

    pub fn is_solitary(&self) -> bool {
        solitude_path(&self.plan).exists()
    }

    /// From now on its data counts, and is started as it is.
    pub fn end_solitude(&self) -> Result<()> {
        if self.is_solitary() {
            std::fs::remove_file(solitude_path(&self.plan))?;
            std::fs::File::open(self.plan.folder())?.sync_all()?;
        }
        Ok(())
    }

    /// A disk on which the member is alone may be a copy, whose original has gone on with others. With the same id, the two
    /// would write different entries under the same numbers, and etcd would not notice. So such a member is never started
    /// again. It holds nothing but the founders, who enter themselves anew.
    fn found(&mut self) -> Result<()> {
        self.started = Some(Instant::now());
        if self.is_solitary() {
            self.token = Some(getrandom::u64().map_err(anyhow::Error::msg)?);
            remove_data(&self.plan)?;
        } else if !has_data(&self.plan) {
            write_private(&solitude_path(&self.plan), "")?;
        }
        self.start(&[self.plan.endpoint(2)], "new")
    }

    /// Starts the member if it has ended. This fails if it had.
    pub fn keep_running(&mut self, is_founding: bool) -> Result<()> {
        if let Some(status) = self.process.as_mut().map(Child::try_wait).transpose()?.flatten() {
            self.false_starts = if self.is_steady() { 0 } else { self.false_starts + 1 };
            self.process = None;
            bail!("etcd has ended with {status}: {}", self.plan.last_words("etcd"));
        }
        let is_due = self.process.is_none() && self.started.is_none_or(|it| it.elapsed() > RESTART_INTERVAL);
        if is_due && (is_founding || self.is_solitary()) {
            self.found()?;
        } else if is_due && has_data(&self.plan) {
            let started = self.start(&[self.plan.endpoint(2)], "existing");
            started.inspect_err(|_| self.false_starts += 1)?;
        }
        Ok(())
    }

    /// Whether the member has just failed to run once more, as when its data is damaged.
    pub fn is_broken(&self) -> bool {
        self.process.is_none() && self.false_starts >= FALSE_STARTS_MAX && has_data(&self.plan)
    }

    pub fn exists(&self) -> bool {
        self.process.is_some() || has_data(&self.plan)
    }

    /// Whether its process has had time enough to start.
    pub fn is_steady(&self) -> bool {
        self.process.is_some() && self.started.is_some_and(|it| it.elapsed() > STEADY_AFTER)
    }

    pub fn forget(&mut self) -> Result<()> {
        self.end();
        self.false_starts = 0;
        remove_data(&self.plan).and_then(|()| self.end_solitude())
    }

    /// All that it has agreed to is on its disk.
    pub fn end(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }

    fn certificate_path(&self, name: &str) -> PathBuf {
        self.plan.folder().join(format!("etcd-{name}.pem"))
    }

    /// Writes new certificates, since the address or the secret may be new. A member with data has had those that
    /// are there, so a full disk does not keep it from starting.
    pub fn certify(&self) -> Result<()> {
        let hosts = [self.plan.address.to_string(), host_name()].into_iter().filter(|host| host.is_ascii());
        let credentials = self.plan.cluster().credentials(hosts.collect())?;
        let texts = [credentials.authority, credentials.certificate, credentials.key];
        let mut files = CERTIFICATES.into_iter().zip(texts);
        let written = files.try_for_each(|(name, text)| write_private(&self.certificate_path(name), &text));
        Ok(written.or_else(|error| if has_data(&self.plan) { Ok(()) } else { Err(error) })?)
    }

    /// The `peers` and the `state` count only if it has no data yet.
    pub fn start(&mut self, peers: &[SocketAddr], state: &str) -> Result<()> {
        self.started = Some(Instant::now());
        self.certify()?;
        let (plan, mut command) = (&self.plan, children::command(&self.plan, "etcd", "etcd")?);
        for name in CERTIFICATES {
            let path = self.certificate_path(name);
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
            &plan.endpoint(2).to_string(),
            "--initial-cluster",
            &peers.join(","),
            "--initial-cluster-state",
            state,
        ]);
        command.args(self.token.map(|token| format!("--initial-cluster-token={token}")));
        // That check would make each machine wait 5 s for the one before, and would admit no learner while a member is
        // down. The rules in `seats` are stricter about removals.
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
