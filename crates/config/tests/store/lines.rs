//! What a process asks of an etcd that is silent does not grow with the time, or with its askers.

use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::thread;

use farline_config::{ClusterName, Continuity, EtcdRoster};

use crate::etcd_server::{EtcdServer, free_endpoint};

/// How many requests have come on each connection. None of those may have been closed.
fn requests_at(member: &TcpListener) -> Vec<usize> {
    member.set_nonblocking(true).unwrap();
    let count = |mut connection: TcpStream| {
        let mut bytes = Vec::new();
        connection.set_nonblocking(true).unwrap();
        connection.read_to_end(&mut bytes).expect_err("a request has been given up");
        String::from_utf8_lossy(&bytes).matches(" HTTP/1.1\r\n").count()
    };
    member.incoming().map_while(Result::ok).map(count).collect()
}

#[test]
fn a_silent_member_gets_one_read_however_many_ask_and_though_another_refuses() {
    let silent = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let endpoints = silent.each_ref().map(|it| it.local_addr().unwrap().to_string()).join(",");
    let name: ClusterName = format!("etcd://{endpoints},{}/test", free_endpoint()).parse().unwrap();
    thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| (0..3).for_each(|_| _ = name.config_store().read().unwrap_err()));
            scope.spawn(|| (0..3).for_each(|_| assert!(!EtcdRoster::of(&name).health().has_quorum)));
        }
    });
    assert_eq!(silent.each_ref().map(requests_at), [[1]; 4]);
}

#[test]
fn a_silent_member_gets_two_swaps_and_one_question_of_each_other_kind() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let name: ClusterName = format!("etcd://{}/test", silent.local_addr().unwrap()).parse().unwrap();
    thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| (0..2).for_each(|_| _ = name.config_store().swap(None, b"map").unwrap_err()));
            scope.spawn(|| assert_eq!(Continuity::default().check(&mut name.config_store()), None));
        }
    });
    assert_eq!(requests_at(&silent), [1; 4]);
}

/// The answer to a read that was sent before a swap would be stale.
#[test]
fn a_late_answer_goes_to_nobody_else_and_a_swap_that_was_never_sent_does_not_happen_later() {
    let etcd = EtcdServer::start();
    let names = ["a", "b", "c"].map(|name| etcd.cluster(name));
    etcd.cluster("other").config_store().swap(None, b"other").unwrap();
    etcd.silence();
    etcd.cluster("other").config_store().read().unwrap_err();
    names.iter().for_each(|name| _ = name.config_store().swap(None, b"map").unwrap_err());
    etcd.wake();
    let mut last = names[2].config_store();
    let version = (0..10).find_map(|_| last.read().ok()).unwrap();
    assert_eq!(version, None);
}
