//! Connections that prove nothing, or that stall, take only a bounded part of an agent.

use crate::proxy::Proxy;
use crate::rig::{Client, Node, REGION, VERSION, eventually};
use farline_transport::Disorder;
use farline_verbs::BODY_WORDS_MAX;
use farline_verbs::outbox::Header;
use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;
use zerocopy::IntoBytes;

#[test]
fn a_handshake_that_stalls_at_any_step_or_dribbles_is_ended() {
    let node = Node::start(Disorder::Mild);
    let hello = [b"farline\n", [VERSION, 1, 0, 0, 0, 0].as_bytes()].concat();
    let connect = |bytes: &[u8]| {
        let mut stream = TcpStream::connect(node.address()).unwrap();
        stream.write_all(bytes).unwrap();
        stream
    };
    let _stalled = [&[][..], &hello[..20], &hello, &[&hello[..], &[0; 31]].concat()].map(connect);
    let mut dribbling = connect(&[]);
    // The hello would be whole only after 56 seconds, and no pause is long.
    let cut_off = hello.iter().any(|&byte| {
        std::thread::sleep(Duration::from_secs(1));
        node.client().flush().unwrap();
        dribbling.write_all(&[byte]).is_err()
    });
    assert!(cut_off);
    eventually("all five are dropped", || node.agent.counters().links_denied == 5);
}

#[test]
fn links_that_stall_inside_the_longest_frame_hold_up_nobody() {
    let node = Node::start(Disorder::Mild);
    let header = Header { body_words: BODY_WORDS_MAX as u32, kind: Header::REQUEST, peer: 0, tag: 0, key: 0 };
    let stall = |is_relayed: bool| {
        let proxy = Proxy::start(node.address());
        let mut client = Client::new(if is_relayed { node.address() } else { proxy.address });
        client.endpoint.set_relay(is_relayed.then_some(proxy.address));
        client.flush().unwrap();
        proxy.forge_for_agent(header, &[]);
        proxy.send_to_agent(&[0; 100]);
        (client, proxy)
    };
    let _stalled = [false, false, false, false, true, true].map(stall);
    for mut client in [node.client(), node.client_of(node.address())] {
        assert_eq!(client.ask(|request| request.write(REGION, 0, &[5]).read(REGION, 1, [0])), Ok(vec![5]));
    }
}

#[test]
fn the_long_responses_to_calls_are_not_kept_for_a_link_that_takes_none() {
    const CALLS: usize = 200;
    let node = Node::start(Disorder::Mild);
    let (mut client, mut rpcs) = (node.client(), Vec::new());
    (0..CALLS).for_each(|tag| client.rpc(tag as u64, &[]));
    client.poll_until("the node has them all", |_| {
        rpcs.extend(std::iter::from_fn(|| node.agent.next_rpc()));
        rpcs.len() == CALLS
    });
    let mebibyte = vec![0; 1 << 17];
    let last = rpcs.pop().unwrap();
    rpcs.into_iter().for_each(|rpc| rpc.respond(&mebibyte));
    last.respond(&[7]);
    // By the time that its thread has served another link, it has seen to those responses.
    (0..2)
        .map(|_| node.client())
        .collect::<Vec<_>>()
        .iter_mut()
        .for_each(|other| drop(other.flush().unwrap()));

    let outcomes = client.collect(CALLS);
    let kept = outcomes.iter().filter(|(_, outcome)| outcome.as_ref() == Ok(&mebibyte)).count();
    // The sockets hold some too.
    assert!((8..CALLS / 2).contains(&kept), "{kept} MiB were kept");
    assert_eq!(outcomes[CALLS - 1].1, Ok(vec![7]), "a short response still comes");
}
