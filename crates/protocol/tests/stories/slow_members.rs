//! A reader, and members that run only now and then. A read should wait for one turn of each, and no more.

use crate::engine::Client;
use crate::{SHAPE, map};
use farline_protocol::Time;
use farline_protocol::client::{Done, Failure, Token};
use farline_protocol::model::table::Shape;
use farline_protocol::wire::layout::{CONTROL, HISTORY, control};
use farline_verbs::outbox::{Action, Verb};
use std::sync::Arc;

const PERIOD_MS: u64 = 1300;
const TURN_MS: u64 = 10;
const COLD: u64 = 0;
const HOT: u64 = 1;
const TWO_RECORDS: Shape = Shape { record_count: 2, ..SHAPE };

/// Every version holds its own stamp, and links to that of the cut before.
fn version(stamp: u64) -> Vec<u64> {
    vec![stamp, 0, stamp, 0, 0, 0, 0, stamp - 1]
}

/// The hot record has changed in each cut up to 7.
fn response(state: u64, Verb { region, action, .. }: Verb) -> Vec<u64> {
    match action {
        Action::Read { offsets: [control::APPLIED], .. } if region == CONTROL => vec![state, state, 0],
        Action::Read { .. } if region == CONTROL => vec![0],
        Action::Read { offsets: &[offset], .. } if region == HISTORY => version(offset / 64),
        Action::Read { offsets, .. } => {
            let stamp = |offset| if offset == TWO_RECORDS.place(HOT).offset() { 7 } else { 2 };
            offsets.iter().flat_map(|&offset| version(stamp(offset))).collect()
        }
        _ => unreachable!("a reader only reads"),
    }
}

/// The first member has the records. The third is prompt, and the other two take turns.
struct Scene {
    client: Client,
    now_ms: u64,
    /// How far each member says that it is, and when in each period the first two run.
    states: [u64; 3],
    turns_ms: [u64; 2],
    turn_ms: u64,
}

impl Scene {
    fn new(states: [u64; 3]) -> Scene {
        let client = Client::connect(map(1, &[1, 2, 3], 3));
        Scene { client, now_ms: 0, states, turns_ms: [1100, 1200], turn_ms: TURN_MS }
    }

    fn read(&mut self, id: u64, timeout_ms: u64) {
        let deadline = self.client.now + Time::from_millis(timeout_ms);
        self.client.engine.read(
            Token { serial: self.now_ms, tag: id },
            deadline,
            &[TWO_RECORDS.place(id)],
            None,
        );
    }

    /// Gives the version that each read found meanwhile, or `None` if it timed out.
    fn run_until(&mut self, end_ms: u64) -> Vec<Option<u64>> {
        while self.now_ms < end_ms {
            let phase_ms = self.now_ms % PERIOD_MS;
            let is_running = |member: u16| {
                let turn = self.turns_ms.get(usize::from(member - 1));
                turn.is_none_or(|&from| (from..from + self.turn_ms).contains(&phase_ms))
            };
            self.client.step(is_running, |member, verb| response(self.states[usize::from(member - 1)], verb));
            self.now_ms += 1;
        }
        let version = |done| match done {
            Done::Read(_, Ok(read)) => Some(read.words(0)[0]),
            Done::Read(_, Err(Failure::TimedOut(_))) => None,
            other => panic!("it ended as {other:?}"),
        };
        std::iter::from_fn(|| self.client.engine.next_done()).map(version).collect()
    }
}

#[test]
fn reads_do_not_miss_the_members_turns_by_waiting_for_earlier_ones_even_if_those_have_timed_out() {
    let mut scene = Scene::new([7, 7, 7]);
    let mut versions = Vec::new();
    for begin_ms in (0..=900).step_by(20) {
        versions.extend(scene.run_until(begin_ms));
        scene.read(COLD, if begin_ms < 900 { 150 } else { 700 });
    }
    versions.extend(scene.run_until(PERIOD_MS));
    assert_eq!(versions.split_last(), Some((&Some(2), &[None; 45][..])));
}

#[test]
fn a_member_is_asked_for_older_versions_while_it_still_runs() {
    let mut scene = Scene::new([5, 5, 5]);
    scene.read(HOT, 30_000);
    assert_eq!(scene.run_until(PERIOD_MS), [Some(5)]);
}

#[test]
fn a_version_that_was_fetched_early_is_followed_further_if_the_last_answer_lowers_the_state() {
    let mut scene = Scene::new([6, 5, 6]);
    scene.read(HOT, 30_000);
    assert_eq!([scene.run_until(PERIOD_MS), scene.run_until(2 * PERIOD_MS)], [vec![], vec![Some(5)]]);
}

#[test]
fn a_read_does_not_wait_for_anothers_older_version_that_was_asked_for_too_late_in_a_turn() {
    let mut scene = Scene { turn_ms: 1, ..Scene::new([6, 6, 6]) };
    [HOT, COLD].into_iter().for_each(|id| scene.read(id, 30_000));
    assert_eq!(scene.run_until(1200), [], "the second member has yet to vouch for the state");
    assert_eq!([scene.run_until(PERIOD_MS), scene.run_until(2 * PERIOD_MS)], [[Some(2)], [Some(6)]]);
}

#[test]
fn a_long_version_chain_is_given_up_in_time_though_some_request_is_always_under_way() {
    const LATEST: u64 = 500;
    const STALL_MS: u64 = 500;
    const TRIP_MS: u64 = 20;
    let mut two_shards = Arc::unwrap_or_clone(map(1, &[1, 2, 3], 3));
    two_shards.shards.push(two_shards.shards[0].clone());
    two_shards.shards[1].holders.swap(0, 1);
    let mut client = Client::connect(Arc::new(two_shards));
    let places = [0, 1].map(|id| Shape { shard_bits: 1, ..TWO_RECORDS }.place(id));
    client.engine.read(Token { serial: 0, tag: 0 }, client.now + Time::from_secs(30), &places, None);
    let (waited_ms, done) = (0..30_000)
        .find_map(|now_ms| {
            // The third member answers at once. The primaries answer many cuts later, and never together.
            let is_running = |member: u16| {
                member == 3 || (now_ms >= STALL_MS && now_ms % TRIP_MS == u64::from(member - 1) * TRIP_MS / 2)
            };
            client.step(is_running, |_, verb| match verb.action {
                Action::Read { .. } if ![CONTROL, HISTORY].contains(&verb.region) => version(LATEST),
                _ => response(if now_ms < STALL_MS { 5 } else { LATEST }, verb),
            });
            Some(now_ms).zip(client.engine.next_done())
        })
        .expect("it ends");
    let Done::Read(_, Ok(read)) = done else { panic!("it ended as {done:?}") };
    assert!(waited_ms < 5000, "it took {waited_ms} ms");
    assert_eq!([read.words(0)[0], read.words(1)[0]], [LATEST; 2]);
}
