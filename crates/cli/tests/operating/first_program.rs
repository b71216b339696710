//! Runs the first Rust program of `docs/guide.md`. A test in `guide.rs` holds the guide to this text.

use std::env;

use crate::common::{run_again, succeed, this_test};
use crate::lab::Lab;

/// Has this test's program run the example.
const CHILD_VARIABLE: &str = "FARLINE_TEST_FIRST_PROGRAM";

/// The example finds its cluster in the environment, so it needs a process of its own.
#[test]
fn the_first_program_of_the_guide_runs() {
    if env::var_os(CHILD_VARIABLE).is_some() {
        return main().unwrap();
    }
    let (lab, mut child) = (Lab::new(), run_again(&this_test()));
    let output = succeed(child.env(CHILD_VARIABLE, "1").env("FARLINE_CLUSTER", lab.cluster.name()));
    assert!(output.contains("Committed"), "{output}");
    assert_eq!(lab.run("get graph 7").trim(), "7: label=42 weight=0 total=0");
}

use farline::{Client, Comparison::Equal, Schema, Type, Update};

fn main() -> farline::Result<()> {
    let mut client = Client::from_environment()?;
    let schema = Schema::new().plain("label", Type::U64).plain("weight", Type::I64);
    let graph = client.create_table("graph", &schema.counter("total", Type::I64), 1000)?;
    let (label, weight) = (graph.field::<u64>("label")?, graph.field::<i64>("weight")?);
    let total = graph.field::<i64>("total")?;

    // Move vertex 7 to community 42, unless its label changes first.
    let vertex = client.read(&graph, &[7])?;
    let (old, amount) = (vertex.get(0, label), vertex.get(0, weight));
    let mut update = Update::new();
    update.require(7, label, Equal, old).set(7, label, 42);
    update.add(old, total, -amount).add(42, total, amount);
    println!("{:?}", client.update(update)?); // Committed, or Refused
    Ok(())
}
