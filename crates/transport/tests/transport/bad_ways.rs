//! Ways that are not down, but lose some packets or are narrow.

use crate::gate::{Gated, client, write_in_the_end};
use crate::rig::{Client, Outcome, REGION, REGION_BYTES, assert_fault, eventually, secret};
use farline_verbs::Tag;
use std::sync::atomic::Ordering::SeqCst;

const REGION_WORDS: usize = REGION_BYTES as usize / 8;

fn write_and_read(client: &mut Client, words: usize) -> Outcome {
    client.ask(|it| it.write(REGION, 0, &vec![u64::MAX; words]).fence().read(REGION, words, [0]))
}

#[test]
fn a_link_that_loses_only_large_packets_takes_a_bridge_and_stays_on_it() {
    for direction in 0..2 {
        let nodes = [(); 2].map(|()| Gated::start(&secret()));
        nodes[0].gate.loses_large_packets[direction].store(true, SeqCst);
        let mut client = client(&secret(), &nodes);
        write_in_the_end(&mut client, 1);
        eventually("large frames pass", || write_and_read(&mut client, 1000).is_ok());
        let tries = nodes[0].gate.begun.load(SeqCst);
        eventually("the direct way has been tried twice more", || {
            write_and_read(&mut client, 1000).unwrap();
            nodes[0].gate.begun.load(SeqCst) > tries + 2
        });
    }
}

/// The bridge has all of a request at once, and the caller nothing of a response until the bridge has it all.
#[test]
fn a_frame_may_take_longer_than_any_silence_on_the_far_side_of_a_bridge() {
    let nodes = [(); 2].map(|()| Gated::start(&secret()));
    nodes[0].gate.refuses.store(true, SeqCst);
    let mut client = client(&secret(), &nodes);
    write_in_the_end(&mut client, 1);
    nodes[0].gate.rates[0].store(REGION_BYTES as usize / 4, SeqCst);
    eventually("it has gone there and back", || write_and_read(&mut client, REGION_WORDS).is_ok());
}

#[test]
fn a_bridge_takes_in_no_more_than_its_caller_takes_from_it() {
    const MEBIBYTES: usize = 200;
    let nodes = [(); 2].map(|()| Gated::start(&secret()));
    nodes[0].gate.refuses.store(true, SeqCst);
    let mut client = client(&secret(), &nodes);
    write_in_the_end(&mut client, 1);
    nodes[1].gate.rates[1].store(50 << 20, SeqCst);
    (0..MEBIBYTES).for_each(|tag| _ = client.post(tag as u64).read(REGION, REGION_WORDS, [0]));
    let mut answered = 0;
    eventually("all are answered", || {
        client.poll();
        answered += client.responses.len();
        client.responses.drain(..).for_each(|(_, outcome)| _ = outcome.unwrap());
        answered == MEBIBYTES
    });
}

/// A whole region takes minutes at this many bytes a second.
const NARROW: usize = 10_000;

#[test]
fn a_narrow_bridge_is_left_for_a_fast_one_though_it_is_active() {
    let nodes = [(); 3].map(|()| Gated::start(&secret()));
    [0, 2].iter().for_each(|&index| nodes[index].gate.refuses.store(true, SeqCst));
    let mut client = client(&secret(), &nodes);
    write_in_the_end(&mut client, 1);
    nodes[1].gate.rates[1].store(NARROW, SeqCst);
    nodes[2].gate.refuses.store(false, SeqCst);
    eventually("a long frame has gone there and back", || write_and_read(&mut client, REGION_WORDS).is_ok());
}

#[test]
fn a_narrow_link_is_left_for_a_fast_bridge_until_it_is_fast_itself() {
    let nodes = [(); 2].map(|()| Gated::start(&secret()));
    let mut client = client(&secret(), &nodes);
    write_in_the_end(&mut client, 1);
    // That is enough for the echo of a packet.
    nodes[0].gate.rates[1].store(10 * NARROW, SeqCst);
    assert_fault(&client.ask(|it| it.read(REGION, REGION_WORDS, [0; 8])), "over another node");
    let tries = nodes[0].gate.begun.load(SeqCst);
    eventually("the direct way has been tried twice more", || {
        client.flush().unwrap();
        nodes[0].gate.begun.load(SeqCst) > tries + 2
    });
    nodes[0].gate.rates[1].store(0, SeqCst);
    eventually("it does without the bridge", || client.flush().is_ok() && nodes[0].bridged_links() == 0);
}

#[test]
fn a_narrow_link_is_kept_if_every_way_is_as_narrow() {
    let nodes = [(); 3].map(|()| Gated::start(&secret()));
    let mut client = client(&secret(), &nodes);
    write_in_the_end(&mut client, 1);
    nodes.iter().for_each(|node| node.gate.rates[1].store(20 * NARROW, SeqCst));
    client.ask(|it| it.read(REGION, REGION_WORDS, [0])).unwrap();
}

#[test]
fn a_nodes_probe_is_not_answered_over_a_way_that_loses_large_packets() {
    for direction in 0..2 {
        let nodes = [Gated::start(&secret())];
        let mut client = client(&secret(), &nodes);
        let mut probe = || {
            let peer = client.outbox.peer(client.target);
            client.outbox.priority_rpc(peer, Tag(0), &[]);
            client.poll_until("the probe ends", |client| {
                nodes[0].node.agent.next_rpc().into_iter().for_each(|rpc| rpc.respond(&[]));
                !client.responses.is_empty()
            });
            client.outcome()
        };
        probe().unwrap();
        nodes[0].gate.loses_large_packets[direction].store(true, SeqCst);
        eventually("a probe fails", || probe().is_err());
        probe().expect_err("nor does a new link pass for a sound one");
    }
}
