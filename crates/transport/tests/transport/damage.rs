//! A bit that flips in the network breaks its link, is counted, and reaches neither memory nor a caller.
//! So does a whole frame that comes twice, out of turn or on another link.

use crate::proxy::Proxy;
use crate::rig::{Client, Node, Outcome, REGION, REGION_BYTES, assert_fault, eventually, listener, secret};
use farline_transport::{AgentOptions, Disorder};
use farline_verbs::Fault;
use std::cell::Cell;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Out,
    Home,
}

/// The stretch of network that does the damage.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stretch {
    Direct,
    ToRelay,
    Uplink,
}

/// Which way, after how many more bytes, and which bit.
type Flip = Mutex<Option<(Way, usize, usize)>>;

/// Starts a proxy that makes a flip and then clears it. Each connection keeps the one that was `current` when it was opened.
fn flipping_proxy(listener: TcpListener, agent: SocketAddr, current: Arc<Mutex<Arc<Flip>>>) {
    std::thread::spawn(move || {
        for near in listener.incoming() {
            let [near, far] = [near.unwrap(), TcpStream::connect(agent).unwrap()].map(Arc::new);
            let flip = current.lock().unwrap().clone();
            for (way, from, to) in [(Way::Out, near.clone(), far.clone()), (Way::Home, far, near)] {
                let flip = flip.clone();
                std::thread::spawn(move || carry(way, &from, &to, &flip));
            }
        }
    });
}

fn carry(way: Way, mut from: &TcpStream, mut to: &TcpStream, flip: &Flip) {
    let _ = to.set_nodelay(true);
    let mut buffer = [0; 4096];
    while let Ok(length @ 1..) = from.read(&mut buffer) {
        flip.lock().unwrap().take_if(|(wanted, position, bit)| {
            let is_here = *wanted == way && *position < length;
            if is_here {
                buffer[*position] ^= 1 << *bit;
            } else if *wanted == way {
                *position -= length;
            }
            is_here
        });
        let _ = to.write_all(&buffer[..length]);
    }
    let _ = to.shutdown(Shutdown::Write);
}

/// Small numbers, so that an uplink packs them.
const WORDS: [u64; 20] = [0x0505; 20];
/// Verbs take these and those in turn, since an uplink leaves out what is always the same.
const OTHER_WORDS: [u64; 20] = [0x0a0a; 20];

/// Does a WRITE, a CAS and a READ, and asserts that nothing else came of them.
fn verbs(node: &Node, client: &mut Client, case: &str) -> Outcome {
    thread_local!(static TURNS: Cell<[[u64; 20]; 2]> = const { Cell::new([WORDS, OTHER_WORDS]) });
    let [words, next] = TURNS.get();
    TURNS.set([next, words]);
    node.region.write(0, &[0; WORDS.len() + 1]);
    let outcome = client.ask(|request| {
        request.write(REGION, 8, &words).compare_and_swap(REGION, 0, 9, [0]).read(REGION, WORDS.len(), [8])
    });
    let mut memory = vec![0; REGION_BYTES as usize / 8];
    node.region.read(0, &mut memory);
    let asked = [WORDS, OTHER_WORDS].map(|words| [&[9][..], &words].concat());
    let was_asked = |index: usize, word| asked.iter().any(|asked| asked.get(index) == Some(&word));
    let wrong = (0..).zip(memory).find(|&(index, word)| word != 0 && !was_asked(index, word));
    assert_eq!(wrong, None, "{case}: memory holds a word that nobody wrote");
    assert!(outcome.iter().all(|response| response[0] == 0 && response[1..] == words), "{case}: {outcome:?}");
    outcome
}

/// Makes an RPC that the node echoes, and asserts that neither end got anything else.
fn rpc(node: &Node, client: &mut Client, case: &str) -> Outcome {
    client.rpc(0, &WORDS);
    client.poll_until("the call is answered", |client| {
        if let Some(rpc) = node.agent.next_rpc() {
            assert_eq!(rpc.message(), WORDS, "{case}: the node got a call that nobody made");
            rpc.respond(&WORDS);
        }
        !client.responses.is_empty()
    });
    let outcome = client.outcome();
    assert!(outcome.iter().all(|response| *response == WORDS), "{case}: {outcome:?}");
    outcome
}

