//! What one machine is to run. It comes of the command line and of what was run before, and is kept in the folder `start`
//! of the data directory, beside etcd's data and the logs.
//!
//! An etcd is founded only together with a new secret. So a machine that has lost its folder can never found a second
//! one, which the other machines would take for theirs.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Read, Seek, SeekFrom};
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::parser::ValueSource;
use clap::{Args, CommandFactory};
use farline_admin::Parting;
use farline_config::{
    ClusterName, Mark, SECRET_FILE_VARIABLE, host_name, make_own_folder, require_own_folder, write_private,
};
use farline_workers::println;
use serde::{Deserialize, Serialize};

use super::{Arguments, address, etcd_member, secret_input};
use crate::node;

const NAME: &str = "lab";
const PORT: u16 = 7400;
/// How long a supervisor may take to end after its node has, and a killed node to let go of its port.
const ENDING_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a cluster may be out of reach, at a machine's first start.
const REACHING_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const LAST_WORDS_BYTES: u64 = 2000;
/// Format 1 began without these, and its first readers would pass them to a node that refuses them.
const NEWER_OPTIONS: [&str; 2] = ["redo", "wait-for-all"];

#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    /// Of this file, which a later build reads after an upgrade.
    format: u32,
    #[serde(skip)]
    pub data: PathBuf,
    cluster: String,
    /// Tells the secret from others, and reveals nothing of it.
    fingerprint: Option<String>,
    /// Whether this machine made the secret, and has yet to see its etcd serve.
    pub is_founding: bool,
    pub is_first: bool,
    pub address: IpAddr,
    pub port: u16,
    /// Those of the node's options that were given, by name.
    options: BTreeMap<String, String>,
    /// In the file, the [`NEWER_OPTIONS`] stand here instead.
    #[serde(default)]
    newer_options: BTreeMap<String, String>,
    #[serde(skip)]
    earlier_options: BTreeMap<String, String>,
}

impl Plan {
    const FORMAT: u32 = 1;

