//! Reads that fetch only some words of each record.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::{Done, Fetched, ReadOptions, Selection, Token};
use farline_protocol::model::metadata::Pin;
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::TableSpec;
use farline_protocol::model::update::{Action, Change, Span, Step};
use farline_protocol::wire::layout;
use farline_protocol::wire::message::Command;
use farline_protocol::wire::snapshot::Snapshot;

const RECORDS: u64 = 4;

fn create(rig: &mut Rig, words: usize) -> Shape {
    let schema = Schema::new().plain("all", Type::Bytes((8 * words).try_into().unwrap()));
    let spec = TableSpec { name: "words".into(), schema, record_count: RECORDS, nonce: 0 };
    let Response::Described(description) = rig.command(Command::Create(spec)) else {
        panic!("it has failed")
    };
    description.tables[0].shape
}

fn value(version: u64, id: u64, word: usize) -> u64 {
    version << 32 | id << 16 | word as u64
}

fn write(rig: &mut Rig, table: Shape, version: u64) {
    for id in 0..RECORDS {
        let (place, action) = (table.place(id), Action::Plain(Change::Set));
        let step =
            |word| Step { place, operand: value(version, id, word), span: Span::new(8 * word, 8), action };
        let steps = Vec::from_iter((0..place.record_words()).map(step));
        rig.client.update(Token { serial: 0, tag: 0 }, rig.client_now()..Time::MAX, &steps);
        rig.await_commit();
    }
}

fn begin(rig: &mut Rig, table: Shape, tag: usize, words: &[usize], at: Option<Snapshot>) {
    let selection = Selection::of(table, words.iter().map(|word| 8 * word + 1..8 * word + 3));
    let places = Vec::from_iter((0..RECORDS).map(|id| table.place(id)));
    let token = Token { serial: tag as u64, tag: tag as u64 };
    rig.client.read_with(token, Time::MAX, &places, ReadOptions { at, selection: selection.as_ref() });
}

fn finish(rig: &mut Rig) -> (usize, Fetched) {
    rig.run_until(FAILOVER_MS, |rig| rig.client.has_done());
    let Some(Done::Read(token, Ok(read))) = rig.client.next_done() else { panic!("the read has failed") };
    (token.tag as usize, read)
}

#[test]
fn reads_in_flight_together_get_their_own_words_of_their_own_state() {
    for words in [1, 5, 6, 7, 12, 13, 100] {
        let mut rig = Rig::new(3);
        let table = create(&mut rig, words);
        let mut states = Vec::new();
        for (version, pin) in (1..).zip([Some(Pin::ALL), Some(Pin::ALL.lasting()), None]) {
            write(&mut rig, table, version);
            begin(&mut rig, table, 0, &[0], None);
            let free = finish(&mut rig).1.snapshot();
            states.push((version, Some(pin.map_or(free, |pin| rig.pin(pin)))));
        }
        write(&mut rig, table, 4);
        states.push((4, None));
        let selections = [
            vec![0],
            vec![words - 1],
            (0..words).step_by(2).collect(),
            (0..words).step_by(13).collect(),
            (0..words).collect(),
        ];
        for (version, at) in states {
            selections
                .iter()
                .enumerate()
                .for_each(|(tag, selected)| begin(&mut rig, table, tag, selected, at));
            for (tag, read) in selections.each_ref().map(|_| finish(&mut rig)) {
                for (id, word) in (0..RECORDS).flat_map(|id| (0..words).map(move |word| (id, word))) {
                    let expected = selections[tag]
                        .contains(&word)
                        .then(|| value(version, id, word).to_le_bytes().to_vec());
                    let found = read.field(id as usize, 8 * word..8 * word + 8).map(<[u8]>::to_vec);
                    assert_eq!(found, expected, "word {word} of {words}, selection {tag}, at {at:?}");
                }
            }
        }
    }
}

#[test]
fn the_stamps_of_the_lines_that_are_read_must_agree() {
    for (words, is_torn) in [([0, 12], true), ([0, 6], false)] {
        let mut rig = Rig::new(3);
        let table = create(&mut rig, 13);
        write(&mut rig, table, 1);
        let primary = rig.serving()[0];
        let region = rig.host(primary).memory.registry().region(layout::table_region(table.table)).cloned();
        region.unwrap().store(table.place(1).offset() + 128, 0);
        begin(&mut rig, table, 0, &words, None);
        rig.run(20);
        assert_eq!((rig.client.has_done(), rig.client.counters().torn_reads > 0), (!is_torn, is_torn));
    }
}

#[test]
fn one_word_of_a_long_record_comes_with_one_stamp() {
    let mut rig = Rig::new(3);
    let table = create(&mut rig, 512);
    begin(&mut rig, table, 0, &[300], None);
    let mut longest = 0;
    rig.run_until(FAILOVER_MS, |rig| {
        for message in rig.wire.iter().filter(|it| it.to == rig::CLIENT) {
            longest =
                longest.max(if let Body::Response(Ok(words)) = &message.body { words.len() } else { 0 });
        }
        rig.client.has_done()
    });
    // Three words say how far the node is, and one counts hops.
    assert_eq!(longest, 3 + 2 * RECORDS as usize + 1);
}
