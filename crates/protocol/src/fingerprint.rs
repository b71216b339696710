//! Fails when a message, the configuration store's value or a shared layout has changed, and the version has not.
//!
//! Shapes are traced from the types, starting at `Request`, `Response` and `Configuration`, so a new field or
//! variant cannot be missed. Layouts that are written by hand are pinned by a sample each.

use crate::map::{Base, Cause, Configuration, Map, Member, Placement, StandIn};
use crate::model::activity::Statistics;
use crate::model::bounded::{Counter, Guard};
use crate::model::forms::Forms;
use crate::model::ids::{
    BatchNumber, CutNumber, Epoch, Incarnation, MemberIndex, NodeId, RequestId, TableId, WriterId,
};
use crate::model::job::{Digest, Folder, Job, JobResult, Progress, Saved};
use crate::model::metadata::{Event, LastPins, Pin};
use crate::model::schema;
use crate::model::session_outcome::RequestOutcome;
use crate::model::slot::{self, Lock, Ring};
use crate::model::stop::StopStep;
use crate::model::table::Shape;
use crate::model::update::{Action, Change, Collation, Comparison, Outcome, Span, Step};
use crate::wire::heartbeat::Heartbeat;
use crate::wire::inbox::{Changes, Enclosures, Posts};
use crate::wire::layout::{self, control};
use crate::wire::message::{self, Command, Rejection, Request, Response};
use crate::wire::petition::{OpenRuns, Petition};
use crate::wire::version::PROTOCOL;
use crate::wire::{checks, forwarding, log};
use farline_verbs::{Key, Outbox, Peer, Tag};
use serde::de::DeserializeOwned;
use serde_reflection::{Tracer, TracerConfig};
use std::net::{IpAddr, SocketAddr};
use twox_hash::XxHash3_64;

/// The fingerprint of each version, from 1 on. Lines are only ever added.
#[rustfmt::skip]
const FINGERPRINTS: &[&str] = &[
    "f6a1eb920700c4aa",
    "2f7d1ae99eb3f934",
    "ffd93bf406b647af",
    "f938a64d5d4e5ae3",
    "8893b3fbb25e5c15",
    "2b1ad2a57dea3649",
    "e8dcefaac7241703",
    "3bab25f2a828d52b",
    "aba7f3439eb68656",
    "1649d6099afd930f",
    "486a07431c643a1a",
    "057a4e305447e14b",
    "ac1d4d3e8883507c",
    "1f990e42630cb36b",
    "a92d02a987abdd6f",
    "dd7f9ed108b23445",
    "76b52c05159b9a58",
    "96cd0b61a14c131c",
    "a65570d12314c5b5",
    "b39ceb0000d9cecd",
    "bf3517e6ab451fc9",
    "f4e16a949f2cde8d",
    "942b19b8f0d2a53b",
    "6592f7af0006453e",
    "af00a181e1969ed7",
    "ca30c5fbd5a3ec3f",
    "e812c9055ebd589a",
    "824e9ac4342450de",
    "4b15ce7e4cde2883",
    "42d9932142e003ce",
    "fc919ce6dedfa92e",
    "fc1f8aefbce7acf7",
    "74b74a8df67409e5",
    "32cbbf616c59d811",
    "2255981797edf0ad",
    "b659a482dbee0e52",
    "0e833ff8e7edad13",
    "0518d456fac4fdf1",
    "d35bb6eb62fde8e0",
    "d88225fe88af20fc",
    "b9266ccdbf3e7278",
    "e121d500f8557b3f",
    "9d820c88efc7c500",
    "539c794c1155b7e7",
    "0ea1c1d2e7f27d57",
    "030d64f5383e2002",
    "f53b61240141a931",
    "6c7de5794d52412e",
    "3ea199493af09df7",
    "af0cb80f6bac044c",
    "e2063e7af3906a95",
    "d11ebeba5f2bcf3a",
    "3ea199493af09df7",
    "3bf74a1cbead4b6c",
    "09669f6097b16d45",
    "5a29cc273147978d",
    "b474105f8d951baa",
    "9afaaa34edaa4f46",
    "c5eba1e04c9b3f5d",
    "1e8ee1413455eb23",
    "5cc803ebd4b67b42",
    "f4e43747a99a7750",
    "bde91a7c212c6c60",
    "ac479735c1ae30e0",
    "6f977554cd44c2f0",
    "1e0a79e62ac1830d",
    "e1c64bf29425fa8e",
    "71ef5e6281316e84",
    "78d9d681fa7363e7",
    "abc150ea502dc3d1",
    "9bad5e887df118bf",
    "cd68ac63991bd7f7",
    "a8168f914867db49",
    "86bca9b6af143751",
    "fd48be165d1aaf3a",
    "71432763690fceb4",
    "2b0a786e72e9872c",
    "38f5023eb041b960",
    "474c2d75dfcc66ee",
    "f15227491de83aaa",
    "60644dbd4ca2e722",
    "0509133f260fe603",
    "ef65f58dd1be5aa1",
    "5fa7fab3719e6e2c",
    "ba538d3b57c0c889",
    "0f23301b0e8a03c4",
    "d31b08a900d620ed",
    "df2744f267024d7d",
    "fb4c2e6c96637077",
];