    /// Returns the plan and the lock on its folder, unless this machine has been started already.
    pub fn settle(arguments: &Arguments) -> Result<Option<(Plan, File)>> {
        let Arguments { join, etcd, .. } = arguments;
        let name = arguments.name.as_deref().unwrap_or(NAME);
        let own_etcd =
            etcd.as_ref().map(|endpoints| format!("etcd://{endpoints}/{name}").parse()).transpose()?;
        let named: Option<ClusterName> = join.clone().or(own_etcd);
        let name = named.as_ref().map_or(name, ClusterName::name_on_links);
        let founded_at = |endpoint: SocketAddr| format!("farline://{endpoint}/{name}").parse::<ClusterName>();
        // The name becomes part of a path.
        ensure!(founded_at(([0; 4], 0).into())?.mark().is_none(), "a --name cannot have an '@' in it");
        if named.as_ref().is_none_or(ClusterName::is_guarded) {
            etcd_member::help()?;
        }
        let data = std::path::absolute(arguments.data.clone().map_or_else(|| default_data(name), Ok)?)?;
        [&data, &data.join("start")].into_iter().try_for_each(|it| require_own_folder(it))?;
        farline_config::also_remember_in(data.join("start"));
        let earlier = Plan::read(&data)?;
        if let Some(earlier) = earlier.as_ref().filter(|_| arguments.name.is_some() && etcd.is_none()) {
            ensure!(earlier.cluster().name_on_links() == name, earlier.is_of_another_cluster());
        }
        let named = named.clone().or(earlier.as_ref().map(Plan::cluster));
        let others = named.iter().filter(|_| etcd.is_none()).flat_map(|it| it.named_endpoints().to_vec());
        let address = arguments.address.or(earlier.as_ref().map(|it| it.address));
        let address = address.map_or_else(|| address::choose(&Vec::from_iter(others)), Ok)?;
        ensure!(!address.is_unspecified(), "others cannot reach {address}");
        let port = arguments.port.or(earlier.as_ref().map(|it| it.port)).unwrap_or(PORT);
        // The first address may have been one that no other machine could reach.
        let begins_again = |it: &Plan| it.endpoint(0) != (address, port).into() && it.is_alone();
        let is_founding =
            join.is_none() && earlier.as_ref().is_some_and(|it| it.is_founding || begins_again(it));
        let named = named.filter(|it| !is_founding || !it.is_guarded());
        let cluster = named.map_or_else(|| founded_at((address, port + 1).into()), Ok)?;
        let mut plan = Plan {
            format: Plan::FORMAT,
            data,
            cluster: cluster.with_mark(None).to_string(),
            fingerprint: earlier.as_ref().and_then(|it| it.fingerprint.clone()),
            is_founding,
            is_first: join.is_none() && earlier.as_ref().is_none_or(|it| it.is_first),
            address,
            port,
            options: earlier.iter().flat_map(|it| it.options.clone()).chain(given_options()).collect(),
            newer_options: BTreeMap::new(),
            earlier_options: earlier.iter().flat_map(|it| it.options.clone()).collect(),
        };
        // The same command as before means the same cluster, though none of the machines that it names may be left.
        let is_repeated =
            |it: &&ClusterName| earlier.as_ref().is_some_and(|earlier| earlier.cluster == it.to_string());
        let to_join = join.as_ref().filter(|it| !is_repeated(it));
        let moved =
            earlier.clone().filter(|it| it.endpoint(0) != plan.endpoint(0) && etcd_member::has_data(it));
        if let Some(earlier) = moved.as_ref().filter(|_| !is_founding) {
            bail!(
                "{} is that of the node at {}; give each its own --data",
                plan.folder().display(),
                earlier.endpoint(0)
            );
        }
        let Some(lock) = plan.lock()? else {
            ensure!(!arguments.foreground, "a node is running already, with {}", plan.data.display());
            let running = Plan::read(&plan.data)?.unwrap_or(plan.clone());
            let kind = |it: &Plan| (it.cluster().is_guarded(), it.cluster().name_on_links().to_owned());
            let mark = to_join.map(ClusterName::identified).transpose()?.map(|it| it.mark());
            let offered = join.as_ref().and_then(|_| secret_input::offered());
            ensure!(
                kind(&running) == kind(&plan)
                    && (cluster.is_guarded()
                        || cluster.endpoints().iter().any(|it| running.cluster().endpoints().contains(it)))
                    && mark.is_none_or(|it| it == running.cluster().mark())
                    && offered.is_none_or(|it| Some(Mark::fingerprint(&it)) == running.fingerprint),
                "process {} is running, and {}",
                plan.pid(),
                running.is_of_another_cluster()
            );
            println!(
                "this machine has been started already, as process {}, and stays as it is:\n  export FARLINE_CLUSTER={}",
                plan.pid(),
                running.cluster().in_full()
            );
            return Ok(None);
        };
        if let Some(warning) =
            node::warning_of_memory(&plan.data).filter(|_| !plan.options.contains_key("redo"))
        {
            eprintln!("{warning}");
        }
        plan.await_ports()?;
        plan.settle_secret(join.is_some(), to_join)?;
        if plan.cluster().is_guarded() && !etcd_member::has_data(&plan) && !plan.is_founding {
            etcd_member::require_recent_enough(&plan)?;
        }
        // A machine that has only begun an etcd of its own must not begin that again in another's cluster.
        if join.is_some() && !etcd_member::has_data(&plan) {
            // It is refused before it has a seat in etcd.
            farline_admin::mismatch_of_tls(&plan.cluster(), plan.endpoint(0)).map_or(Ok(()), Err)?;
            etcd_member::Member::new(plan.clone()).end_solitude()?;
        }
        moved.iter().try_for_each(etcd_member::remove_data)?;
        plan.write()?;
        Ok(Some((plan, lock)))
    }

