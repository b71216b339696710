//! `farline start`, on machines that are loopback addresses with homes of their own. checks/newcomer has the longer stories.

mod common;
#[path = "../../config/tests/etcd_server/mod.rs"]
mod etcd_server;
#[path = "start/etcd_versions.rs"]
mod etcd_versions;
#[path = "start/logged.rs"]
mod logged;
#[path = "start/names.rs"]
mod names;
#[path = "start/resuming.rs"]
mod resuming;
#[path = "start/seats.rs"]
mod seats;

use std::fs::{self, File, Permissions};
use std::ops::Range;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::PathBuf;
use std::process::Command;
use std::thread;

use common::{Sandbox, fail, json, signal, succeed, wait_until};
use farline_lab::Hosts;
use rustix::process::Signal;

const SECRET: &str = ".config/farline/lab.secret";
const WHOLE: &str = "3 nodes, every shard has three complete replicas";

struct Machines {
    sandbox: Sandbox,
    hosts: Vec<String>,
}

impl Machines {
    fn new(count: usize) -> Machines {
        Machines { sandbox: Sandbox::new(), hosts: Hosts::loopback(count).hosts }
    }

    fn cluster(&self) -> String {
        format!("farline://{}:7401/lab", self.hosts[0])
    }

    fn farline(&self, machine: usize, arguments: &str) -> Command {
        let mut command = self.sandbox.farline(arguments);
        command.env("HOME", self.sandbox.path(&machine.to_string())).env("FARLINE_CLUSTER", self.cluster());
        command.env_remove("XDG_CACHE_HOME");
        command
    }

    fn start(&self, machine: usize) -> Command {
        let place = format!("--address {} --machine m{machine}", self.hosts[machine]);
        let mut command = self.farline(machine, &format!("start --nodes 3 --agent-threads 1 {place}"));
        if machine > 0 {
            command
                .args(["--join", &self.cluster()])
                .stdin(File::open(self.sandbox.path("0").join(SECRET)).unwrap());
        }
        command
    }

    /// Starts a node that fails with the machine `label`. It founds a cluster, unless it joins that of the machine `via`.
    fn start_as(&self, machine: usize, label: usize, via: Option<usize>) -> Command {
        let host = &self.hosts[machine];
        let place = format!("--address {host} --machine m{label} --metrics {host}:7403");
        let mut command = self.farline(machine, &format!("start --nodes 3 --agent-threads 1 {place}"));
        // So many would otherwise go round their slow ones, and these tests are of the rules that all sizes share.
        command.args((self.hosts.len() >= 8).then_some("--wait-for-all"));
        if let Some(via) = via {
            command
                .args(["--join", &self.name_of(via..via + 1)])
                .stdin(File::open(self.secret(via)).unwrap());
        }
        command
    }

    /// A name without a mark, as a user may write it.
    fn name_of(&self, machines: Range<usize>) -> String {
        format!("farline://{}:7401/lab", self.hosts[machines].join(":7401,"))
    }

    fn secret(&self, machine: usize) -> PathBuf {
        self.sandbox.path(&machine.to_string()).join(SECRET)
    }

    /// Those of one machine.
    fn processes_on(&self, machine: usize) -> Vec<u32> {
        self.processes_with(self.folder(&machine.to_string()).parent().unwrap().to_str().unwrap())
    }

    fn power_off(&self, machine: usize) {
        wait_until("the machine is off", || {
            let pids = self.processes_on(machine);
            let kill = |pid| _ = rustix::process::kill_process(pid, Signal::KILL);
            pids.iter().filter_map(|&pid| rustix::process::Pid::from_raw(pid as i32)).for_each(kill);
            pids.is_empty()
        });
    }

    fn start_together(&self, machines: Range<usize>) {
        thread::scope(|scope| {
            machines.for_each(|machine| _ = scope.spawn(move || succeed(&mut self.start(machine))))
        });
    }

    fn await_output(&self, arguments: &str, expected: &str) {
        wait_until(expected, || {
            let output = self.farline(1, arguments).output().unwrap();
            let [printed, remarks] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
            eprintln!("{printed}{remarks}");
            printed.contains(expected)
        });
    }

    fn folder(&self, machine: &str) -> PathBuf {
        let data = self.sandbox.path(machine).join(".local/share/farline/lab");
        data.join(farline_config::host_name()).join("start")
    }