#[test]
fn nothing_shared_has_changed_without_a_new_version() {
    let described = format!("{}\n{}", shapes(), layouts().join("\n"));
    let fingerprint = format!("{:016x}", XxHash3_64::oneshot(described.as_bytes()));
    assert!(
        FINGERPRINTS.last() == Some(&&*fingerprint) && FINGERPRINTS.len() == PROTOCOL as usize,
        "A message, the configuration store's value or a shared layout is not as in the last version, so older builds \
         would misread this one. In crates/protocol/src:\n\
         1. set PROTOCOL in wire/version.rs to {};\n\
         2. add the line \"{fingerprint}\", at the end of FINGERPRINTS in fingerprint.rs, and change no other.",
        FINGERPRINTS.len() + 1
    );
}

/// Traces `T` until every variant of the enum `name`, which is `T` or directly in it, has been seen.
fn trace<T: DeserializeOwned>(tracer: &mut Tracer, name: &str) {
    loop {
        tracer.trace_type_once::<T>(&Default::default()).unwrap_or_else(|error| panic!("{name}: {error}"));
        if tracer.check_incomplete_enum(name).is_none() {
            return;
        }
    }
}

fn shapes() -> String {
    // The tracer makes values up, and they contradict themselves.
    checks::ARE_SKIPPED.set(true);
    let tracer = &mut Tracer::new(TracerConfig::default());
    trace::<Request>(tracer, "Request");
    trace::<Response>(tracer, "Response");
    trace::<Configuration>(tracer, "Configuration");
    trace::<Command>(tracer, "Command");
    trace::<Job>(tracer, "Job");
    trace::<Progress>(tracer, "Progress");
    trace::<Result<JobResult, String>>(tracer, "Result");
    trace::<JobResult>(tracer, "JobResult");
    trace::<Folder>(tracer, "ContentsOrReason");
    trace::<Saved>(tracer, "Saved");
    trace::<StopStep>(tracer, "StopStep");
    trace::<Event>(tracer, "Event");
    trace::<Pin>(tracer, "Pin");
    trace::<Rejection>(tracer, "Rejection");
    trace::<Cause>(tracer, "Cause");
    trace::<Outcome>(tracer, "Outcome");
    trace::<Change>(tracer, "Change");
    trace::<Base>(tracer, "Base");
    trace::<StandIn>(tracer, "StandIn");
    trace::<schema::Type>(tracer, "Type");
    trace::<crate::map::Members>(tracer, "Members");
    trace::<crate::wire::passing::Call>(tracer, "Call");
    trace::<crate::wire::tail::TailRequest>(tracer, "TailRequest");
    trace::<crate::wire::tail::TailResponse>(tracer, "TailResponse");
    trace::<crate::wire::message::Distance>(tracer, "Distance");
    trace::<crate::wire::comeback::Step>(tracer, "Step");
    trace::<crate::wire::comeback::StepResult>(tracer, "StepResult");
    trace::<crate::wire::comeback::Phase>(tracer, "Phase");
    trace::<SocketAddr>(tracer, "SocketAddr");
    trace::<IpAddr>(tracer, "IpAddr");
    checks::ARE_SKIPPED.set(false);
    let registry = std::mem::replace(tracer, Tracer::new(TracerConfig::default())).registry();
    let registry = registry.unwrap_or_else(|error| {
        panic!("A message has a new enum in it. Add a `trace` line for it above, and run this again: {error}")
    });
    serde_json::to_string(&registry).unwrap()
}

/// A member for a sample of a map.
pub fn member() -> Member {
    Member {
        id: NodeId(1),
        address: ([10, 0, 0, 1], 7).into(),
        machine: "a".into(),
        pid: 2,
        network: 0,
        memory_bytes: 1 << 30,
        draining: false,
        waits_for_all: false,
        keeps_log: false,
    }
}

