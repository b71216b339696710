//! What the ledger remembers of evicted writers when there are as many as there can be.

use farline_protocol::model::account::Verdict;
use farline_protocol::model::ids::{Epoch, Incarnation, Seat, Ticket};
use farline_protocol::model::ledger::{Cut, Event, Ledger};
use farline_protocol::model::limits::{FORWARDED_MAX, SEATS};
use farline_protocol::model::update::Outcome;
use farline_protocol::wire::message::{self, Question};

fn join(ledger: &mut Ledger, seat: Seat) -> Incarnation {
    let writer = ledger.next_incarnation;
    ledger.record(&Event::Join(seat, writer));
    writer
}

fn come_and_go(ledger: &mut Ledger, count: usize) {
    for _ in 0..count {
        join(ledger, Seat(2));
        ledger.record(&Event::Evict(Seat(2)));
    }
}

/// Out of order, across the wrap of the tickets, and with outcomes that do not repeat for long.
fn most_verdicts(writer: Incarnation) -> Vec<Verdict> {
    let verdict = |index: usize| Verdict {
        ticket: Ticket(((index * 2731 % FORWARDED_MAX) as u32).wrapping_sub(writer.0 as u32)),
        outcome: match (index + writer.index()) % 16 {
            0 => Outcome::Refused { condition: 6 + index % 9 },
            odd if odd % 2 == 1 => Outcome::Refused { condition: index % 2 },
            _ => Outcome::Committed,
        },
    };
    (0..FORWARDED_MAX).map(verdict).collect()
}

#[test]
fn every_seat_can_learn_its_outcomes_even_from_a_newcomer() {
    let mut ledger = Ledger::new(1);
    come_and_go(&mut ledger, 300_000);
    let writers: Vec<_> = (1..SEATS as u16).map(|seat| (Seat(seat), join(&mut ledger, Seat(seat)))).collect();
    for &(seat, writer) in &writers {
        let mut verdicts = most_verdicts(writer);
        let late = verdicts.split_off(FORWARDED_MAX - 100);
        ledger.record(&Event::Decided(seat, writer, verdicts));
        ledger.record(&Event::Evict(seat));
        ledger.record(&Event::Decided(seat, writer, late));
    }
    come_and_go(&mut ledger, 40_000);
    let settle = Question::Settle { epoch: Epoch(2), last: Cut::default(), ledger: Some(ledger.clone()) };
    let words = message::encode(&settle);
    assert!(words.len() <= farline_verbs::BODY_WORDS_MAX, "no link would carry {} words", words.len());
    let Ok(Question::Settle { ledger: Some(received), .. }) = message::decode(&words) else { panic!() };
    assert!(received == ledger);
    for (_, writer) in writers {
        let mut expected = most_verdicts(writer);
        expected.sort_by_key(|verdict| verdict.ticket);
        assert!(received.departed.account(writer).expect("it was forgotten").verdicts == expected);
    }
}

#[test]
fn a_writer_that_has_been_seated_for_long_is_not_the_first_to_be_forgotten() {
    let mut ledger = Ledger::new(1);
    let veteran = join(&mut ledger, Seat(1));
    come_and_go(&mut ledger, 300_000);
    ledger.record(&Event::Evict(Seat(1)));
    come_and_go(&mut ledger, 200_000);
    assert!(ledger.departed.account(veteran).is_some());
    assert!(ledger.departed.account(veteran.next()).is_none(), "the ledger has no bound");
}
