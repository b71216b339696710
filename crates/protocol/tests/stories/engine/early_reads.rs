//! A read leaves its round as soon as its own records and the witnesses allow, and no sooner.

use super::*;
use farline_protocol::model::ids::MemberIndex;

const STATE: u64 = 5;

/// What is wrong with the first read, while the second waits for a member that does not run.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    None,
    SilentWitness,
    Laggard,
    TooNew,
    Torn,
    OverdueUpdate,
}

/// Whether the first read is delivered by the first trip's responses.
fn is_delivered_early(trouble: Trouble) -> bool {
    let map = Arc::new(Map::first(CLUSTER, Epoch(1), (1..=8).map(member).collect()));
    let mut client = Client::connect(Arc::clone(&map));
    let shape = Shape { record_bytes: 96, record_count: 1000, shard_bits: map.shard_bits(), ..SHAPE };
    let port = |index: MemberIndex| map.members[index.index()].address.port();
    let others = Vec::from_iter(map.indexes().filter(|it| !map.witnesses().contains(it)));
    for (tag, &primary) in (0..).zip(&others) {
        let place = (0..).map(|id| shape.place(id)).find(|it| map.primary(it.shard()) == primary);
        client.engine.read(Token { serial: tag, tag }, Time::MAX, place.as_slice(), None);
    }
    let unless = |it: Trouble, usual: u64, troubled: u64| if trouble == it { troubled } else { usual };
    let is_running = |member| {
        member != port(others[1]) && (trouble != Trouble::SilentWitness || member != port(map.witnesses()[1]))
    };
    client.step(is_running, |member, verb| {
        if verb.region == CONTROL {
            let applied = if member == port(others[0]) { unless(Trouble::Laggard, STATE, 4) } else { STATE };
            return vec![applied, STATE, unless(Trouble::OverdueUpdate, 0, 1)];
        }
        let stamp = unless(Trouble::TooNew, 3, STATE + 1);
        [stamped(stamp), stamped(unless(Trouble::Torn, stamp, 2))].concat()
    });
    client.step(|_| false, |_, _| unreachable!("no member runs"));
    std::iter::from_fn(|| client.engine.next_done())
        .any(|it| matches!(it, Done::Read(Token { tag: 0, .. }, Ok(_))))
}

#[test]
fn a_read_does_not_wait_for_a_member_that_only_another_needs() {
    assert!(is_delivered_early(Trouble::None));
}

#[test]
fn it_waits_for_all_that_it_needs_itself() {
    let troubles =
        [Trouble::SilentWitness, Trouble::Laggard, Trouble::TooNew, Trouble::Torn, Trouble::OverdueUpdate];
    assert_eq!(Vec::from_iter(troubles.into_iter().filter(|&it| is_delivered_early(it))), []);
}
