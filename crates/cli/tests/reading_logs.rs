//! What is read from the redo logs: the largest list of tables, and damage near their ends.

mod common;

use std::fs;
use std::path::Path;

use common::{Sandbox, fail, signal, succeed};
use farline::{Client, Schema, Type};
use rustix::process::Signal;

fn end_nodes(sandbox: &Sandbox) {
    let pids = sandbox.processes();
    [Signal::STOP, Signal::KILL].into_iter().for_each(|it| pids.iter().for_each(|&pid| signal(pid, it)));
    sandbox.await_end_of(&pids);
}

#[test]
fn a_cluster_whose_schemas_are_at_their_limit_comes_back() {
    let sandbox = Sandbox::new();
    let run = |words: &str| succeed(&mut sandbox.farline(&format!("{words} --cluster c")));
    run("up --nodes 3 --log 1GiB");
    let connect = || Client::connect(sandbox.path("c").to_str().unwrap()).unwrap();
    let letters = || ('a'..='z').chain('A'..='Z');
    let names = letters().flat_map(|first| letters().map(move |second| format!("{first}{second}")));
    let schema = names.fold(Schema::new(), |schema, name| schema.plain(&name, Type::U8));
    let mut client = connect();
    let count = (0..).take_while(|it| client.create_table(&format!("t{it}"), &schema, 1).is_ok()).count();
    assert!(count > 300, "{count}");
    run("sync");
    end_nodes(&sandbox);
    run("up --log 1GiB");
    assert!(connect().open_table(&format!("t{}", count - 1)).is_ok());
}

#[test]
fn damage_near_the_end_of_a_log_does_not_pass_for_a_torn_write() {
    let sandbox = Sandbox::new();
    let run = |words: &str| succeed(&mut sandbox.farline(&format!("{words} --cluster c")));
    run("up --nodes 3");
    run("table create t --records 9 a:u64");
    let [log, label] = ["0000000001.redo", "disk"].map(|it| sandbox.path("c/data/node-0/redo").join(it));
    let change = |value: u64| [format!("update t 7.a={value}"), "sync".into()].map(|it| run(&it));
    change(1);
    let early = fs::metadata(&log).unwrap().len() as usize;
    (2..6).for_each(|value| drop(change(value)));
    end_nodes(&sandbox);

    let verify = || sandbox.farline("verify --disks c/data/node-0/redo c/data/node-1/redo");
    let faults_after = |path: &Path, harm: &dyn Fn(&mut Vec<u8>)| {
        let whole = fs::read(path).unwrap();
        let mut bytes = whole.clone();
        harm(&mut bytes);
        fs::write(path, bytes).unwrap();
        let output = verify().output().unwrap();
        fs::write(path, whole).unwrap();
        if output.status.success() { String::new() } else { String::from_utf8(output.stdout).unwrap() }
    };
    assert_eq!(faults_after(&log, &|bytes| bytes.extend([200, 0, 0, 0, 1, 2, 3])), "", "it is only torn");
    assert!(faults_after(&log, &|bytes| bytes[early - 1] ^= 1).contains("a sound frame follows"));
    assert!(faults_after(&log, &|bytes| bytes[early + 3] ^= 1).contains("which was durable"));
    assert!(faults_after(&label, &|bytes| bytes[40] ^= 1).contains("`disk` is damaged"));
    fs::File::options().write(true).open(&log).unwrap().set_len(early as u64).unwrap();
    fail(&mut sandbox.farline("verify --disks c/data/node-0/redo"), "was durable");
}
