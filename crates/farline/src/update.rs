//! Building an update.

use crate::history::Histories;
use crate::{Comparison, Field, FieldType, Number, Receipt, Table, Untyped};
use farline_protocol::model::bounded;
use farline_protocol::model::ids::TableId;
use farline_protocol::model::table::Place;
use farline_protocol::model::update::{Action, Change, Collation, Span, Step, Steps};
use std::ops::Range;

/// Conditions and changes on any records of any tables, to be carried out as one step.
///
/// Every condition sees the state before the update. The changes take effect in the order given.
/// A mistake, such as an id out of range, is reported when the update is submitted.
#[derive(Clone, Debug, Default)]
pub struct Update {
    pub(crate) steps: Steps,
    /// One for each step that fetches.
    pub(crate) receipts: Vec<bounded::Receipt>,
    pub(crate) mistake: Option<Box<Mistake>>,
    pub(crate) histories: Histories,
}

#[derive(Clone, Debug)]
pub(crate) struct Mistake {
    pub table: TableId,
    pub field_offset: u16,
    pub complaint: String,
}

impl Update {
    /// An update that does nothing yet.
    #[inline]
    pub fn new() -> Update {
        Update::default()
    }

    /// Refuses the update unless `field` of record `id` compares with `value` as given. It must be plain, or a bounded counter.
    #[inline]
    pub fn require<T: FieldType>(
        &mut self,
        id: u64,
        field: Field<T>,
        comparison: Comparison,
        value: T::Value<'_>,
    ) -> &mut Self {
        if field.is_bounded {
            return self.push(id, field, value, |_| Action::Bound(comparison, T::collation(field.kind)));
        }
        if field.counter {
            return self.complain(
                field,
                "is a counter, so no condition can test it; declare it plain or bounded".into(),
            );
        }
        self.push(id, field, value, |last| {
            if last { Action::Test(comparison, T::collation(field.kind)) } else { Action::TestPrefix }
        })
    }

    /// Overwrites `field` of record `id`.
    #[inline]
    pub fn set<T: FieldType>(&mut self, id: u64, field: Field<T>, value: T::Value<'_>) -> &mut Self {
        self.push(id, field, value, |_| action(field, Change::Set))
    }

    /// Adds to `field` of record `id`. Integers wrap around.
    #[inline]
    pub fn add<T: Number>(&mut self, id: u64, field: Field<T>, amount: T) -> &mut Self {
        self.push(id, field, amount, |_| action(field, T::ADDITION))
    }

    /// As [`add`](Self::add), for a field whose type is known only at run time. It must hold a number.
    #[inline]
    pub fn add_untyped(&mut self, id: u64, field: Field<Untyped>, amount: &[u8]) -> &mut Self {
        match addition(field) {
            Some(change) => self.push(id, field, amount, |_| action(field, change)),
            None => self.complain(field, "holds bytes, which cannot be added to".into()),
        }
    }

    /// Adds to a bounded counter of record `id`. If the update commits, the receipt has what that held just before.
    #[inline]
    pub fn fetch_add<T: FieldType>(&mut self, id: u64, field: Field<T>, amount: T::Value<'_>) -> Receipt<T> {
        let receipt = Receipt::blank(field);
        self.push_fetch(id, field, amount).receipts.push(receipt.inner.clone());
        receipt
    }

    #[inline]
    pub(crate) fn push_fetch<T: FieldType>(
        &mut self,
        id: u64,
        field: Field<T>,
        amount: T::Value<'_>,
    ) -> &mut Self {
        match addition(field).filter(|_| field.is_bounded) {
            Some(change) => self.push(id, field, amount, |_| Action::Fetch(change)),
            None => self.complain(field, "is not a bounded counter, so no addition can fetch it".into()),
        }
    }

    /// Lowers `field` of record `id` to `value`, unless it is less already. Any number is chosen before a NaN.
    #[inline]
    pub fn min<T: FieldType>(&mut self, id: u64, field: Field<T>, value: T::Value<'_>) -> &mut Self {
        self.choose(id, field, value, [Change::MinUnsigned, Change::MinSigned, Change::MinFloat])
    }

    /// Raises `field` of record `id` to `value`, unless it is greater already. Any number is chosen before a NaN.
    #[inline]
    pub fn max<T: FieldType>(&mut self, id: u64, field: Field<T>, value: T::Value<'_>) -> &mut Self {
        self.choose(id, field, value, [Change::MaxUnsigned, Change::MaxSigned, Change::MaxFloat])
    }

