//! A log that fails or blocks on every node costs lines, and nothing else.

mod common;

use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};

use common::{FARLINE, Sandbox, assert_serves, map, succeed, wait_until};
use farline::Client;
use farline_admin::Admin;
use rustix::process::Signal;

/// Starts four nodes with such logs, and has them go through a failover, which all of them log.
fn outlive_a_crash(sandbox: &Sandbox, mut log: impl FnMut() -> Stdio) -> (String, Vec<Child>) {
    succeed(&mut sandbox.farline("secret --cluster lab"));
    let mut start = |machine| {
        let options = format!("node --cluster lab --nodes 4 --machine m{machine} --metrics 127.0.0.1:0");
        sandbox.farline(&options).env_remove("RUST_LOG").stderr(log()).spawn().unwrap()
    };
    let mut nodes = Vec::from_iter((0..4).map(&mut start));
    let cluster = sandbox.path("lab").to_str().unwrap().to_owned();
    assert_serves(&cluster);
    let mut victim = nodes.pop().unwrap();
    victim.kill().and_then(|()| victim.wait()).unwrap();
    wait_until("the node has left the map", || map(&cluster).members.len() == 3);
    assert_serves(&cluster);
    assert!(nodes.iter_mut().all(|node| node.try_wait().unwrap().is_none()));
    (cluster, nodes)
}

#[test]
fn a_full_disk_costs_lines_which_are_counted() {
    let sandbox = Sandbox::new();
    let full = || File::options().write(true).open("/dev/full").unwrap().into();
    let (cluster, _nodes) = outlive_a_crash(&sandbox, full);
    let mut client = Client::connect(&cluster).unwrap();
    wait_until("the lines are counted", || {
        let Some(address) = client.status().unwrap().nodes[0].metrics else { return false };
        let (mut stream, mut text) = (TcpStream::connect(address).unwrap(), String::new());
        stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
        stream.read_to_string(&mut text).unwrap();
        text.lines()
            .any(|line| line.strip_prefix("farline_log_lines_lost_total ").is_some_and(|lost| lost != "0"))
    });
}

#[test]
fn a_reader_that_has_gone_ends_no_node() {
    outlive_a_crash(&Sandbox::new(), || std::io::pipe().unwrap().1.into());
}

#[test]
fn a_reader_that_has_stalled_holds_up_no_node_and_gets_the_lines_later() {
    let (mut reader, mut log) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while !log.write(b"\n").is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {}
    log.set_nonblocking(false).unwrap();
    let sandbox = Sandbox::new();
    outlive_a_crash(&sandbox, || OwnedFd::from(log.try_clone().unwrap()).into());

    reader.set_nonblocking(true).unwrap();
    let mut lines = Vec::new();
    wait_until("the lines have come", || {
        let _would_block = reader.read_to_end(&mut lines);
        String::from_utf8_lossy(&lines).contains("a map has opened")
    });
}

#[test]
fn a_terminal_that_hangs_up_ends_no_node_and_nor_does_a_soft_limit_on_its_time() {
    let sandbox = Sandbox::new();
    let (cluster, mut nodes) = outlive_a_crash(&sandbox, Stdio::null);
    for signal in [Signal::HUP, Signal::XCPU] {
        nodes.iter().for_each(|node| common::signal(node.id(), signal));
    }
    assert_serves(&cluster);
    assert!(nodes.iter_mut().all(|node| node.try_wait().unwrap().is_none()));
}

#[test]
fn a_terminal_that_stops_writers_in_its_background_stops_no_node() {
    let sandbox = Sandbox::new();
    succeed(&mut sandbox.farline("secret --cluster lab"));
    // `script` gives the shell a terminal. With job control, `wait` returns when the node is stopped.
    let job =
        format!("stty tostop; set -m; '{FARLINE}' node --cluster lab --nodes 3 & wait $!; echo has stopped");
    let mut terminal = Command::new("script");
    terminal.args(["--quiet", "--flush", "--command", &job, "/dev/null"]).current_dir(sandbox.path(""));
    // By TMPDIR the sandbox knows the node as its own, and ends it.
    terminal.env("SHELL", "bash").env("TMPDIR", sandbox.path("lab").parent().unwrap()).env_remove("RUST_LOG");
    let mut terminal = terminal.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut screen = BufReader::new(terminal.stdout.take().unwrap()).lines().map(Result::unwrap);
    let first = screen.find(|line| line.contains("INFO") || line.contains("has stopped"));
    terminal.kill().and_then(|()| terminal.wait()).unwrap();
    assert!(first.as_ref().is_some_and(|line| line.contains("INFO")), "{first:?}");
}