/// Only numbers go in, so that renaming something here needs no new version.
fn layouts() -> Vec<String> {
    let (writer_id, batch, writer) = (WriterId(3), BatchNumber(13), Incarnation(5));
    // By hand, since builds may place shards differently and still understand each other.
    let replicas = Placement {
        holders: [MemberIndex(0)][..].into(),
        since: [CutNumber(0)][..].into(),
        ..Placement::default()
    };
    let map = Map { shards: vec![replicas; 64], ..Map::first(77, Epoch(2), vec![member()]) };
    let shape = Shape::new(crate::model::limits::FIRST_TABLE, 96, 6, 1 << 20);
    let words = |words: &[u64]| format!("{words:?}");

    let regions = [layout::CONTROL, layout::INBOXES, layout::HISTORY, layout::OUTCOMES];
    let regions =
        regions.into_iter().chain([layout::table_region(TableId(20))]).map(|region| region.0.into());
    let offsets = [
        layout::inboxes_bytes(crate::model::limits::WRITERS_MAX),
        layout::Row::Usual.cell_offset(writer_id, batch),
        layout::Row::Further.cell_offset(writer_id, batch),
        layout::OUTCOMES_BYTES,
        layout::Row::Usual.batch_offset(writer_id, batch),
        layout::Row::Further.batch_offset(writer_id, batch),
        layout::large_batch_offset(writer_id, batch),
        layout::outcome_offset(writer_id, 100_000),
        control::APPLIED,
        control::CLOSED,
        control::READABLE_UNTIL,
        control::CLOCK,
        control::WRITERS,
        control::horizon(Ring::Recent),
        control::horizon(Ring::Pinned),
        control::horizon(Ring::Lasting),
        shape.lasting_link(640).0,
        control::ready(writer_id),
        control::acknowledgement(writer_id),
        control::stages(writer_id),
        forwarding::NOTED.0.into(),
        control::evicted(Incarnation(20_000)),
        crate::model::limits::BATCHES_IN_FLIGHT as u64,
    ];
    let lock = Lock::held_by(writer, crate::model::ids::WaveNumber(batch.0));
    let locks = [Lock::FREE, lock, lock.wanted(), Lock::combiner(Incarnation::combiner(map.epoch))];
    let slots = [1, 5, 6, 7, 12, 13].map(|record_words| {
        let mut slot = vec![0; slot::words(record_words)];
        (0..record_words).for_each(|word| slot[slot::position(word)] = 100 + word as u64);
        slot::set_stamp(&mut slot, 9);
        slot::set_links(&mut slot, Ring::Pinned.linked_to(Ring::Recent.linked_to(0, 640), 6400));
        slot[slot::LOCK_WORD] = lock.0;
        words(&slot)
    });

    let collations = [Collation::Unsigned, Collation::Signed, Collation::Float, Collation::Bytes];
    let tests = Comparison::ALL
        .into_iter()
        .flat_map(|it| collations.map(|by| [Action::Test(it, by), Action::Bound(it, by)]))
        .flatten();
    let edits = Change::ALL
        .into_iter()
        .flat_map(|it| [Action::Plain(it), Action::Counter(it), Action::Bounded(it), Action::Fetch(it)]);
    let step =
        |(action, id)| Step { place: shape.place(997 * id), operand: 300, span: Span::new(52, 4), action };
    let steps = Vec::from_iter(tests.chain(edits).chain([Action::TestPrefix]).zip(1u64..).map(step));
    let (mut changes, mut forwarding, mut posts) = (Changes::default(), Vec::new(), Posts::default());
    changes.clear();
    for (step, guard) in steps.iter().zip(0..) {
        let record = changes.guarded_record(step.place, Guard(guard / 60));
        changes.take(record, step, &mut [0; 16]);
        changes.free_lock(record / 2, crate::model::slot::Words::PRIMARY);
    }
    let mut petition = Petition { unreported: 2, ..Petition::default() };
    petition.asked.push(Counter::at(steps[0].place, steps[0].span));
    Forms::default().with(&steps, |update| {
        OpenRuns::default().add(&mut petition.runs, update);
    });
    forwarding::push(&mut forwarding, RequestId(8), forwarding::Errand::UpdateInTurn, steps.iter().copied());
    posts.encode(
        &map,
        writer,
        batch,
        &changes,
        Enclosures {
            forwarding: &forwarding,
            petition: &petition.to_words(),
            ruling_words: 3,
            also_told: None,
        },
    );
    let mut outbox = Outbox::default();
    posts.post(MemberIndex(0), writer_id, batch, &mut outbox.request(Peer(0), Key(0), Tag(0)));

    let mut entry = log::ChunkMaker::default();
    entry.push(
        CutNumber(9),
        (shape.table, 640),
        &LastPins { pinned: Some(CutNumber(2)), lasting: Some(CutNumber(1)) },
        |runs| runs.put(&[1, 2, 3], 3),
    );

    let outcomes = [Outcome::Committed, Outcome::Refused { condition: 4 }];
    let statistics = Statistics { committed: 5, refused: 6, lock_conflicts: 7, commit_microseconds: 8 };
    let heartbeat = Heartbeat {
        unreported: 2,
        unedited: 1,
        listens_at: Some(MemberIndex(3)),
        reading: crate::Time::from_secs(9),
        backdating: crate::Time::from_millis(300),
        ready_bytes: 1 << 20,
        count: 4,
    };
    vec![
        words(&Vec::from_iter(regions.chain(offsets))),
        words(&[map.member_key(), map.reader_key(), map.writer_key(writer)].map(|key| key.0)),
        words(&locks.map(|lock| lock.0)),
        slots.concat(),
        words(outbox.frames().next().unwrap().1),
        words(
            &outcomes
                .map(|outcome| RequestOutcome { request_id: RequestId(8), answer: outcome.into() }.to_word()),
        ),
        words(&statistics.ready_line(writer, batch, 3, heartbeat.to_words())),
        words(&control::acknowledgement_words(batch, CutNumber(5), 3)),
        format!("{:?}", entry.bytes()),
        words(&[Digest::term(&[1, 2, 3])]),
        words(&message::encode(&(300u32, "text", Some(1.5)))),
    ]
}