    /// The processes whose arguments have this text. A zero follows each argument.
    fn processes_with(&self, text: &str) -> Vec<u32> {
        let has_it =
            |pid: &u32| fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.contains(text));
        self.sandbox.processes().into_iter().filter(has_it).collect()
    }

    fn await_ending(&self) {
        wait_until("every process has ended", || self.sandbox.processes().is_empty());
    }
}

#[test]
fn without_a_log_the_records_come_back_by_themselves_after_a_stop_and_only_then() {
    let machines = Machines { sandbox: Sandbox::without_log(), ..Machines::new(3) };
    let run = |arguments| succeed(&mut machines.farline(1, arguments));
    machines.start_together(0..1);
    machines.start_together(1..3);
    machines.await_output("status", WHOLE);
    run("table create graph --records 9 label:u64");
    run("update graph 7.label=42");
    run("stop");
    machines.await_ending();
    machines.start_together(0..3);
    machines.await_output("get graph 7", "7: label=42");

    let answering = || {
        let status = json(&mut machines.farline(1, "status"));
        let nodes = status["nodes"].as_array().unwrap().iter().filter(|node| node["answering"] == true);
        Vec::from_iter(nodes.map(|node| node["pid"].as_u64().unwrap() as u32))
    };
    let victim = answering()[0];
    signal(victim, Signal::KILL);
    wait_until("it has been started again", || answering().iter().filter(|&&pid| pid != victim).count() == 3);
    machines.await_output("status", WHOLE);

    machines.processes_with("\0supervisor\0").into_iter().for_each(|pid| signal(pid, Signal::KILL));
    machines.await_ending();
    machines.start_together(0..3);
    machines.await_output("status", "3 of the 3 nodes have been restarted");
}

#[test]
fn two_machines_of_three_that_cannot_prove_their_last_end_name_the_repair() {
    let machines = Machines::new(3);
    (0..3).for_each(|machine| machines.start_together(machine..machine + 1));
    machines.await_output("status", WHOLE);
    succeed(&mut machines.farline(0, "table create graph --records 9 label:u64"));
    succeed(&mut machines.farline(0, "checkpoint"));
    let off = [1, 2];
    off.iter().flat_map(|&machine| machines.processes_on(machine)).for_each(|pid| signal(pid, Signal::STOP));
    for machine in off {
        machines.power_off(machine);
        let note = format!("map-at-{}:7400", machines.hosts[machine]);
        fs::remove_file(machines.secret(machine).with_added_extension(note)).unwrap();
    }
    let machines = &machines;
    let said = thread::scope(|scope| {
        off.map(|machine| scope.spawn(move || succeed(&mut machines.start(machine))))
            .map(|it| it.join().unwrap())
    });
    assert!(said.iter().all(|it| it.contains("farline repair --confirm-ended")), "{said:?}");
    succeed(&mut machines.farline(0, "repair --confirm-ended"));
    machines.await_output("status", WHOLE);
    machines.await_output("status", "before a repair");
}

