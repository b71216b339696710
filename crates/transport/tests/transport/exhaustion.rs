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
