//! Reads in a cluster whose cuts close without some members (D2, E9).

use super::*;
use farline_protocol::map::Member;
use farline_protocol::model::ids::MemberIndex;
use farline_protocol::model::table::Place;
use farline_verbs::rules::Rule;

const CLOSED: u64 = 9;

struct Story {
    client: Client,
    map: Arc<Map>,
    /// A record of which no witness has a replica, and those that do, the primary first.
    place: Place,
    replicas: Vec<u16>,
}

impl Story {
    fn new() -> Story {
        let members = (1..=12).map(|number| Member { waits_for_all: false, ..member(number) });
        let map = Arc::new(Map::first(CLUSTER, Epoch(1), members.collect()));
        assert_eq!(map.lagging_max(), 4);
        let shape = Shape { record_count: 1 << map.shard_bits(), shard_bits: map.shard_bits(), ..SHAPE };
        let serving = |place: &Place| map.placement(place.shard()).serving();
        let is_apart = |place: &Place| serving(place).iter().all(|it| !map.witnesses().contains(it));
        let place = (0..shape.record_count)
            .map(|id| shape.place(id))
            .find(is_apart)
            .expect("some shard has no witness");
        let replicas = ports(&map, serving(&place));
        Story { client: Client::connect(Arc::clone(&map)), map, place, replicas }
    }

    fn begin_read(&mut self, at: Option<u64>) {
        let snapshot =
            |cut| Snapshot { cluster: CLUSTER, epoch: Epoch(1), cut: CutNumber(cut), ..Snapshot::default() };
        self.client.engine.read(TOKEN, Time::MAX, &[self.place], at.map(snapshot));
    }

    /// The value that is read within so many milliseconds. Every cut sets the record to its own number.
    fn value_within(
        &mut self,
        milliseconds: u32,
        is_running: impl Fn(u16) -> bool,
        applied: impl Fn(u16) -> u64,
    ) -> Option<u64> {
        for _ in 0..milliseconds {
            self.client.step(&is_running, |member, verb| match verb.action {
                Action::Read { words: 3, .. } if verb.region == CONTROL => vec![applied(member), CLOSED, 0],
                _ if verb.region == CONTROL => vec![0],
                action if verb.region == HISTORY => vec![CLOSED; action.response_words()],
                action => vec![applied(member); action.response_words()],
            });
        }
        let Done::Read(_, result) = self.client.engine.next_done()? else { panic!("it only reads") };
        Some(result.expect("no read fails").words(0)[0])
    }
}

fn ports(map: &Map, members: &[MemberIndex]) -> Vec<u16> {
    members.iter().map(|member| map.members[member.index()].address.port()).collect()
}

fn value_while_replicas_lag(lagging: usize, at: Option<u64>) -> Option<u64> {
    let mut story = Story::new();
    let lagging = story.replicas[..lagging].to_vec();
    story.begin_read(at);
    story.value_within(6, |_| true, |member| CLOSED - 2 * u64::from(lagging.contains(&member)))
}

#[test]
fn a_replica_that_lacks_the_state_is_passed_over() {
    for (lagging, at) in [(1, None), (2, None), (1, Some(CLOSED)), (2, Some(CLOSED))] {
        assert_eq!(value_while_replicas_lag(lagging, at), Some(CLOSED));
        assert_eq!(Rule::D2.without(|| value_while_replicas_lag(lagging, at)), Some(CLOSED - 2));
    }
}

#[test]
fn a_read_comes_back_to_replicas_that_lagged_if_the_only_other_has_stalled() {
    let mut story = Story::new();
    let replicas = story.replicas.clone();
    story.begin_read(None);
    let applied = |member| CLOSED - u64::from(replicas[..2].contains(&member));
    assert_eq!(story.value_within(10, |member| member != replicas[2], applied), None);
    assert_eq!(story.value_within(40, |member| member != replicas[2], |_| CLOSED), Some(CLOSED));
}

#[test]
fn a_replica_that_stalls_before_it_gives_an_older_version_is_passed_over() {
    let mut story = Story::new();
    let primary = story.replicas[0];
    story.begin_read(None);
    assert_eq!(story.value_within(1, |_| true, |member| CLOSED + u64::from(member == primary)), None);
    assert_eq!(story.value_within(8, |member| member != primary, |_| CLOSED), Some(CLOSED));
}

#[test]
fn a_lone_read_at_a_snapshot_goes_round_a_stalled_replica() {
    let mut story = Story::new();
    let primary = story.replicas[0];
    story.begin_read(Some(CLOSED));
    assert_eq!(story.value_within(8, |member| member != primary, |_| CLOSED), Some(CLOSED));
}

#[test]
fn a_read_needs_the_sequencer_and_any_two_other_witnesses() {
    let value_without = |silent: &[MemberIndex]| {
        let mut story = Story::new();
        let silent = ports(&story.map, silent);
        story.begin_read(None);
        story.value_within(100, |member| !silent.contains(&member), |_| CLOSED)
    };
    let map = Story::new().map;
    let others = Vec::from_iter(map.witnesses().iter().copied().filter(|&it| it != map.sequencer()));
    assert_eq!(value_without(&others[2..]), Some(CLOSED));
    assert_eq!(value_without(&others[..others.len() - 2]), Some(CLOSED));
    assert_eq!(value_without(&others[1..]), None);
    assert_eq!(Rule::E9.without(|| value_without(&others[1..])), Some(CLOSED));
    assert_eq!(value_without(&[map.sequencer()]), None);
}
