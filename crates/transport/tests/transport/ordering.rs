//! The order that the fabric promises is kept, and the order that it does not promise is not.

use crate::rig::{Client, Node, REGION, eventually, meanwhile};
use farline_transport::Disorder;
use proptest::prelude::*;
use std::cell::RefCell;
use std::time::Duration;

#[test]
fn mild_tears_slots_both_ways_under_a_slow_writer() {
    const SLOTS: u64 = 256;
    let node = Node::start(Disorder::Mild);
    let mut client = node.client();
    // The first line is always written first, so only a READ that fetches it first can find it older.
    let rewrite = |stamp| {
        (0..SLOTS).for_each(|slot| node.region.write(128 * slot, &[stamp; 16]));
        std::thread::sleep(Duration::from_millis(1));
    };
    let (mut first_older, mut second_older) = (false, false);
    meanwhile(rewrite, || {
        eventually("each line has been the older one", || {
            let response = client.ask(|request| request.read(REGION, 16, (0..SLOTS).map(|slot| 128 * slot)));
            for slot in response.unwrap().chunks(16) {
                first_older |= slot[0] < slot[8];
                second_older |= slot[8] < slot[0];
            }
            first_older && second_older
        });
    });
    // A parked request has a gap in every READ, so the share of gaps shows only over many requests.
    for _ in 0..2000 {
        client.ask(|request| request.read(REGION, 16, (0..SLOTS).map(|slot| 128 * slot))).unwrap();
    }
    let counters = node.agent.counters();
    assert_eq!(counters.reads_shuffled, counters.requests * SLOTS);
    assert_eq!(counters.lines_read, 2 * counters.reads_shuffled);
    assert!((1..counters.reads_shuffled / 16).contains(&counters.gaps_opened));
}

/// READs two lines, and then swaps a word in each. Says which of the lines showed the swap.
fn overtaken_lines(client: &mut Client, before: u64, fenced: bool) -> [bool; 2] {
    let response = client.ask(|request| {
        request.read(REGION, 16, [0]);
        if fenced {
            request.fence();
        }
        request.compare_and_swap(REGION, before, before + 1, [0, 64])
    });
    let response = response.unwrap();
    assert_eq!(response[16..], [before; 2]);
    [response[0] != before, response[8] != before]
}

#[test]
fn a_read_is_overtaken_in_either_line_unless_fenced() {
    for disorder in [Disorder::Mild, Disorder::Harsh] {
        let node = Node::start(disorder);
        let (mut client, mut numbers) = (node.client(), 0..);
        for lines in [[true, false], [false, true]] {
            eventually("one line is overtaken", || {
                overtaken_lines(&mut client, numbers.next().unwrap(), false) == lines
            });
        }
        let gaps_before = node.agent.counters().gaps_opened;
        eventually("twenty fenced READs have had a gap", || {
            assert_eq!(overtaken_lines(&mut client, numbers.next().unwrap(), true), [false; 2]);
            node.agent.counters().gaps_opened >= gaps_before + 20
        });
    }
}

#[test]
fn the_second_line_of_a_write_can_land_first() {
    let node = Node::start(Disorder::Harsh);
    let mut client = node.client();
    let write =
        |number| drop(client.ask(|request| request.write(REGION, 0, &[number; 16]).flush(REGION)).unwrap());
    meanwhile(write, || {
        eventually("the second line is ahead", || node.region.load(64) > node.region.load(0))
    });
}

#[test]
fn a_held_write_lands_at_a_flush_or_by_itself() {
    for disorder in [Disorder::Mild, Disorder::Harsh] {
        let node = Node::start(disorder);
        let (mut client, mut number) = (node.client(), 0);
        let mut write_until_held = |client: &mut Client| {
            eventually("a WRITE is answered before it lands", || {
                number += 1;
                client.ask(|request| request.write(REGION, 64, &[number])).unwrap();
                node.region.load(64) != number
            });
            number
        };
        let held = write_until_held(&mut client);
        client.flush().unwrap();
        assert_eq!(node.region.load(64), held);
        let held = write_until_held(&mut client);
        eventually("the WRITE lands unflushed", || node.region.load(64) == held);
        assert!(node.agent.counters().writes_held >= 2);
    }
}

#[test]
fn writes_too_large_to_hold_do_not_overtake_held_ones() {
    let node = Node::start(Disorder::Harsh);
    let mut client = node.client();
    for number in 1..=20 {
        let large = vec![number; 100_000];
        let response = client.ask(|request| {
            request.write(REGION, 8, &[0]).write(REGION, 0, &large).read(REGION, large.len(), [0])
        });
        assert!(response.unwrap() == large);
    }
}

#[derive(Clone, Debug)]
enum Step {
    Read { word: usize, words: usize },
    Write { word: usize, content: Vec<u64> },
    CompareAndSwap { word: usize, expected: u64, new: u64 },
}

fn step() -> impl Strategy<Value = Step> {
    let (word, value) = (0..40usize, 0..4u64);
    prop_oneof![
        (word.clone(), 0..40usize).prop_map(|(word, words)| Step::Read { word, words }),
        (word.clone(), prop::collection::vec(value.clone(), 0..40))
            .prop_map(|(word, content)| Step::Write { word, content }),
        (word, value.clone(), value).prop_map(|(word, expected, new)| Step::CompareAndSwap {
            word,
            expected,
            new
        }),
    ]
}

#[test]
fn a_fenced_queue_behaves_like_plain_memory() {
    let node = Node::start(Disorder::Harsh);
    let client = RefCell::new(node.client());
    proptest!(|(requests in prop::collection::vec(prop::collection::vec(step(), 0..6), 1..6))| {
        let (mut client, mut model) = (client.borrow_mut(), [0; 80]);
        client.ask(|request| request.write(REGION, 0, &model)).unwrap();
        let mut expected_responses = Vec::new();
        for steps in &requests {
            let (mut request, mut response) = (client.post(0), Vec::new());
            for step in steps {
                match *step {
                    Step::Read { word, words } => {
                        request.read(REGION, words, [8 * word as u64]).fence();
                        response.extend_from_slice(&model[word..][..words]);
                    }
                    Step::Write { word, ref content } => {
                        request.write(REGION, 8 * word as u64, content);
                        model[word..][..content.len()].copy_from_slice(content);
                    }
                    Step::CompareAndSwap { word, expected, new } => {
                        request.compare_and_swap(REGION, expected, new, [8 * word as u64]);
                        response.push(model[word]);
                        model[word] = if model[word] == expected { new } else { model[word] };
                    }
                }
            }
            expected_responses.push(Ok(response));
        }
        let responses: Vec<_> = client.collect(requests.len()).into_iter().map(|(_, outcome)| outcome).collect();
        prop_assert_eq!(responses, expected_responses);
    });
}