    pub fn read(data: &Path) -> Result<Option<Plan>> {
        let path = data.join("start/plan.json");
        let read = || {
            let mut plan: Plan = match fs::read(&path) {
                Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
                bytes => serde_json::from_slice(&bytes?)?,
            };
            ensure!(plan.format == Plan::FORMAT, "it is in format {}, of a later build", plan.format);
            plan.cluster.parse::<ClusterName>()?;
            plan.options.append(&mut plan.newer_options);
            Ok(Some(Plan { data: data.into(), ..plan }))
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn write(&self) -> Result<()> {
        let is_newer = |(name, _): &(String, _)| NEWER_OPTIONS.contains(&name.as_str());
        let (newer_options, options) = self.options.clone().into_iter().partition(is_newer);
        let stored = Plan { options, newer_options, ..self.clone() };
        Ok(write_private(&self.folder().join("plan.json"), &serde_json::to_string_pretty(&stored)?)?)
    }

    /// After a start that has failed, since one of them may be why.
    pub fn forget_new_options(&self) -> Result<()> {
        Plan::read(&self.data)?
            .map_or(Ok(()), |it| Plan { options: self.earlier_options.clone(), ..it }.write())
    }

    /// Whether it has founded an etcd that has no other member.
    fn is_alone(&self) -> bool {
        self.is_first && self.cluster().remembered_endpoints() == [self.endpoint(1).to_string()]
    }

    pub fn pid_path(&self) -> PathBuf {
        self.folder().join("pid")
    }

    fn pid(&self) -> String {
        fs::read_to_string(self.pid_path()).unwrap_or("unknown".into())
    }

    /// It has the mark of the secret with which this machine was started.
    pub fn cluster(&self) -> ClusterName {
        let cluster: ClusterName = self.cluster.parse().expect("it has been parsed before");
        cluster.with_mark(self.fingerprint.as_deref().and_then(Mark::in_fingerprint))
    }

    fn is_of_another_cluster(&self) -> String {
        format!(
            "{} is of another cluster, {}. Give another --data. Or, if this machine is to leave that cluster, end what runs \
             of it here and remove that folder, which holds no records",
            self.folder().display(),
            self.cluster().in_full()
        )
    }

    /// The machine that its node and its member of etcd fail with.
    pub fn machine(&self) -> String {
        self.options.get("machine").cloned().unwrap_or_else(host_name)
    }

    pub fn folder(&self) -> PathBuf {
        self.data.join("start")
    }

    /// The node's is the first. etcd serves its clients at the second, and its peers at the third.
    pub fn endpoint(&self, index: u16) -> SocketAddr {
        (self.address, self.port + index).into()
    }

    /// How many nodes a new cluster waits for.
    pub fn founders(&self) -> usize {
        self.options
            .get("nodes")
            .and_then(|it| it.parse().ok())
            .unwrap_or(farline_admin::local::Plan::default().nodes)
    }

    pub fn node_options(&self) -> impl Iterator<Item = String> {
        self.options.iter().map(|(name, value)| format!("--{name}={value}"))
    }

    /// The options that suit the other machines too.
    pub fn common_options(&self) -> Vec<String> {
        let is_own = |option: &String| {
            option.starts_with("--machine=")
                || option.starts_with("--source=")
                || option.contains(&format!("={}:", self.address))
        };
        let is_default = default_data(self.cluster().name_on_links()).is_ok_and(|it| it == self.data);
        let data = (!is_default).then(|| format!("--data={}", self.data.display()));
        let port = (self.port != PORT).then(|| format!("--port={}", self.port));
        self.node_options().filter(|option| !is_own(option)).chain(data).chain(port).collect()
    }

    pub fn open_log(&self, program: &str) -> Result<File> {
        let path = self.folder().join(format!("{program}.log"));
        let opened = File::options().create(true).read(true).append(true).mode(0o600).open(&path);
        opened.with_context(|| format!("cannot open {}", path.display()))
    }

    /// The last line of a log.
    pub fn last_words(&self, program: &str) -> String {
        let mut end = Vec::new();
        let _any_part_will_do = self.open_log(program).and_then(|mut log| {
            log.seek(SeekFrom::Start(log.metadata()?.len().saturating_sub(LAST_WORDS_BYTES)))?;
            Ok(log.read_to_end(&mut end)?)
        });
        String::from_utf8_lossy(&end).lines().last().unwrap_or("it has said nothing").to_owned()
    }

    /// A supervisor whose node has ended is about to end too, and is waited for.
    fn lock(&self) -> Result<Option<File>> {
        let (folder, node) = (self.folder(), self.endpoint(0));
        TcpListener::bind((self.address, 0)).with_context(|| {
            format!(
                "{} is not this machine's address; give --address, and a --data that no other machine uses",
                self.address
            )
        })?;
        [&self.data, &folder].into_iter().try_for_each(|it| make_own_folder(it))?;
        let lock = File::create(folder.join("lock"))?;
        let is_stopped = || {
            farline_admin::parting(&self.cluster(), node)
                .is_ok_and(|it| matches!(it, Parting::Stopped { .. }))
        };
        let is_ours = retry(ENDING_TIMEOUT, || match lock.try_lock() {
            Err(fs::TryLockError::WouldBlock) if is_listened_on(node) && !is_stopped() => Ok(false),
            other => other.map(|()| true),
        });
        Ok(is_ours
            .with_context(|| {
                format!("an earlier start, process {}, is using {}", self.pid(), folder.display())
            })?
            .then_some(lock))
    }

    fn await_ports(&self) -> Result<()> {
        (0..if self.cluster().is_guarded() { 3 } else { 1 }).map(|index| self.endpoint(index)).try_for_each(
            |endpoint| {
                farline_node::listen(endpoint)
                    .map(drop)
                    .with_context(|| format!("cannot listen on {endpoint}; give another --port"))
            },
        )
    }

    /// Makes the secret on the first machine, and takes it from standard input on another that lacks it.
    fn settle_secret(&mut self, is_joining: bool, to_join: Option<&ClusterName>) -> Result<()> {
        let (cluster, path) = (self.cluster().with_mark(None), self.cluster().secret_path()?);
        let is_missing = matches!(cluster.secret(), Err(farline_config::Error::NoSecret(_)));
        let is_made = is_missing && self.is_first && !etcd_member::has_data(self);
        if is_made {
            let mut secret = [0; 32];
            getrandom::fill(&mut secret).map_err(anyhow::Error::msg)?;
            (self.is_founding, self.fingerprint) = (cluster.is_guarded(), Some(Mark::fingerprint(&secret)));
            self.write()?;
            cluster.keep_secret(secret)?;
            cluster.remember_endpoints(&[]);
        } else if is_missing {
            let secret = secret_input::awaited()?.with_context(|| {
                format!(
                    "this machine lacks the cluster's secret: copy {} from another, or give that file as standard input",
                    path.display()
                )
            })?;
            cluster.keep_secret(secret)?;
            // Those were of an earlier secret's cluster.
            cluster.remember_endpoints(&[]);
        } else if is_joining && let Some(offered) = secret_input::offered() {
            ensure!(
                offered == cluster.secret()?,
                "the secret on standard input is of another cluster than the one in {0}. If this machine is to leave that \
                 one, remove {0} and the folder {1}, which holds no records. Otherwise name another file in \
                 {SECRET_FILE_VARIABLE}, and give another --data and --port",
                path.display(),
                self.folder().display()
            );
        }
        // One that was mistaken must not stand in the way of the right one.
        let permit = || farline_admin::permit_first_cluster(&cluster).map_err(anyhow::Error::from);
        // An etcd of its own does not run yet, so its keeper does that.
        let settled = self
            .check_secret(to_join, is_missing)
            .and_then(|()| if is_made && !cluster.is_guarded() { permit() } else { Ok(()) });
        settled.inspect_err(|_| _ = is_missing.then(|| fs::remove_file(&path)))
    }

    fn check_secret(&mut self, to_join: Option<&ClusterName>, is_given: bool) -> Result<()> {
        let (cluster, path) = (self.cluster().with_mark(None), self.cluster().secret_path()?);
        cluster.uses_tls()?;
        let out_of_reach = || format!("cannot reach {cluster} with the secret in {}", path.display());
        if let Some(named) = to_join.filter(|it| it.is_guarded()) {
            named.secret()?;
            retry(REACHING_TIMEOUT, || named.identified()?.mark().with_context(out_of_reach))?;
        }
        let fingerprint = Mark::fingerprint(&cluster.secret()?);
        // A machine leaves its cluster only if it is told to, and not because it finds another secret.
        let may_change = self.fingerprint.is_none() || self.is_founding || to_join.is_some() || is_given;
        if self.fingerprint.replace(fingerprint.clone()) == Some(fingerprint) {
            return Ok(());
        }
        // Another machine with the same home was quicker.
        self.is_founding = false;
        ensure!(
            may_change && !etcd_member::has_data(self),
            "{} is of a cluster with another secret than {}; name the right file in {SECRET_FILE_VARIABLE}, or if that cluster is gone, remove the folder, which holds no records",
            self.folder().display(),
            path.display()
        );
        let mut store = self.cluster().config_store();
        retry(REACHING_TIMEOUT, || store.read()).map(drop).with_context(|| match self.is_first && cluster.is_guarded() {
            true => format!(
                "{} is the secret of an earlier cluster, which does not answer: give the --data that this machine had, or \
                 start the other machines first and --join them, or begin a new cluster under another --name",
                path.display()
            ),
            false => out_of_reach(),
        })
    }
}

/// Home directories are often shared.
fn default_data(name: &str) -> Result<PathBuf> {
    let home = std::env::home_dir().context("there is no home directory, so give --data")?;
    Ok(home.join(".local/share/farline").join(name).join(host_name()))
}

/// The node's options, as they stand on this process's command line.
fn given_options() -> Vec<(String, String)> {
    let (_, matches) = crate::Command::command().get_matches().remove_subcommand().expect("this is one");
    let given = |argument: &clap::Arg| {
        let id = argument.get_id().as_str();
        let mut values =
            matches.get_raw(id).filter(|_| matches.value_source(id) == Some(ValueSource::CommandLine))?;
        Some((argument.get_long()?.to_owned(), values.next()?.to_str()?.to_owned()))
    };
    node::Settings::augment_args(clap::Command::new("node")).get_arguments().filter_map(given).collect()
}

fn is_listened_on(endpoint: SocketAddr) -> bool {
    TcpListener::bind(endpoint).is_err_and(|cause| cause.kind() == ErrorKind::AddrInUse)
}

fn retry<T, E>(timeout: Duration, mut attempt: impl FnMut() -> Result<T, E>) -> Result<T, E> {
    let started = Instant::now();
    loop {
        match attempt() {
            Err(_) if started.elapsed() < timeout => std::thread::sleep(RETRY_INTERVAL),
            last => return last,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::{Value, json};

    #[test]
    fn options_that_the_first_readers_of_the_format_lack_are_remembered_out_of_their_way() {
        let data = tempfile::tempdir().unwrap();
        let path = data.path().join("start/plan.json");
        let released = json!({
            "format": 1, "cluster": "farline://10.0.0.1:7401/lab", "fingerprint": null, "is_founding": false,
            "is_first": true, "address": "10.0.0.1", "port": 7400,
            "options": { "nodes": "3", "redo": "off", "wait-for-all": "false" },
        });
        fs::create_dir(data.path().join("start"))
            .and_then(|()| fs::write(&path, released.to_string()))
            .unwrap();
        for _ in 0..2 {
            let plan = Plan::read(data.path()).unwrap().unwrap();
            assert_eq!(
                Vec::from_iter(plan.node_options()),
                ["--nodes=3", "--redo=off", "--wait-for-all=false"]
            );
            plan.write().unwrap();
            let stored: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
            assert_eq!(stored["options"], json!({ "nodes": "3" }));
        }
    }
}
