//! `farline top`, where it has no terminal.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use farline::{Comparison, Outcome, Update};
use serde_json::Value;

use crate::common::{SetOnDrop, connect, json, wait_until};
use crate::lab::Lab;

#[test]
fn it_names_the_hot_counter_and_the_contended_record_and_forgets_them() {
    let lab = Lab::new();
    lab.run("table create graph --records 1000000 label:u64 total:i64:counter");
    let is_over = AtomicBool::new(false);
    let work = || {
        let mut client = connect(&lab.cluster);
        let table = client.open_table("graph").unwrap();
        let (label, total) = (table.field::<u64>("label").unwrap(), table.field::<i64>("total").unwrap());
        while !is_over.load(Ordering::Relaxed) {
            let (mut update, other) = (Update::new(), fastrand::u64(..1_000_000));
            update
                .require(123_456, label, Comparison::Equal, 0)
                .set(other.max(200_000), label, 1)
                .add(987_654, total, 1);
            assert_eq!(client.update(update).unwrap(), Outcome::Committed);
            client.read(&table, &[other]).unwrap();
        }
    };
    thread::scope(|scope| {
        let _end = SetOnDrop(&is_over);
        (0..4).for_each(|_| _ = scope.spawn(work));
        let is_positive = |figure: &Value| figure.as_f64().is_some_and(|figure| figure > 0.0);
        wait_until("it shows the load", || {
            let top = json(&mut lab.command("top --interval 0.3"));
            let figures = [
                "/committed_per_second",
                "/lines_read_per_second",
                "/commits/mean_seconds",
                "/cuts/p99_below_seconds",
                "/update_stages_ms/combiner",
                "/read_stages_ms/first_trip",
                "/nodes/1/lag_ms",
                "/nodes/1/lag_p99_ms",
                "/clients/3/updates_per_second",
                "/clients/3/reads_per_second",
                "/tables/0/lines_read_per_second",
                "/tables/0/changes_per_second",
            ];
            figures.iter().all(|path| top.pointer(path).is_some_and(is_positive))
                && top["tables"][0]["table"] == "graph"
                && (&top["hottest"][0]["table"], &top["hottest"][0]["id"])
                    == (&"graph".into(), &987_654.into())
                && top["most_contended"][0]["id"] == 123_456
                && top["writers"] == 4
        });
        wait_until("its text does too", || {
            let text = lab.run("top --interval 0.1");
            assert!(!text.contains('\x1b'));
            ["987654", "123456", "sequencer", "local-2"].iter().all(|word| text.contains(word))
        });
    });
    wait_until("it shows none", || {
        let top = json(&mut lab.command("top --interval 0.3"));
        top["committed_per_second"] == 0.0
            && top["hottest"][0].is_null()
            && top["most_contended"][0].is_null()
    });
}
