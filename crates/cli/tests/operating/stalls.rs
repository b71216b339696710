//! A cluster that commits nothing says so on every node.

use std::fs;

use farline_admin::Admin;
use farline_admin::local::Plan;
use rustix::process::Signal;

use crate::common::{Sandbox, cluster_with, connect, signal, wait_until};
use crate::lab::Lab;
use crate::metrics::{get, logs};

#[test]
fn health_and_the_log_say_why_updates_wait_while_no_map_can_be_recorded() {
    for victim in [0, 4] {
        let lab = Lab { cluster: cluster_with(Plan::default()), sandbox: Sandbox::new() };
        let store = ["register", "register-away"].map(|name| format!("{}/{name}", lab.cluster.name()));
        let (mut client, mut nodes) = (connect(&lab.cluster), Vec::new());
        // A file in place of its folder makes a store that cannot be used.
        wait_until("the store has failed while all were active", || {
            fs::rename(&store[0], &store[1]).and_then(|()| fs::write(&store[0], [])).unwrap();
            nodes = client.status().map_or(Vec::new(), |status| status.nodes);
            let is_calm = nodes.len() == 5
                && nodes.iter().all(|node| node.cause.is_none() && node.activity.epoch.is_some());
            if !is_calm {
                fs::remove_file(&store[0]).and_then(|()| fs::rename(&store[1], &store[0])).unwrap();
            }
            is_calm
        });
        signal(nodes.remove(victim).pid, Signal::KILL);
        let all_say =
            |words: &str| nodes.iter().all(|node| get(node.metrics.unwrap(), "/health").contains(words));
        wait_until("every node says why", || all_say("HTTP/1.1 503") && all_say("do not respond"));
        wait_until("every log says so", || logs(&lab).matches("updates wait").count() >= 4);

        fs::remove_file(&store[0]).and_then(|()| fs::rename(&store[1], &store[0])).unwrap();
        wait_until("every node is healthy", || all_say("HTTP/1.1 200"));
    }
}