    #[inline]
    fn choose<T: FieldType>(
        &mut self,
        id: u64,
        field: Field<T>,
        value: T::Value<'_>,
        [unsigned, signed, float]: [Change; 3],
    ) -> &mut Self {
        let change = match T::collation(field.kind) {
            Collation::Unsigned => unsigned,
            Collation::Signed => signed,
            Collation::Float => float,
            Collation::Bytes => {
                return self.complain(field, "holds bytes, and only numbers have a min or max".into());
            }
        };
        self.push(id, field, value, |_| action(field, change))
    }

    /// Overwrites the whole of record `id`.
    pub fn set_record(&mut self, table: &Table, id: u64, record: &[u8]) -> &mut Self {
        self.histories.add(table.1);
        if record.len() != table.record_bytes() {
            let complaint =
                format!("starts a record of {} bytes, not {}", table.record_bytes(), record.len());
            self.mistake.get_or_insert(Box::new(Mistake {
                table: table.shape().table,
                field_offset: 0,
                complaint,
            }));
            return self;
        }
        let place = table.record(id).0;
        self.push_bytes(place, 0, record, |_| Action::Plain(Change::Set));
        // B1: the sequencer must hear of these.
        let set =
            |range: Range<usize>| step(place, range.start, &record[range], Action::Bounded(Change::Set));
        self.steps.extend(table.bounded_ranges().map(set));
        self
    }

    #[inline(always)]
    fn push<T: FieldType>(
        &mut self,
        id: u64,
        field: Field<T>,
        value: T::Value<'_>,
        action: impl Fn(bool) -> Action,
    ) -> &mut Self {
        self.histories.add(field.history);
        T::encode(
            value,
            #[inline(always)]
            |bytes| {
                if bytes.len() != usize::from(field.bytes) {
                    return self.complain_of_size(field, bytes.len());
                }
                let (place, offset) = (field.shape.place(id), usize::from(field.offset));
                if offset % 8 + bytes.len() > 8 {
                    return self.push_bytes(place, offset, bytes, action);
                }
                self.steps.push(step(place, offset, bytes, action(true)));
                self
            },
        )
    }

    /// Adds a step for each word that the bytes overlap. `action` is told whether it is the last.
    #[inline(never)]
    fn push_bytes(
        &mut self,
        place: Place,
        mut offset: usize,
        mut bytes: &[u8],
        action: impl Fn(bool) -> Action,
    ) -> &mut Self {
        while bytes.len() > 8 - offset % 8 {
            let (part, rest) = bytes.split_at(8 - offset % 8);
            self.steps.push(step(place, offset, part, action(false)));
            offset += part.len();
            bytes = rest;
        }
        self.steps.push(step(place, offset, bytes, action(true)));
        self
    }

    #[cold]
    fn complain_of_size<T>(&mut self, field: Field<T>, bytes: usize) -> &mut Self {
        self.complain(field, format!("holds {} bytes, not {bytes}", field.bytes))
    }

    #[cold]
    pub(crate) fn complain<T>(&mut self, field: Field<T>, complaint: String) -> &mut Self {
        self.histories.add(field.history);
        self.mistake.get_or_insert(Box::new(Mistake {
            table: field.shape.table,
            field_offset: field.offset,
            complaint,
        }));
        self
    }
}

#[inline]
fn action<T>(field: Field<T>, change: Change) -> Action {
    if field.is_bounded {
        Action::Bounded(change)
    } else if field.counter {
        Action::Counter(change)
    } else {
        Action::Plain(change)
    }
}

#[inline]
fn addition<T: FieldType>(field: Field<T>) -> Option<Change> {
    match T::collation(field.kind) {
        Collation::Unsigned | Collation::Signed => Some(Change::AddInteger),
        Collation::Float => Some(Change::AddFloat),
        Collation::Bytes => None,
    }
}

#[inline]
fn step(place: Place, offset: usize, bytes: &[u8], action: Action) -> Step {
    Step { place, operand: operand(bytes), span: Span::new(offset, bytes.len()), action }
}

/// Up to eight bytes, at the low end of a word.
#[inline]
pub(crate) fn operand(bytes: &[u8]) -> u64 {
    match bytes.try_into() {
        Ok(word) => u64::from_le_bytes(word),
        Err(_) => bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}
