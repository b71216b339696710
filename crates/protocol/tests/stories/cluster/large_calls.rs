//! One call with tens of thousands of updates of bounded counters, where a commit takes as long as in a large, loaded cluster.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::Token;
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::TableSpec;
use farline_protocol::model::update::{Action, Change, Collation, Comparison, Span, Step};
use farline_protocol::wire::message::Command;

const UPDATES: u64 = 19_500;
const ADD: Change = Change::AddInteger;

/// How long the last of them waits, if the sequencer stops just as they are handed over.
fn wait_ms(actions: &[Action]) -> u64 {
    let mut rig = Rig::with_many_shards(5);
    let schema = Schema::new().bounded("size", Type::U64);
    let spec = TableSpec { name: "rooms".into(), schema, record_count: UPDATES, nonce: 0 };
    rig.command(Command::Create(spec));
    let table = rig.describe().tables[0].shape;
    rig.hosts.values_mut().for_each(|host| host.lag_ms = 12);
    rig.client_lag_ms = 12;
    rig.run(1000);
    rig.freeze(rig.witnesses()[0]);
    let began_ms = rig.now_ms;
    for id in 0..UPDATES {
        let step = |&action| Step { place: table.place(id), operand: 1, span: Span::new(0, 8), action };
        let steps = Vec::from_iter(actions.iter().map(step));
        rig.client.update(Token { serial: id, tag: 0 }, rig.client_now()..Time::MAX, &steps);
    }
    (0..UPDATES).for_each(|_| rig.await_commit());
    rig.now_ms - began_ms
}

#[test]
fn a_large_call_with_conditions_ends_within_a_failover() {
    let waited_ms = wait_ms(&[Action::Bound(Comparison::Less, Collation::Unsigned), Action::Bounded(ADD)]);
    assert!(waited_ms < FAILOVER_MS, "{waited_ms} ms");
}

#[test]
#[ignore = "it is a known issue: a commit brings one writer only 400 values"]
fn a_large_call_that_fetches_many_counters_ends_within_a_failover() {
    let waited_ms = wait_ms(&[Action::Fetch(ADD)]);
    assert!(waited_ms < FAILOVER_MS, "{waited_ms} ms");
}
