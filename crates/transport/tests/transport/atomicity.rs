//! R2: a line is read and written whole, and CAS is atomic, whichever threads do it.

use crate::rig::{Node, REGION, happens_within, meanwhile};
use farline_transport::Disorder;
use farline_verbs::{LINE_WORDS, Region};
use std::time::Duration;

const SEARCH_TIME: Duration = Duration::from_millis(500);

fn is_torn(line: &[u64]) -> bool {
    line.iter().any(|&word| word != line[0])
}

fn local_read_tears(limit: Duration) -> bool {
    let region = Region::new(64).unwrap();
    let write = |number| region.write(0, &[number; LINE_WORDS]);
    meanwhile(write, || happens_within(limit, || (0..1000).any(|_| is_torn(&region.read_line(0)))))
}

fn remote_read_tears(limit: Duration) -> bool {
    let node = Node::start(Disorder::Mild);
    let mut client = node.client();
    let write = |number| node.region.write(0, &[number; 2 * LINE_WORDS]);
    let read = || {
        let response = client.ask(|request| request.read(REGION, 2 * LINE_WORDS, [0; 256])).unwrap();
        response.chunks(LINE_WORDS).any(is_torn)
    };
    meanwhile(write, || happens_within(limit, read))
}

fn remote_write_tears(limit: Duration) -> bool {
    let node = Node::start(Disorder::Mild);
    let mut client = node.client();
    let write = |number: u64| {
        for turn in 0..256 {
            client.post(0).write(REGION, 0, &[256 * number + turn; LINE_WORDS]);
        }
        client.collect(256);
    };
    meanwhile(write, || happens_within(limit, || (0..1000).any(|_| is_torn(&node.region.read_line(0)))))
}

const TEARS: [fn(Duration) -> bool; 3] = [local_read_tears, remote_read_tears, remote_write_tears];

#[test]
fn lines_never_tear() {
    assert_eq!(TEARS.map(|tears| tears(SEARCH_TIME)), [false; 3]);
}

#[test]
#[cfg(feature = "sabotage")]
fn lines_tear_without_r2() {
    crate::rig::without(farline_verbs::rules::Rule::R2, || {
        assert_eq!(TEARS.map(|tears| tears(crate::rig::PATIENCE)), [true; 3]);
    });
}

#[test]
fn no_increment_by_cas_is_lost() {
    const EACH: u64 = 500;
    fn increment(mut compare_and_swap: impl FnMut(u64, u64) -> u64) {
        let (mut done, mut expected) = (0, 0);
        while done < EACH {
            let found = compare_and_swap(expected, expected + 1);
            done += u64::from(found == expected);
            expected = found + u64::from(found == expected);
        }
    }
    let node = Node::start(Disorder::Mild);
    let remote = || {
        let mut client = node.client();
        increment(|old, new| {
            client.ask(|request| request.compare_and_swap(REGION, old, new, [8])).unwrap()[0]
        });
    };
    // The node keeps rewriting the rest of the line, as it does around a lock word.
    let neighbour = |number| node.region.change_line(0, |line| line[0] = number);
    meanwhile(neighbour, || {
        std::thread::scope(|scope| {
            scope.spawn(remote);
            scope.spawn(remote);
            increment(|old, new| node.region.compare_and_swap(8, old, new));
        });
    });
    assert_eq!(node.region.load(8), 3 * EACH);
}
