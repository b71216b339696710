//! `farline verify`: compares all replicas at one committed state, and fails if any differ.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use farline_admin::{Admin, DiskVerification, Verification, VerifiedDisk};
use farline_workers::println;

use crate::arguments::Reporting;
use crate::{progress, salvage};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    reporting: Reporting,
    // It finds damage on the disks before a power cut does. It is unset because it replays whole logs, and needs their
    // directories on this machine. Give it when a disk is in doubt (journal/redo-log.md).
    /// Replay the redo logs in these directories, and compare them with the cluster, or with each other if none is named
    #[arg(long, value_name = "DIRECTORY", num_args = 1..)]
    disks: Vec<PathBuf>,
}

pub fn run(Arguments { reporting: arguments, disks }: Arguments) -> Result<()> {
    if !disks.is_empty() {
        return verify_disks(&arguments, &disks);
    }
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

fn verify_disks(arguments: &Reporting, paths: &[PathBuf]) -> Result<()> {
    let verification = match arguments.cluster.named() {
        Some(_) => {
            farline_admin::verify_disks(&mut arguments.cluster.connect()?, paths, progress::observer())?
        }
        None => farline_admin::verify_disks_alone(paths)?,
    };
    arguments.print(&verification, print_disks)?;
    let faulty = verification.disks.iter().filter(|disk| !disk.faults.is_empty()).count();
    ensure!(faulty == 0, "{faulty} of these disks are damaged or differ");
    ensure!(verification.missing_shards < verification.shards, "these disks have no shard to compare");
    Ok(())
}

fn print_disks(verification: &DiskVerification) {
    let DiskVerification { cut, tables, shards, short_shards, missing_shards, disks } = verification;
    println!("after cut {cut} there were {tables} tables in {shards} shards");
    for VerifiedDisk { path, shards, records, faults } in disks {
        faults.iter().for_each(|fault| println!("{}: {fault}", path.display()));
        if *shards == 0 {
            println!("{}: no shard reaches that cut", path.display());
        } else if faults.is_empty() {
            println!("{}: all is the same in {records} records of {shards} shards", path.display());
        }
    }
    if *short_shards > 0 {
        println!(
            "{short_shards} shards are on fewer than three of these disks, and {missing_shards} on none"
        );
    }
}
