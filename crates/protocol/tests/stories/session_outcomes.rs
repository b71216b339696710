//! What the metadata remembers of evicted writers when there are as many as there can be.

use farline_protocol::model::ids::{Epoch, Incarnation, RequestId, WriterId};
use farline_protocol::model::limits::{WRITERS_MAX, forwarded_max};
use farline_protocol::model::metadata::{Event, Metadata};
use farline_protocol::model::session_outcome::RequestOutcome;
use farline_protocol::model::update::Outcome;
use farline_protocol::wire::message::{self, Request};

fn join(metadata: &mut Metadata, writer_id: WriterId) -> Incarnation {
    let writer = metadata.next_incarnation;
    metadata.record(&Event::Join(writer_id, writer));
    writer
}

fn come_and_go(metadata: &mut Metadata, count: usize) {
    for _ in 0..count {
        join(metadata, WriterId(2));
        metadata.record(&Event::Evict(WriterId(2)));
    }
}

/// Out of order, across the wrap of the request ids, and with outcomes that do not repeat for long.
fn most_outcomes(writer_id: WriterId, writer: Incarnation) -> Vec<RequestOutcome> {
    let request_outcome = |index: usize| RequestOutcome {
        request_id: RequestId(
            ((index * 2731 % forwarded_max(writer_id)) as u32).wrapping_sub(writer.0 as u32),
        ),
        answer: match (index + writer.index()) % 16 {
            0 => Outcome::Refused { condition: 6 + index % 9 },
            odd if odd % 2 == 1 => Outcome::Refused { condition: index % 2 },
            _ => Outcome::Committed,
        }
        .into(),
    };
    (0..forwarded_max(writer_id)).map(request_outcome).collect()
}

#[test]
fn every_writer_id_can_learn_its_outcomes_even_from_a_newcomer() {
    let mut metadata = Metadata::new(1);
    come_and_go(&mut metadata, 300_000);
    let writers: Vec<_> = (1..WRITERS_MAX as u16)
        .map(|writer_id| (WriterId(writer_id), join(&mut metadata, WriterId(writer_id))))
        .collect();
    for &(writer_id, writer) in &writers {
        let mut outcomes = most_outcomes(writer_id, writer);
        let late = outcomes.split_off(outcomes.len() - 100);
        metadata.record(&Event::Decided(writer_id, writer, outcomes));
        metadata.record(&Event::Evict(writer_id));
        metadata.record(&Event::Decided(writer_id, writer, late));
    }
    come_and_go(&mut metadata, 40_000);
    let settle = Request::Settle { epoch: Epoch(2), cut: None, metadata: Some(metadata.clone().into()) };
    let words = message::encode(&settle);
    assert!(words.len() <= farline_verbs::BODY_WORDS_MAX, "no link would carry {} words", words.len());
    let Ok(Request::Settle { metadata: Some(received), .. }) = message::decode(&words) else { panic!() };
    assert!(*received == metadata);
    for (writer_id, writer) in writers {
        let mut expected = most_outcomes(writer_id, writer);
        expected.sort_by_key(|request_outcome| request_outcome.request_id);
        assert!(received.departed.session_outcome(writer).expect("it was forgotten").outcomes == expected);
    }
}

#[test]
fn a_writer_that_has_had_its_session_for_long_is_not_the_first_to_be_forgotten() {
    let mut metadata = Metadata::new(1);
    let veteran = join(&mut metadata, WriterId(1));
    come_and_go(&mut metadata, 300_000);
    metadata.record(&Event::Evict(WriterId(1)));
    come_and_go(&mut metadata, 200_000);
    assert!(metadata.departed.session_outcome(veteran).is_some());
    assert!(metadata.departed.session_outcome(veteran.next()).is_none(), "the metadata has no bound");
}
