//! GATHER follows pointers and picks words, in the disorder of any READ.

use crate::rig::{Node, REGION, REGION_BYTES, assert_fault, eventually, meanwhile};
use farline_transport::Disorder;
use farline_verbs::gather::{BLOCK_LINES_MAX, Chain, HOPS_MAX};
use farline_verbs::{Region, RegionId};
use std::sync::Arc;

const ONWARD: RegionId = RegionId(8);
/// Blocks have two lines. The key starts the second, and the pointer is the high half of the next word.
const CHAIN: Chain = Chain { bound: 0, key_word: 8, pointer_half: 19, region: ONWARD, hops: HOPS_MAX };
/// The last word of the first line, and the key.
const WANTED: [u8; 2] = [0x80, 0x01];

fn put(region: &Region, line: u64, key: u64, next_line: u64) {
    region.write(64 * line + 56, &[100 + key, key, next_line << 32 | 77]);
}

/// The keys run 9, 8, 7 from line 0. Line 2 has a pointer that leads outside, and line 4 one into a circle.
fn node_with_chains(disorder: Disorder) -> Node {
    let (node, onward) = (Node::start(disorder), Arc::new(Region::new(64 * 10).unwrap()));
    [(0, 9, 3), (2, 9, 9), (4, 9, 7)]
        .into_iter()
        .for_each(|(line, key, next)| put(&node.region, line, key, next));
    [(3, 8, 1), (1, 7, 5), (7, 50, 7)]
        .into_iter()
        .for_each(|(line, key, next)| put(&onward, line, key, next));
    node.memory.register(ONWARD, onward);
    node
}

#[test]
fn it_stops_at_the_bound_at_its_last_hop_or_at_a_pointer_that_leads_outside() {
    for disorder in [Disorder::Mild, Disorder::Harsh] {
        let node = node_with_chains(disorder);
        let mut client = node.client();
        let cases: [(_, &[u64], &[u64]); 6] = [
            (None, &[0], &[109, 9, 0]),
            (Some(Chain { bound: 9, ..CHAIN }), &[0], &[109, 9, 0]),
            (Some(Chain { bound: 7, ..CHAIN }), &[0, 384, 0], &[107, 7, 0, 0, 107, 7, 4]),
            (Some(Chain { hops: 1, ..CHAIN }), &[0], &[108, 8, 1]),
            (Some(CHAIN), &[128], &[109, 9, 0]),
            (Some(CHAIN), &[256], &[150, 50, HOPS_MAX.into()]),
        ];
        for (chain, offsets, expected) in cases.repeat(20) {
            let response =
                client.ask(|it| it.gather(REGION, &WANTED, chain, offsets).fence().read(REGION, 1, [64]));
            assert_eq!(response, Ok([expected, &[9]].concat()), "{chain:?} from {offsets:?}");
        }
    }
}

#[test]
fn it_reaches_lines_whose_numbers_need_a_whole_word() {
    const FAR: u64 = 64 << 32;
    let (node, large) = (Node::start(Disorder::Mild), Arc::new(Region::sparse(FAR + 64).unwrap()));
    [(0, 1), (FAR - 64, 2), (FAR, 3)].into_iter().for_each(|(offset, word)| large.store(offset, word));
    node.memory.register(ONWARD, large);
    let mut client = node.client();
    assert_eq!(client.ask(|it| it.gather(ONWARD, &[1], None, &[FAR - 64, 0])), Ok(vec![2, 1, 0]));
    assert_eq!(client.ask(|it| it.gather(ONWARD, &[1], None, &[FAR, 0])), Ok(vec![3, 1, 0]));
}

#[test]
fn a_bad_one_is_refused() {
    let node = node_with_chains(Disorder::Mild);
    let mut client = node.client();
    let cases: [(&[u8], _, _, _); 8] = [
        (&WANTED, CHAIN, REGION_BYTES - 64, "reach outside"),
        (&WANTED, CHAIN, u64::MAX - 63, "reach outside"),
        (&WANTED, Chain { region: RegionId(9), ..CHAIN }, 0, "lead to no region"),
        (&WANTED, Chain { hops: HOPS_MAX + 1, ..CHAIN }, 0, "too many pointers"),
        (&WANTED, Chain { key_word: 0, ..CHAIN }, 0, "different lines"),
        (&[1], CHAIN, 0, "key outside its block"),
        (&[0, 0], CHAIN, 0, "wants no word"),
        (&[1; BLOCK_LINES_MAX + 1], CHAIN, 0, "too long a block"),
    ];
    for (wanted, chain, offset, complaint) in cases {
        assert_fault(&client.ask(|it| it.gather(REGION, wanted, Some(chain), &[offset])), complaint);
    }
}

/// With one thread in the agent, the writer can only come between two lines while the request is parked.
#[test]
fn another_queue_comes_between_its_lines_both_ways_though_a_fence_follows() {
    let options = farline_transport::AgentOptions {
        secret: crate::rig::secret(),
        advertised: None,
        threads: 1,
        disorder: Disorder::Mild,
    };
    let node = Node::start_with(crate::rig::listener(), options);
    let (mut reader, mut writer) = (node.client(), node.client());
    let rewrite = |key| drop(writer.ask(|it| it.compare_and_swap(REGION, key - 1, key, [0, 64])));
    let chain = Some(Chain { bound: u64::MAX, region: REGION, ..CHAIN });
    let (mut first_older, mut second_older) = (false, false);
    meanwhile(rewrite, || {
        eventually("each line has been the older one", || {
            let keys =
                reader.ask(|it| it.gather(REGION, &[1, 1], chain, &[0]).fence().flush(REGION)).unwrap();
            first_older |= keys[0] < keys[1];
            second_older |= keys[1] < keys[0];
            first_older && second_older
        });
    });
}
