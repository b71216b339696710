//! Before a salvage, gathers the changes to the shards that are given up which the survivors have without their records (E14).
//!
//! Where members may lag, an update can be acknowledged while only its writer's partners have it for a shard's late replicas.

use crate::remnants::write_exactly;
use farline::rpc::Rpc;
use farline::{Client, Error, Result, Schema, Type};
use farline_protocol::map::Position;
use farline_protocol::model::ids::{CutNumber, ShardId, TableId};
use farline_protocol::model::schema::FieldSpec;
use farline_protocol::model::update::Change;
use farline_protocol::wire::message::{Request, Response};
use farline_protocol::wire::remnants::{BatchChanges, FieldChange};
use std::collections::BTreeMap;
use std::fs::File;
use std::net::SocketAddr;

/// Each record's changes, in the order in which they were made.
#[derive(Default)]
pub(crate) struct Changes(BTreeMap<Position, Vec<(CutNumber, FieldChange)>>);

impl Changes {
    pub fn gather(client: &mut Client, survivors: &[SocketAddr], shards: &[ShardId]) -> Result<Changes> {
        // Up to five partners have the same.
        let mut batches = BTreeMap::new();
        for &survivor in survivors {
            let mut after = None;
            loop {
                let part = match client.ask(Some(survivor), &Request::Changes(shards.to_vec(), after))? {
                    Response::Changes(part) => part,
                    other => return Err(Error::unexpected(other)),
                };
                batches.extend(
                    part.found
                        .into_iter()
                        .map(|BatchChanges { batch, shard, changes }| ((batch, shard), changes)),
                );
                if part.next <= after {
                    break;
                }
                after = part.next;
            }
        }
        let mut by_record = BTreeMap::<_, Vec<_>>::new();
        for (((cut, ..), _), changes) in batches {
            changes
                .into_iter()
                .for_each(|change| by_record.entry(change.at).or_default().push((cut, change)));
        }
        Ok(Changes(by_record))
    }

    /// Drops those that the version of a record with this stamp has had.
    pub fn drop_up_to(&mut self, at: Position, stamp: u64) {
        self.0.entry(at).and_modify(|changes| changes.retain(|(cut, _)| cut.0 > stamp));
    }

    pub fn by_table(self) -> BTreeMap<TableId, Vec<(CutNumber, FieldChange)>> {
        let mut tables = BTreeMap::<_, Vec<_>>::new();
        for (at, changes) in self.0.into_iter().filter(|(_, changes)| !changes.is_empty()) {
            tables.entry(at.table).or_default().extend(changes);
        }
        tables
    }
}

/// Writes one table's, a row for each field that a change concerns.
pub(crate) fn write(
    writer: &mut csv::Writer<File>,
    schema: &Schema,
    changes: &[(CutNumber, FieldChange)],
) -> csv::Result<()> {
    writer.write_record(["id", "cut", "field", "change", "value"])?;
    for (cut, change) in changes {
        for (field, value) in fields_of(schema, change) {
            writer.write_record([
                &change.id.to_string(),
                &cut.to_string(),
                &field,
                name(change.change),
                &value,
            ])?;
        }
    }
    Ok(())
}

/// One change may set several small fields, or a part of a long one. Such a part is named with its range of bytes.
fn fields_of(schema: &Schema, FieldChange { span, operand, .. }: &FieldChange) -> Vec<(String, String)> {
    let (span, operand) = (span.range(), operand.to_le_bytes());
    let of_field = |(field, offset): (&FieldSpec, usize)| {
        let (start, end) = (span.start.max(offset), span.end.min(offset + field.kind.bytes()));
        let (value, mut text) =
            (operand.get(start - span.start..end.checked_sub(span.start)?)?, String::new());
        if value.len() == field.kind.bytes() {
            write_exactly(field.kind, value, &mut text);
            return Some((field.name.clone(), text));
        }
        Type::Bytes(value.len() as u16).write_text(value, &mut text);
        (!value.is_empty()).then(|| (format!("{}[{}:{}]", field.name, start - offset, end - offset), text))
    };
    schema.fields().filter_map(of_field).collect()
}

fn name(change: Change) -> &'static str {
    match change {
        Change::Set => "set",
        Change::AddInteger | Change::AddFloat => "add",
        Change::MinUnsigned | Change::MinSigned | Change::MinFloat => "min",
        Change::MaxUnsigned | Change::MaxSigned | Change::MaxFloat => "max",
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use farline_protocol::model::update::Span;

    #[test]
    fn a_change_is_named_by_the_fields_that_it_concerns() {
        let schema = Schema::new().plain("a", Type::U32).plain("b", Type::I32).plain("long", Type::Bytes(12));
        let fields = |offset, bytes, operand| {
            let (at, span) = (Position::start_of(ShardId(0)), Span::new(offset, bytes));
            let fields = fields_of(&schema, &FieldChange { at, id: 0, span, change: Change::Set, operand });
            Vec::from_iter(fields.iter().map(|(field, value)| format!("{field}={value}")))
        };
        assert_eq!(fields(4, 4, -2i64 as u64), ["b=-2"]);
        assert_eq!(fields(0, 8, 5 << 32 | 7), ["a=7", "b=5"]);
        assert_eq!(fields(16, 4, 0x0403_0201), ["long[8:12]=01020304"]);
    }
}