#[test]
fn a_supervisor_that_is_terminated_lets_its_node_leave_word_of_its_end() {
    let machines = Machines::new(3);
    (0..3).for_each(|machine| machines.start_together(machine..machine + 1));
    machines.await_output("status", WHOLE);
    let own = machines.processes_on(2);
    let supervisor = machines.processes_with("\0supervisor\0").into_iter().find(|it| own.contains(it));
    signal(supervisor.unwrap(), Signal::TERM);
    wait_until("all its processes have ended", || machines.processes_on(2).is_empty());
    let note = machines.secret(2).with_added_extension(format!("map-at-{}:7400", machines.hosts[2]));
    assert!(fs::read_to_string(note).unwrap().contains(r#""has_ended":true"#));
}

#[test]
fn a_member_of_etcd_whose_data_is_damaged_is_made_anew() {
    let machines = Machines::new(3);
    (0..3).for_each(|machine| machines.start_together(machine..machine + 1));
    let (data, garbage) = (machines.folder("2").join("etcd"), machines.sandbox.path("garbage"));
    let store = data.join("member/snap/db");
    // The member that runs keeps the file that it has open.
    fs::write(&garbage, [7; 1 << 16]).and_then(|()| fs::rename(&garbage, &store)).unwrap();
    machines
        .processes_with(&format!("{}\0", data.display()))
        .into_iter()
        .for_each(|it| signal(it, Signal::KILL));
    let knows_the_first = || {
        let peer = format!("{}:7402", machines.hosts[0]);
        fs::read(&store).is_ok_and(|bytes| String::from_utf8_lossy(&bytes).contains(&peer))
    };
    wait_until("it has been filled again", knows_the_first);
}

#[test]
fn nobody_gets_into_etcd_without_the_secret() {
    let machines = Machines::new(2);
    let (printed, home) = (succeed(&mut machines.start(0)), machines.sandbox.path("0"));
    let secret = hex::FromHex::from_hex(fs::read_to_string(home.join(SECRET)).unwrap().trim()).unwrap();
    let mark = farline_config::Mark::of(&secret);
    assert!(printed.contains(&format!(
        "\n  farline start --join {}@{mark} --agent-threads 1 --nodes 3\n",
        machines.cluster()
    )));
    assert!(!printed.contains(fs::read_to_string(home.join(SECRET)).unwrap().trim()));

    // Another cluster's member stands for a stranger with a certificate of the same kind.
    succeed(&mut machines.farline(1, &format!("start --address {}", machines.hosts[1])));
    fs::write(machines.sandbox.path("request"), "GET /version HTTP/1.0\r\n\r\n").unwrap();
    let is_answered = |port: u16, holder: Option<&str>| {
        let mut client = Command::new("openssl");
        client.args(["s_client", "-quiet", "-connect", &format!("{}:{port}", machines.hosts[0])]);
        for (holder, part) in holder.iter().flat_map(|it| [(it, "cert"), (it, "key")]) {
            client.arg(format!("-{part}")).arg(machines.folder(holder).join(format!("etcd-{part}.pem")));
        }
        let output = client.stdin(File::open(machines.sandbox.path("request")).unwrap()).output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("etcdserver")
    };
    for port in [7401, 7402] {
        assert_eq!(
            [Some("0"), Some("1"), None].map(|holder| is_answered(port, holder)),
            [true, false, false],
            "{port}"
        );
    }
}

#[test]
fn without_etcd_it_says_how_to_get_that_and_leaves_nothing() {
    let machines = Machines::new(1);
    fail(machines.start(0).env("PATH", "/nowhere"), "conda install");
    machines.sandbox.assert_empty();
}

#[test]
fn a_folder_in_which_others_can_write_is_refused_and_no_link_there_is_followed() {
    let machines = Machines::new(1);
    let (folder, notes) = (machines.folder("0"), machines.sandbox.path("notes"));
    fs::create_dir_all(&folder).and_then(|()| fs::write(&notes, "mine")).unwrap();
    symlink(&notes, folder.join("pid")).unwrap();
    for open in [&folder, folder.parent().unwrap()] {
        fs::set_permissions(open, Permissions::from_mode(0o777)).unwrap();
        let refusal = format!("{} is not safe to use", open.display());
        fail(&mut machines.start(0), &refusal);
        fail(machines.farline(0, "up --cluster").arg(open.join("local")), &refusal);
        fs::set_permissions(open, Permissions::from_mode(0o755)).unwrap();
    }
    assert_eq!(fs::read_to_string(notes).unwrap(), "mine");
}

#[test]
fn the_nodes_unit_can_read_the_device_that_tells_a_copied_machine() {
    let unit = include_str!("../../../deploy/systemd/farline-node.service");
    assert!(!unit.contains("\nPrivateDevices=") && unit.contains("\nDeviceAllow=/dev/vmclock0 r\n"));
    assert!(
        include_str!("../../../deploy/systemd/60-farline.rules").contains(r#""vmclock0", GROUP="farline""#)
    );
}

#[test]
fn the_nodes_unit_has_a_folder_for_its_last_word() {
    assert!(include_str!("../../../deploy/systemd/farline-node.service").contains("\nCacheDirectory="));
}

#[test]
fn a_machine_that_differs_over_tls_is_refused_whether_it_is_new_or_comes_back() {
    let machines = Machines::new(3);
    let refuse = || {
        fail(machines.start(2).env("FARLINE_TLS", "off"), "FARLINE_TLS must be the same");
        wait_until("it has left nothing running", || machines.processes_on(2).is_empty());
    };
    (0..2).for_each(|machine| machines.start_together(machine..machine + 1));
    refuse();
    machines.start_together(2..3);
    machines.await_output("status", WHOLE);
    machines.power_off(2);
    refuse();
    machines.start_together(2..3);
    machines.await_output("status", WHOLE);
}
