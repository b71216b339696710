//! Somebody without the secret listens where a node used to, and is called. That gains it nothing, and costs little.

use crate::handshake::{CHALLENGE_BYTES, HELLO_BYTES, PROOF_BYTES, prove};
use crate::rig::{Client, Node, PATIENCE, REGION, VERSION, assert_fault, eventually, listener, secret};
use farline_transport::{AgentOptions, Disorder, Endpoint, Secret};
use farline_verbs::Fault;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;
use zerocopy::IntoBytes;

fn node(listener: TcpListener, secret: Secret) -> Node {
    Node::start_with(
        listener,
        AgentOptions { secret, advertised: None, threads: 1, disorder: Disorder::Mild },
    )
}

fn take<const BYTES: usize>(mut stream: &TcpStream) -> std::io::Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.read_exact(&mut bytes).map(|()| bytes)
}

/// A client that has called the stranger, the stranger's end of that call, and the hello.
fn call(stranger: &TcpListener, secret: Secret) -> (Client, TcpStream, [u8; HELLO_BYTES]) {
    let mut client =
        Client { endpoint: Endpoint::new(secret), ..Client::new(stranger.local_addr().unwrap()) };
    client.post(0).flush(REGION);
    client.poll();
    let (caller, _) = stranger.accept().unwrap();
    client.poll();
    let hello = take(&caller).unwrap();
    (client, caller, hello)
}

/// Passes the hello on to `agent`, and its challenge back.
fn pass_on(mut caller: &TcpStream, hello: &[u8], agent: SocketAddr) -> TcpStream {
    let mut link = TcpStream::connect(agent).unwrap();
    link.write_all(hello).unwrap();
    caller.write_all(&take::<CHALLENGE_BYTES>(&link).unwrap()).unwrap();
    link
}

#[test]
fn a_call_that_is_passed_on_to_another_agent_gets_no_proof() {
    for secret in [secret(), secret().with_tls(true)] {
        let node = node(listener(), secret.clone());
        let (mut client, caller, hello) = call(&listener(), secret);
        let _link = pass_on(&caller, &hello, node.address());
        assert_fault(&client.outcome(), "wrong address");
        assert!(take::<1>(&caller).is_err());
    }
}

#[test]
fn a_call_that_is_kept_until_an_agent_has_the_address_opens_no_link() {
    let stranger = listener();
    let (mut client, caller, hello) = call(&stranger, secret());
    let node = node(stranger, secret());
    let mut link = pass_on(&caller, &hello, node.address());
    client.outcome().expect("the client calls again, and loses nothing");
    link.write_all(&take::<PROOF_BYTES>(&caller).unwrap()).unwrap();
    assert_eq!(link.read(&mut [0]).unwrap(), 0, "the agent hangs up");
    assert_eq!((node.agent.counters().links_accepted, node.agent.counters().links_denied), (1, 0));
}

#[test]
fn an_agents_proof_is_good_neither_for_another_call_nor_as_an_endpoints() {
    let front = listener();
    let advertised = Some(front.local_addr().unwrap());
    let options = AgentOptions { secret: secret(), advertised, threads: 1, disorder: Disorder::Mild };
    let node = Node::start_with(listener(), options);
    let (_client, _caller, hello) = call(&front, secret());
    let mut link = TcpStream::connect(node.address()).unwrap();
    link.write_all(&hello).unwrap();
    let challenge = take::<CHALLENGE_BYTES>(&link).unwrap();

    link.write_all(&challenge[CHALLENGE_BYTES - PROOF_BYTES..]).unwrap();
    eventually("the reflection is denied", || node.agent.counters().links_denied == 1);
    let (mut client, mut caller, _) = call(&front, secret());
    caller.write_all(&challenge).unwrap();
    assert!(matches!(client.outcome(), Err(Fault::Denied(_))));
}

