//! `farline verify`: compares all replicas at one committed state, and fails if any differ.

use anyhow::{Result, ensure};
use farline_admin::{Admin, Verification};
use farline_workers::println;

use crate::arguments::Reporting;
use crate::{progress, salvage};

pub fn run(arguments: Reporting) -> Result<()> {
    let mut client = arguments.cluster.connect()?;
    let verification = client.verify(progress::observer())?;
    arguments.print(&verification, print_text)?;
    let places = verification.differences.len();
    ensure!(
        places == 0,
        "replicas differ in {places} places; keep the logs, and go back to a checkpoint with `farline restore --force --checkpoint NAME`"
    );
    Ok(())
}

fn print_text(verification: &Verification) {
    let Verification { cut, tables, shards, short_shards, absent, differences, lost_records } = verification;
    differences.iter().for_each(|difference| println!("{difference}"));
    if differences.is_empty() {
        println!("all serving replicas are the same after cut {cut}: {tables} tables in {shards} shards");
    }
    if *short_shards > 0 {
        println!("{short_shards} shards had fewer than three replicas to compare");
    }
    if !absent.is_empty() {
        println!("these members took no part: {absent:?}");
    }
    salvage::print_losses(lost_records);
}
