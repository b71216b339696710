//! Every way of watching a cluster says who trails, how far behind, and why.

use farline::{Outcome, Update};
use farline_admin::Admin;
use farline_admin::local::Plan;
use rustix::process::Signal;

use crate::common::{Sandbox, cluster_with, connect, fail, json, signal, stop, succeed, wait_until};
use crate::lab::Lab;
use crate::metrics::{get, logs, total};

#[test]
fn status_top_the_metrics_and_the_log_name_a_frozen_member() {
    let lab = Lab { cluster: cluster_with(Plan { nodes: 4, ..Plan::default() }), sandbox: Sandbox::new() };
    lab.run("table create t --records 1000 value:u64");
    let mut client = connect(&lab.cluster);
    let value = client.open_table("t").unwrap().field::<u64>("value").unwrap();
    let nodes = client.status().unwrap().nodes;
    let (victim, all) = (&nodes[3], Vec::from_iter(nodes.iter().map(|node| node.metrics.unwrap())));
    let (address, others) = (victim.address.to_string(), &all[..3]);
    stop(victim.pid);
    for id in 0..100 {
        assert_eq!(client.update(Update::new().set(id, value, 1).clone()).unwrap(), Outcome::Committed);
    }
    wait_until("the log is counted", || total(others, "farline_log_bytes") > 0.0);

    // It is late at first, and lost if this machine is so busy that the test takes 5 s.
    let status = json(&mut lab.command("status"));
    let node = status["nodes"].as_array().unwrap().iter().find(|node| node["address"] == address).unwrap();
    assert!(node["state"] == "trailing" && node["cause"].is_string() && node["answering"] == false, "{node}");
    assert!(node["cuts_behind"].as_u64().unwrap() >= 90, "{node}");
    let labels = format!("member=\"{address}\",machine=\"{}\"", victim.machine);
    wait_until("the sequencer's metrics name it", || {
        let text = get(client.status().unwrap().nodes[0].metrics.unwrap(), "/metrics");
        let figure = |name: &str| {
            let series = format!("farline_member_{name}{{{labels}}} ");
            text.lines().find_map(|line| line.strip_prefix(&series)?.parse().ok()).unwrap_or(0.0)
        };
        text.contains(&format!("farline_member_trailing{{{labels},cause=\""))
            && figure("cuts_behind") >= 90.0
            && figure("response_seconds") > 0.2
    });
    for command in ["status", "top --interval 0.1"] {
        let text = lab.run(command);
        println!("{text}");
        assert!(
            text.lines().any(|line| line.starts_with(&address) && line.contains("trailing: l")),
            "{text}"
        );
    }
    let words = format!("a member trails member={address} machine=\"{}\" cause=", victim.machine);
    wait_until("the log names it", || {
        logs(&lab).lines().any(|it| it.contains(&words) && it.contains("cuts_behind="))
    });

    signal(victim.pid, Signal::CONT);
    wait_until("it has caught up and is healthy", || {
        total(&all[3..], "farline_bytes_replayed_total") + total(&all[3..], "farline_bytes_copied_total")
            > 0.0
            && get(all[3], "/health").starts_with("HTTP/1.1 200")
            && !lab.run("status").contains("trail")
    });
}

#[test]
fn a_member_that_trails_says_so_itself() {
    let lab = Lab { cluster: cluster_with(Plan { nodes: 4, ..Plan::default() }), sandbox: Sandbox::new() };
    let mut client = connect(&lab.cluster);
    let victim = client.status().unwrap().nodes.remove(3);
    let address = victim.metrics.unwrap();
    assert_eq!(total(&[address], "farline_trailing{cause=\"late\"}"), 0.0);
    // It runs only while it is asked, and so is never prompt for long enough to come back.
    wait_until("it says that it is late", || {
        stop(victim.pid);
        std::thread::sleep(std::time::Duration::from_millis(400));
        signal(victim.pid, Signal::CONT);
        let health = get(address, "/health");
        health.starts_with("HTTP/1.1 503")
            && health.contains("the node trails: late")
            && total(&[address], "farline_trailing{cause=\"late\"}") == 1.0
    });
}

#[test]
fn the_budget_for_the_log_reaches_the_nodes() {
    let sandbox = Sandbox::new();
    fail(&mut sandbox.farline("up --cluster lab --nodes 3 --log 512"), "log takes at least 1 MiB");
    succeed(&mut sandbox.farline("up --cluster lab --nodes 3 --log 64MiB"));
    succeed(&mut sandbox.farline("down --cluster lab"));
}