/// Flips a bit in each byte of `exchange` in turn, from the last to the first, and returns how many bytes went each way.
fn flip_every_byte(stretch: Stretch, exchange: fn(&Node, &mut Client, &str) -> Outcome) -> [usize; 2] {
    let (front, current) = (listener(), Arc::default());
    let proxy = front.local_addr().unwrap();
    let [node, relay] = [stretch != Stretch::ToRelay, stretch == Stretch::ToRelay].map(|is_called| {
        let advertised = is_called.then_some(proxy);
        Node::start_with(
            listener(),
            AgentOptions { secret: secret(), advertised, threads: 2, disorder: Disorder::Mild },
        )
    });
    let called = if stretch == Stretch::ToRelay { &relay } else { &node };
    flipping_proxy(front, called.address(), Arc::clone(&current));
    let damages = |way, position: usize| {
        // A pong that is still on its way to the last client must not take the flip, since nobody would find it.
        if stretch != Stretch::Uplink {
            *current.lock().unwrap() = Arc::default();
        }
        let flip = current.lock().unwrap().clone();
        let mut client = Client::new(if stretch == Stretch::ToRelay { node.address() } else { proxy });
        client.endpoint.set_relay(match stretch {
            Stretch::Direct => None,
            Stretch::ToRelay => Some(proxy),
            Stretch::Uplink => Some(relay.address()),
        });
        client.flush().unwrap();
        let (case, before) = (format!("{way:?}, byte {position}"), called.agent.counters().frames_damaged);
        *flip.lock().unwrap() = Some((way, position, (position + position / 8) % 8));
        let outcome = exchange(&node, &mut client, &case);
        let has_flipped = flip.lock().unwrap().take().is_none();
        // On a busy machine the flip may hit a ping instead, and the exchange then succeeds.
        if outcome.is_err() {
            assert!(has_flipped && matches!(outcome, Err(Fault::Broken(_))), "{case}: {outcome:?}");
            assert_fault(&outcome, "damaged");
        }
        if has_flipped {
            let is_counted = |_: &Client| called.agent.counters().frames_damaged == before + 1;
            client.poll_until(&format!("the damage is counted ({case})"), is_counted);
        }
        if outcome.is_err() {
            exchange(&node, &mut client, &case).expect("the next link works");
        }
        has_flipped
    };
    [Way::Out, Way::Home].map(|way| (0..400).rev().filter(|&position| damages(way, position)).count())
}

#[test]
fn no_flipped_bit_passes_on_a_direct_link() {
    assert!(flip_every_byte(Stretch::Direct, verbs).iter().all(|&bytes| bytes > size_of_val(&WORDS)));
}

#[test]
fn no_flipped_bit_passes_in_a_call() {
    assert!(flip_every_byte(Stretch::Direct, rpc).iter().all(|&bytes| bytes > size_of_val(&WORDS)));
}

#[test]
fn no_flipped_bit_passes_on_the_way_to_a_relay() {
    assert!(flip_every_byte(Stretch::ToRelay, verbs).iter().all(|&bytes| bytes > size_of_val(&WORDS)));
}

#[test]
fn no_flipped_bit_passes_in_the_packed_frames_of_an_uplink() {
    let bytes = flip_every_byte(Stretch::Uplink, verbs);
    assert!(bytes.iter().all(|bytes| (64..size_of_val(&WORDS)).contains(bytes)), "not packed: {bytes:?}");
}

/// A client on a link of its own, and the bytes of each of its WRITEs of `values`, which the network has swallowed.
fn swallowed_writes<const COUNT: usize>(
    node: &Node,
    values: [u64; COUNT],
) -> (Client, Proxy, [Vec<u8>; COUNT]) {
    let proxy = Proxy::start(node.address());
    let mut client = Client::new(proxy.address);
    client.flush().unwrap();
    let frames = values.map(|value| {
        proxy.start_capturing();
        client.post(0).write(REGION, 0, &[value]).flush(REGION);
        client.poll_until("the request is swallowed", |_| proxy.has_captured());
        proxy.stop_capturing()
    });
    (client, proxy, frames)
}

#[track_caller]
fn assert_is_damage(node: &Node, memory: u64) {
    let requests = node.agent.counters().requests;
    eventually("the frame has been seen", || {
        node.agent.counters().frames_damaged == 1 || node.region.load(0) != memory
    });
    assert_eq!((node.region.load(0), node.agent.counters().requests), (memory, requests));
}

#[test]
fn a_frame_that_comes_again_is_not_carried_out() {
    let node = Node::start(Disorder::Mild);
    let (mut client, proxy, [older, newer]) = swallowed_writes(&node, [1, 2]);
    proxy.send_to_agent(&[&older[..], &newer].concat());
    assert!(client.collect(2).iter().all(|(_, outcome)| outcome.is_ok()));
    proxy.send_to_agent(&older);
    assert_is_damage(&node, 2);
}

#[test]
fn a_frame_behind_one_that_was_lost_is_not_carried_out() {
    let node = Node::start(Disorder::Mild);
    let (_client, proxy, [_, newer]) = swallowed_writes(&node, [1, 2]);
    proxy.send_to_agent(&newer);
    assert_is_damage(&node, 0);
}

#[test]
fn a_frame_of_another_link_is_not_carried_out() {
    let node = Node::start(Disorder::Mild);
    let [(_client, _proxy, [frame]), (_other, proxy, _)] =
        [1, 2].map(|value| swallowed_writes(&node, [value]));
    proxy.send_to_agent(&frame);
    assert_is_damage(&node, 0);
}
