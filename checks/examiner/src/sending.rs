//! The two ways to submit updates of one form. Each gives every update's receipts, the ticket's last.

use crate::model::{FIELDS, Verb};
use crate::record::{Heat, Intent};
use crate::store::Store;
use farline::{Client, Column, Comparison, Field, Receipt, Result, Untyped, Update, Updates};

type Receipts = Vec<Vec<Receipt<Untyped>>>;

/// `Update` and `Updates` have the same calls, and no trait for them.
macro_rules! call {
    ($update:ident, $receipts:ident, $verb:expr, $id:expr, $field:expr, $value:expr) => {
        match $verb {
            Verb::Require(which) => {
                _ = $update.require($id, $field, Comparison::ALL[usize::from(which)], $value)
            }
            Verb::Set => _ = $update.set($id, $field, $value),
            Verb::Add => _ = $update.add_untyped($id, $field, $value),
            Verb::FetchAdd => $receipts.push($update.fetch_add($id, $field, $value)),
            Verb::Min => _ = $update.min($id, $field, $value),
            Verb::Max => _ = $update.max($id, $field, $value),
        }
    };
}

struct Call {
    verb: Verb,
    id: u64,
    field: Field<Untyped>,
    value: Vec<u8>,
}

fn calls(store: &Store, intent: &Intent) -> Vec<Call> {
    let of_page = intent.steps.iter().map(|step| Call {
        verb: step.verb,
        id: Store::id(intent.page, step.record),
        field: store.field(step.record, step.field),
        value: step.value.to_le_bytes()[..FIELDS[usize::from(step.field)].1.bytes()].into(),
    });
    let hot = [(Heat::Ticket, Verb::FetchAdd, store.tickets), (Heat::TicketAndLock, Verb::Add, store.locked)];
    let hot = hot.into_iter().filter(|&(least, ..)| intent.heat >= least);
    of_page
        .chain(hot.map(|(_, verb, field)| Call { verb, id: 0, field, value: 1u64.to_le_bytes().into() }))
        .collect()
}

pub fn one_by_one(
    client: &mut Client,
    store: &Store,
    first_tag: u64,
    intents: &[Intent],
) -> Result<Receipts> {
    let submit = |(intent, tag)| {
        let (mut update, mut receipts) = (Update::new(), Vec::new());
        for Call { verb, id, field, value } in calls(store, intent) {
            call!(update, receipts, verb, id, field, &value);
        }
        client.submit_update(tag, update).map(|()| receipts)
    };
    intents.iter().zip(first_tag..).map(submit).collect()
}

pub fn as_columns(
    client: &mut Client,
    store: &Store,
    first_tag: u64,
    intents: &[Intent],
) -> Result<Receipts> {
    let rows: Vec<_> = intents.iter().map(|intent| calls(store, intent)).collect();
    let (mut updates, mut receipts) = (Updates::new(), Vec::new());
    for (index, &Call { verb, field, .. }) in rows[0].iter().enumerate() {
        let ids: Vec<_> = rows.iter().map(|row| row[index].id).collect();
        let values: Vec<_> = rows.iter().flat_map(|row| &row[index].value).copied().collect();
        call!(updates, receipts, verb, ids, field, Column::each(values));
    }
    client.submit_update_each(first_tag..first_tag + rows.len() as u64, &updates)?;
    Ok((0..rows.len()).map(|row| receipts.iter().filter_map(|column| column.of(row)).collect()).collect())
}