#[test]
fn clusters_with_one_secret_do_not_serve_each_other() {
    let node = node(listener(), secret().with_cluster("new"));
    let flush =
        |name| Client { endpoint: Endpoint::new(secret().with_cluster(name)), ..node.client() }.flush();
    assert_fault(&flush("old"), "wrong cluster");
    flush("new").unwrap();
}

#[test]
fn a_link_that_never_finishes_tls_is_not_admitted() {
    let node = node(listener(), secret().with_tls(true));
    let hello = [b"farline\n", [VERSION, 1 | 1 << 8, 0, 0, 0, 0].as_bytes()].concat();
    let mut link = TcpStream::connect(node.address()).unwrap();
    link.write_all(&hello).unwrap();
    let challenge = take::<CHALLENGE_BYTES>(&link).unwrap();
    link.write_all(&prove("endpoint", &hello, &challenge, node.address())).unwrap();
    assert_eq!(link.read(&mut [0]).unwrap(), 0, "the agent hangs up at the handshake's limit");
    assert_eq!(node.agent.counters().links_accepted, 0);
}

fn denial_header(words: u64) -> [u64; 3] {
    [9 << 32 | words, 0, 3]
}

#[test]
fn a_long_denial_is_refused_by_its_header() {
    let (mut client, mut caller, _) = call(&listener(), secret());
    caller.write_all(denial_header(1 << 20).as_bytes()).unwrap();
    assert_fault(&client.outcome(), "not a farline agent");
}

#[test]
fn a_denial_cannot_forge_a_log_line_or_steer_a_terminal() {
    let (mut client, mut caller, _) = call(&listener(), secret());
    caller.write_all(&[denial_header(1).as_bytes(), b"a\nb\x1b[2J\xFF"].concat()).unwrap();
    assert_fault(&client.outcome(), r"a\nb\u{1b}[2J\u{fffd}");
}

#[test]
fn a_reply_that_dribbles_holds_a_call_no_longer_than_silence_does() {
    let stranger = listener();
    let (mut client, mut caller, _) = call(&stranger, secret());
    caller.write_all(denial_header(32).as_bytes()).unwrap();
    let mut bytes = 0;
    client.poll_until("the call fails", |client| {
        std::thread::sleep(Duration::from_millis(50));
        bytes += caller.write(b"x").unwrap_or(1);
        !client.responses.is_empty()
    });
    assert_fault(&client.outcome(), "silent");
    assert!(bytes < 100, "it took {bytes} bytes, at 20 a second");
}

/// The hello of a node or a client under TLS, and the means to send it to `agent` and take its challenge.
fn caller(is_node: bool, agent: SocketAddr) -> impl Fn() -> TcpStream {
    let secret = secret().with_tls(true);
    let (_, _, hello) = call(&listener(), if is_node { secret.for_node() } else { secret });
    move || {
        let mut link = TcpStream::connect(agent).unwrap();
        link.write_all(&hello).unwrap();
        take::<CHALLENGE_BYTES>(&link).unwrap();
        link
    }
}

#[test]
fn a_full_agent_turns_a_client_away_before_a_node_and_says_nothing_in_the_clear_after_its_challenge() {
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    let files = rustix::process::Rlimit { current: files.maximum, ..files };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, files).unwrap();
    let agent = node(listener(), secret().with_tls(true));
    let [as_node, as_client] = [true, false].map(|is_node| caller(is_node, agent.address()));
    let (nodes, mut clients, mut crowd) = (as_node(), as_client(), Vec::new());
    while agent.agent.counters().links_denied == 0 {
        crowd.push(as_client());
    }
    assert_eq!(clients.read(&mut [0]).unwrap(), 0, "it would pass for a damaged record");
    nodes.set_nonblocking(true).unwrap();
    assert_eq!(nodes.peek(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);

    // Those who only claim to be nodes cannot keep a client out.
    crowd.extend(Vec::from_iter((0..crowd.len()).map(|_| as_node())));
    let endpoint = Endpoint::new(secret().with_tls(true));
    Client { endpoint, ..Client::new(agent.address()) }.flush().unwrap();
}
