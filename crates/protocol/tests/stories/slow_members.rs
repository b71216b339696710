//! A reader, and members that run only now and then. A read should wait for one turn of each, and no more.

use crate::session::Client;
use crate::{SHAPE, map};
use farline_fabric::verbs::{Action, Verb};
use farline_protocol::Time;
use farline_protocol::client::{Done, Failure, Token};
use farline_protocol::layout::{BOARD, HISTORY, board};
use farline_protocol::table::Shape;

const PERIOD_MS: u64 = 1300;
const TURN_MS: u64 = 10;
const COLD: u64 = 0;
const HOT: u64 = 1;
const TWO_RECORDS: Shape = Shape { record_count: 2, ..SHAPE };

/// Every version holds its own stamp. The hot record has changed in each cut up to 7, and links to the version before.
fn answer(state: u64, Verb { region, action, .. }: Verb) -> Vec<u64> {
    let version = |stamp: u64| vec![stamp, 0, stamp, 0, 0, 0, 0, stamp - 1];
    match action {
        Action::Read { offsets: [board::APPLIED], .. } if region == BOARD => vec![state, state],
        Action::Read { .. } if region == BOARD => vec![0],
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
        self.client.session.read(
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
            self.client.step(is_running, |member, verb| answer(self.states[usize::from(member - 1)], verb));
            self.now_ms += 1;
        }
        let version = |done| match done {
            Done::Read(_, Ok(read)) => Some(read.words(0)[0]),
            Done::Read(_, Err(Failure::TimedOut(_))) => None,
            other => panic!("it ended as {other:?}"),
        };
        std::iter::from_fn(|| self.client.session.next_done()).map(version).collect()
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
