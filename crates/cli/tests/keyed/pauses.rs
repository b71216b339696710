//! A pause ends a call of many batches, wherever in it that comes.

use std::process::Stdio;
use std::time::Duration;
use std::{env, thread};

use farline::{Client, Error, Result};
use farline_keyed::{KeyedTable, Keys};
use farline_transport::Disorder;
use rustix::process::Signal;

use super::{common, numbers};

const WORKER_VARIABLE: &str = "FARLINE_TEST_PAUSED_KEYED_WORKER";

/// They stop the process as the call takes them. No batch is in flight then, as none is between two batches.
struct Stopping(Vec<u64>);

impl Keys for Stopping {
    fn packed(&self, kind: farline::Type) -> Result<std::borrow::Cow<'_, [u8]>> {
        signal_hook::low_level::raise(signal_hook::consts::SIGSTOP)?;
        self.0.packed(kind)
    }
}

fn assert_ends(call: impl FnOnce(&KeyedTable, &mut Client, &Stopping) -> Result<()>) {
    if let Ok(cluster) = env::var(WORKER_VARIABLE) {
        let client = &mut Client::connect(&cluster).unwrap();
        let ending = call(&numbers(client, "table"), client, &Stopping(Vec::from_iter(0..40_000)));
        return assert!(matches!(ending, Err(Error::Paused)), "{ending:?}");
    }
    let cluster = common::cluster(Disorder::Mild);
    let client = &mut common::connect(&cluster);
    let table = numbers(client, "table");
    let mut worker = common::run_again(&common::this_test());
    let mut worker = worker.env(WORKER_VARIABLE, cluster.name()).stdout(Stdio::null()).spawn().unwrap();
    common::wait_until_stopped(worker.id());
    thread::sleep(Duration::from_secs(3));
    table.insert(client, &[39_999], None).unwrap();
    common::signal(worker.id(), Signal::CONT);
    let status = worker.wait().unwrap();
    assert_eq!((table.count(client).unwrap(), table.find(client, &[39_999]).unwrap()), (1, vec![Some(0)]));
    assert!(status.success());
}

#[test]
fn a_deletion_spares_a_key_that_was_inserted_during_its_pause() {
    assert_ends(|table, client, keys| table.delete(client, keys).map(drop));
}

#[test]
fn an_insertion_adds_nothing_after_its_pause() {
    assert_ends(|table, client, keys| table.insert(client, keys, None).map(drop));
}
