//! Reads every book whole into the recording, once the workers have gone.

use std::path::Path;

use anyhow::Result;
use farline::Client;
use farline_admin::Admin;

use crate::plan::WHOLE_BOOK;
use crate::recording::{Event, Heading, Recorder, Span};
use crate::tables::Tables;

/// If the state comes from a checkpoint, `checkpoint` is when that was taken.
pub fn run(cluster: &str, directory: &Path, heading: Heading, checkpoint: Option<Span>) -> Result<()> {
    let mut client = Client::connect(cluster)?;
    let mut tables = Tables::open(&mut client, &heading.shape)?;
    tables.learn_loss(&mut client)?;
    let recorder = Recorder::create(directory, heading)?;
    for book in tables.loss.books_left(&heading.shape) {
        let sent = heading.clock.now();
        let records = client.read_set(tables.select(book, WHOLE_BOOK))?;
        let span = checkpoint.unwrap_or(heading.clock.since(sent));
        recorder.note(&Event::Read(tables.summarise(book, WHOLE_BOOK, span, &records)));
    }
    if checkpoint.is_none() {
        verify(&mut client, &recorder)?;
    }
    recorder.finish();
    Ok(())
}

pub fn verify(client: &mut Client, recorder: &Recorder) -> Result<()> {
    for difference in client.verify(|_| {})?.differences {
        recorder.note(&Event::Unexpected(format!("replicas differ: {difference}")));
    }
    Ok(())
}
