//! After a salvage, tries every way of reaching the lost records, and records what comes of it.

use std::time::Duration;

use anyhow::Result;
use farline::{Client, Completion, Error, Outcome, Schema, Type, Update};
use farline_admin::Admin;

use crate::loss::{Loss, ROLES};
use crate::plan::Shape;
use crate::recording::{Clock, Event, Recorder};
use crate::tables::Tables;

/// How many lost records are tried at once.
const AT_ONCE: usize = 256;
/// Enough to have some in every shard.
const NEW_RECORDS: u64 = 8192;

/// `loss` is what the operator was told.
pub fn run(cluster: &str, shape: &Shape, loss: &Loss, recorder: &Recorder, clock: Clock) -> Result<()> {
    let client = &mut Client::connect(cluster)?;
    let mut tables = Tables::open(client, shape)?;
    tables.learn_loss(client)?;
    if tables.loss != *loss {
        recorder.note(&Event::Unexpected("`lost_ids` differs from what `farline table lost` gave".into()));
    }
    let note = |what: String, result: farline::Result<()>| {
        recorder.note(&match result {
            Ok(()) => Event::LostServed(what),
            Err(error) => (tables.loss_in(&error, clock.now()))
                .unwrap_or_else(|| Event::Unexpected(format!("{what}: {error}"))),
        });
    };
    for (place, (table, ids)) in tables.all().into_iter().zip(&loss.ids).enumerate() {
        let role = ROLES[place];
        for ids in ids.chunks(AT_ONCE) {
            for &id in ids {
                client.submit_read(id, [table.record(id)])?;
                client.submit_update(id, tables.spoil(place, id))?;
            }
            while client.in_flight() > 0 {
                client.poll(Duration::from_millis(10));
                while let Some(completion) = client.next_completion() {
                    match completion {
                        Completion::Read { tag, result } => {
                            note(format!("a read of {tag} of {role}"), result.map(drop))
                        }
                        Completion::Update { tag, result } => {
                            note(format!("an update of {tag} of {role}"), result.map(drop))
                        }
                    }
                }
            }
        }
        let Some(&id) = ids.last() else { continue };
        let snapshot = client.snapshot()?;
        note(
            format!("a read of {id} of {role} at a snapshot"),
            client.read_at(snapshot, [table.record(id)]).map(drop),
        );
        note(format!("an export of {role}"), client.export(table, |_, _| Ok(())));
        // It covers the records before the lost one too, so the model would show a part that happened.
        let first = id.saturating_sub(200);
        let bytes = vec![0xff; table.record_bytes() * (id - first + 1) as usize];
        note(format!("a load over {id} of {role}"), client.load(table, first, &bytes));
    }
    // Nothing is lost if the streams had ended, and then a checkpoint may be taken.
    if !loss.is_empty() {
        match client.checkpoint(|_| {}) {
            Err(Error::Failed(_) | Error::Lost { .. }) => {}
            other => recorder.note(&Event::Unexpected(format!("a checkpoint gave {:?}", other.map(drop)))),
        }
    }
    if let Err(error) = use_a_new_table(client) {
        recorder.note(&Event::Unexpected(format!("a table that was created after the salvage: {error}")));
    }
    Ok(())
}

/// A new table has no lost record, and holds nothing of what its shards held before.
fn use_a_new_table(client: &mut Client) -> Result<()> {
    let table =
        client.create_table("witness-afterwards", &Schema::new().plain("word", Type::U64), NEW_RECORDS)?;
    let (word, ids) = (table.field::<u64>("word")?, Vec::from_iter(0..NEW_RECORDS));
    let mut update = Update::new();
    ids.iter().for_each(|&id| _ = update.add(id, word, id));
    anyhow::ensure!(client.update(update)? == Outcome::Committed, "an update was refused");
    let records = client.read(&table, &ids)?;
    anyhow::ensure!(ids.iter().all(|&id| records.get(id as usize, word) == id), "it holds wrong values");
    Ok(client.drop_table(&table)?)
}
