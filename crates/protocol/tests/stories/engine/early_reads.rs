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

/// A client with a read for each member that is no witness, those members, and the witnesses.
fn reading_from_each() -> (Client, Vec<u16>, Vec<u16>) {
    let map = Arc::new(Map::first(CLUSTER, Epoch(1), (1..=8).map(member).collect()));
    let mut client = Client::connect(Arc::clone(&map));
    let shape = Shape { record_bytes: 96, record_count: 1000, shard_bits: map.shard_bits(), ..SHAPE };
    let port = |index: MemberIndex| map.members[index.index()].address.port();
    let others = Vec::from_iter(map.indexes().filter(|it| !map.witnesses().contains(it)));
    for (tag, &primary) in (0..).zip(&others) {
        let place = (0..).map(|id| shape.place(id)).find(|it| map.primary(it.shard()) == primary);
        client.engine.read(Token { serial: tag, tag }, Time::MAX, place.as_slice(), None);
    }
    (client, others.into_iter().map(port).collect(), map.witnesses().iter().copied().map(port).collect())
}

/// Whether the first read is delivered by the first trip's responses.
fn is_delivered_early(trouble: Trouble) -> bool {
    let (mut client, others, witnesses) = reading_from_each();
    let unless = |it: Trouble, usual: u64, troubled: u64| if trouble == it { troubled } else { usual };
    let is_running =
        |member| member != others[1] && (trouble != Trouble::SilentWitness || member != witnesses[1]);
    client.step(is_running, |member, verb| {
        if verb.region == CONTROL {
            let applied = if member == others[0] { unless(Trouble::Laggard, STATE, 4) } else { STATE };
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

/// Each version holds its own stamp.
fn answer(verb: Verb, stamp: u64) -> Vec<u64> {
    match verb.action {
        Action::Read { words: 3, .. } if verb.region == CONTROL => vec![STATE, STATE, 0],
        _ if verb.region == CONTROL => vec![0],
        action => vec![stamp; action.response_words()],
    }
}

#[test]
fn an_older_version_is_asked_for_while_the_last_member_is_still_awaited() {
    let (mut client, others, _) = reading_from_each();
    (0..20).for_each(|_| client.step(|_| false, |_, _| unreachable!("no member runs")));
    for stamp in [STATE + 1, STATE, STATE] {
        client.step(|member| member != others[1], |_, verb| answer(verb, stamp));
    }
    assert_eq!(std::iter::from_fn(|| client.engine.next_done()).count(), others.len() - 1);
}

#[test]
fn a_response_that_was_given_up_is_not_used() {
    let (mut client, others, _) = reading_from_each();
    // One read's older version keeps the trip going, while another's record comes from elsewhere.
    client.step(
        |member| member != others[1],
        |member, verb| answer(verb, STATE + u64::from(member == others[0])),
    );
    (0..5).for_each(|_| client.step(|member| !others[..2].contains(&member), |_, verb| answer(verb, STATE)));
    (0..10).for_each(|_| {
        client.step(|_| true, |member, verb| answer(verb, if member == others[1] { 1 } else { STATE }))
    });
    let is_right = |done| matches!(done, Done::Read(_, Ok(read)) if read.words(0)[0] == STATE);
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| client.engine.next_done()).map(is_right)), [true; 5]);
}
