//! An order is carried out, and its answer is lost.

use std::sync::atomic::Ordering::SeqCst;

use farline::{Client, Error, Options, Schema, Type};
use farline_admin::local::Plan;

use crate::common::connect;
use crate::throttle::{Throttle, cluster_behind};

const NAME: &str = "zzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzz";

#[test]
fn a_creation_whose_table_is_dropped_before_it_is_answered_ends_as_partial() {
    let throttle = Throttle::default();
    let cluster = cluster_behind(&vec![throttle.clone(); 3], Plan { nodes: 3, ..Plan::default() });
    let cluster_name = cluster.name().to_owned();
    // No response that names the table gets through, however the name is packed into words.
    let censor = throttle.censor(&NAME[..7]);
    // This runs on the creator's thread while that waits, so only the other client opens links meanwhile.
    let meanwhile = move || {
        if censor.has_struck.load(SeqCst) && !censor.spares_new_links.swap(true, SeqCst) {
            let mut other = Client::connect(&cluster_name).unwrap();
            other.open_table(NAME).and_then(|table| other.drop_table(&table)).unwrap();
        }
        false
    };
    let options = Options { is_interrupted: Some(Box::new(meanwhile)), ..Options::default() };
    let mut creator = Client::connect_with(cluster.name(), options).unwrap();
    let outcome = creator.create_table(NAME, &Schema::new().plain("value", Type::U64), 1).map(drop);
    assert!(matches!(&outcome, Err(Error::Partial(why)) if why.contains("dropped since")), "{outcome:?}");
    assert!(connect(&cluster).tables().unwrap().is_empty());
}
