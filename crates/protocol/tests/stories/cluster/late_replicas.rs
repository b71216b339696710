//! A round leaves a late replica behind while its first trip is being hurried.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::{Done, Token};
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::TableSpec;
use farline_protocol::model::update::{Action, Change, Span, Step};
use farline_protocol::wire::message::Command;

const TOKEN: Token = Token { serial: 0, tag: 0 };
/// So many records of 4 KiB fill a request, and so many requests are all that a round has under way.
const REQUEST_RECORDS: usize = 48;
const WINDOW_REQUESTS: usize = 16;

fn add_to(rig: &mut Rig, table: Shape, id: u64, operand: u64) {
    let action = Action::Counter(Change::AddInteger);
    let step = Step { place: table.place(id), operand, span: Span::new(0, 8), action };
    rig.client.update(TOKEN, rig.client_now()..Time::MAX, &[step]);
    rig.await_commit();
}

/// The late replica's requests fill the round's window, so the one for another member's older version has yet to be posted.
#[test]
fn a_request_for_an_older_version_is_not_taken_for_a_late_one() {
    let mut rig = Rig::with_many_shards(5);
    let schema = Schema::new().counter("count", Type::I64).plain("rest", Type::Bytes(4088));
    let spec = TableSpec { name: "pages".into(), schema, record_count: 8192, nonce: 0 };
    let Response::Described(description) = rig.command(Command::Create(spec)) else {
        panic!("it has failed")
    };
    let table = description.tables[0].shape;
    let (witnesses, map) = (rig.witnesses(), rig.map().clone());
    let primary = |id| map.members[map.primary(table.place(id).shard()).index()].address.port();
    let led_by = |node| (0..table.record_count).filter(move |&id| primary(id) == node);
    let others = Vec::from_iter((1..=5).filter(|node| !witnesses.contains(node)));
    let (late, changing, slow_witness) = (others[0], others[1], witnesses[1]);
    let changed = led_by(changing).next().expect("it leads some shard");
    add_to(&mut rig, table, changed, 7);
    rig.cut_off_from_store = (1..=5).collect();

    let mut ids = vec![changed];
    ids.extend(led_by(slow_witness).take(1));
    [witnesses[0], witnesses[2]].into_iter().for_each(|node| ids.extend(led_by(node)));
    ids.extend(led_by(late).take(WINDOW_REQUESTS * REQUEST_RECORDS));
    let key = map.reader_key();
    let hold_reads_of = |rig: &mut Rig, nodes: Vec<u16>| {
        rig.hold(move |it| nodes.contains(&it.to) && matches!(it.body, Body::Verbs(used, _) if used == key));
    };
    hold_reads_of(&mut rig, vec![late, changing, slow_witness]);
    rig.client.read(TOKEN, Time::MAX, &Vec::from_iter(ids.iter().map(|&id| table.place(id))), None);
    rig.run(160);
    add_to(&mut rig, table, changed, 1);
    hold_reads_of(&mut rig, vec![late, slow_witness]);
    rig.run(5);
    hold_reads_of(&mut rig, vec![late]);
    rig.run(200);
    rig.release();
    rig.run_until(FAILOVER_MS, |rig| rig.client.has_done());
    let Some(Done::Read(_, Ok(read))) = rig.client.next_done() else { panic!("the read has failed") };
    assert_eq!(read.words(0)[0], 7);
}
