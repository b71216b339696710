//! Building many updates at once, a column at a time.

use crate::column::Items;
use crate::fetch::Latest;
use crate::update::{Mistake, operand};
use crate::{Column, Comparison, Field, FieldType, Number, Receipts, Untyped, Update};
use farline_protocol::model::bounded;
use farline_protocol::model::form::Form;
use farline_protocol::model::schema::RECORD_BYTES_MAX;
use farline_protocol::model::table::{Place, Shape};
use farline_protocol::model::update::{Action, Step};
use std::ops::Range;

/// A column of ids is compared with so many of the latest. To miss a repeat only costs a little time.
const RECORDS_COMPARED_MAX: usize = 32;

/// Many updates that differ only in their ids and values. Each is a *row*, and is atomic by itself.
///
/// The calls are those of [`Update`], with a [`Column`] for each id and value. All columns that are not single items
/// must be equally long. A mistake is reported when the updates are submitted, and then none of them happens.
#[derive(Clone, Debug, Default)]
pub struct Updates<'a> {
    /// The steps of all clauses, on made-up records: a different one for each of `records`.
    pub(crate) sample: Update,
    records: Vec<(Shape, Items<'a>)>,
    clauses: Vec<Clause<'a>>,
}

/// One condition or change.
#[derive(Clone, Debug)]
struct Clause<'a> {
    field: Field<Untyped>,
    /// Where its ids are in `Updates::records`, and its steps in the sample.
    record: usize,
    steps: Range<usize>,
    values: Items<'a>,
    /// How many ids or values it has, unless both are single.
    items: Option<usize>,
    /// If rows take varying numbers of those: where each row's begin, and where the last one's end.
    bounds: Option<Vec<usize>>,
    /// If it fetches.
    receipts: Option<Latest>,
}

impl Clause<'_> {
    fn rows(&self) -> Option<usize> {
        self.bounds.as_ref().map(|bounds| bounds.len() - 1).or(self.items)
    }

    #[inline]
    fn items_of(&self, row: usize) -> Range<usize> {
        self.bounds.as_ref().map_or(row..row + 1, |bounds| bounds[row]..bounds[row + 1])
    }

    #[inline]
    fn operands(&self, item: usize) -> impl Iterator<Item = u64> {
        let value = self.values.get(item, self.field.bytes.into());
        let (first, rest) = value.split_at(value.len().min(8 - usize::from(self.field.offset % 8)));
        std::iter::once(first).chain(rest.chunks(8)).map(operand)
    }
}

impl<'a> Updates<'a> {
    /// Updates that do nothing yet.
    pub fn new() -> Self {
        Updates::default()
    }

    /// Refuses each row unless `field` of its record compares with its value as given.
    pub fn require<T: FieldType>(
        &mut self,
        ids: impl Into<Column<'a, u64>>,
        field: Field<T>,
        comparison: Comparison,
        values: impl Into<Column<'a, T>>,
    ) -> &mut Self {
        self.push(ids.into(), field, values.into(), |it, id, field, zero| {
            it.require(id, field, comparison, zero)
        })
    }

    /// Overwrites `field` of each row's record.
    pub fn set<T: FieldType>(
        &mut self,
        ids: impl Into<Column<'a, u64>>,
        field: Field<T>,
        values: impl Into<Column<'a, T>>,
    ) -> &mut Self {
        self.push(ids.into(), field, values.into(), |it, id, field, zero| it.set(id, field, zero))
    }

    /// Adds to `field` of each row's record. Integers wrap around.
    pub fn add<T: Number>(
        &mut self,
        ids: impl Into<Column<'a, u64>>,
        field: Field<T>,
        amounts: impl Into<Column<'a, T>>,
    ) -> &mut Self {
        self.push(ids.into(), field, amounts.into(), Update::add_untyped)
    }

    /// As [`add`](Self::add), for a field whose type is known only at run time. It must hold a number.
    pub fn add_untyped(
        &mut self,
        ids: impl Into<Column<'a, u64>>,
        field: Field<Untyped>,
        amounts: Column<'a, Untyped>,
    ) -> &mut Self {
        self.push(ids.into(), field, amounts, Update::add_untyped)
    }

    /// Adds to a bounded counter of each row's record, and fetches what that held just before.
    pub fn fetch_add<T: FieldType>(
        &mut self,
        ids: impl Into<Column<'a, u64>>,
        field: Field<T>,
        amounts: impl Into<Column<'a, T>>,
    ) -> Receipts<T> {
        let clause = self
            .push(ids.into(), field, amounts.into(), |it, id, field, zero| it.push_fetch(id, field, zero))
            .clauses
            .last_mut()
            .expect("it has just been added");
        Receipts {
            latest: clause.receipts.get_or_insert_default().clone(),
            bytes: field.bytes.into(),
            seen_as: field.seen_as,
        }
    }

    /// Lowers `field` of each row's record to its value, unless it is less already.
    pub fn min<T: FieldType>(
        &mut self,
        ids: impl Into<Column<'a, u64>>,
        field: Field<T>,
        values: impl Into<Column<'a, T>>,
    ) -> &mut Self {
        self.push(ids.into(), field, values.into(), |it, id, field, zero| it.min(id, field, zero))
    }

    /// Raises `field` of each row's record to its value, unless it is greater already.
    pub fn max<T: FieldType>(
        &mut self,
        ids: impl Into<Column<'a, u64>>,
        field: Field<T>,
        values: impl Into<Column<'a, T>>,
    ) -> &mut Self {
        self.push(ids.into(), field, values.into(), |it, id, field, zero| it.max(id, field, zero))
    }

    /// Lets the last condition or change name any number of records in each row: the first row takes `lengths[0]` of its
    /// ids and values, the second the next `lengths[1]`, and so on. In a refusal, each counts as a condition of its own.
    pub fn with_lengths(&mut self, lengths: &[usize]) -> &mut Self {
        let Some(clause) = self.clauses.last_mut() else { return self };
        let mut sum = 0_usize;
        let ends = lengths.iter().map(|&length| {
            sum = sum.saturating_add(length);
            sum
        });
        clause.bounds = Some(std::iter::once(0).chain(ends).collect());
        let items = clause.items.unwrap_or(1);
        if items != sum {
            let complaint = format!("is given {items} ids or values, but lengths that add up to {sum}");
            self.sample.complain(clause.field, complaint);
        }
        self
    }

    /// How many updates there are. With no column but single items, that is one.
    pub fn rows(&self) -> usize {
        self.clauses.iter().find_map(Clause::rows).unwrap_or(1)
    }

    /// One update with all the conditions and changes of all the rows. For this, the columns of different ones need not
    /// be equally long.
    pub fn as_one(&self) -> Update {
        let mut update = Update {
            mistake: self.sample.mistake.clone(),
            histories: self.sample.histories,
            ..Update::new()
        };
        for clause in self.clauses.iter().filter(|_| self.sample.mistake.is_none()) {
            let items = clause.items.unwrap_or(1);
            (0..items).for_each(|item| update.steps.extend(self.steps(clause, item)));
            if let Some(first) = clause.receipts.as_ref().map(|receipts| receipts.renew(items)) {
                update.receipts.extend((0..items).filter_map(|item| first.sibling(item)));
            }
        }
        update
    }

    fn push<T>(
        &mut self,
        ids: Column<'a, u64>,
        field: Field<T>,
        values: Column<'a, T>,
        add: impl for<'u> FnOnce(&'u mut Update, u64, Field<Untyped>, &[u8]) -> &'u mut Update,
    ) -> &mut Self {
        let (field, bytes, ids, values) =
            (field.seen_as(), usize::from(field.bytes), ids.items, values.items);
        let given = values.bytes.len();
        let [id_count, value_count] =
            [(&ids, 8), (&values, bytes)].map(|(it, bytes)| (!it.is_single).then(|| it.bytes.len() / bytes));
        if given != value_count.unwrap_or(1) * bytes {
            self.sample
                .complain(field, format!("holds {bytes} bytes, which does not go with the {given} given"));
        } else if let Some((ids, values)) = id_count.zip(value_count).filter(|(ids, values)| ids != values) {
            self.sample.complain(field, format!("is given {ids} ids but {values} values"));
        }
        let named = (field.shape, ids);
        let mut latest = (0..self.records.len()).rev().take(RECORDS_COMPARED_MAX);
        let record = latest.find(|&record| self.records[record] == named).unwrap_or_else(|| {
            self.records.push(named);
            self.records.len() - 1
        });
        let steps = self.sample.len()
            ..add(&mut self.sample, record as u64, field, &[0; RECORD_BYTES_MAX][..bytes]).len();
        self.clauses.push(Clause {
            field,
            record,
            steps,
            values,
            items: id_count.or(value_count),
            bounds: None,
            receipts: None,
        });
        self
    }

    /// The same, borrowing nothing.
    pub(crate) fn copied(&self) -> Updates<'static> {
        let clauses = self.clauses.iter().cloned().map(|clause| {
            let Clause { field, record, steps, values, items, bounds, receipts } = clause;
            Clause { field, record, steps, values: values.copied(), items, bounds, receipts }
        });
        let records = self.records.iter().map(|(shape, ids)| (*shape, ids.copied())).collect();
        Updates { sample: self.sample.clone(), records, clauses: clauses.collect() }
    }

    /// The mistake, if not all clauses have the same number of rows.
    pub(crate) fn unevenness(&self) -> Option<Mistake> {
        let rows = self.rows();
        let mut counted = self.clauses.iter().filter_map(|clause| Some((clause.field, clause.rows()?)));
        let (field, own) = counted.find(|&(_, own)| own != rows)?;
        let complaint = format!("is given {own} rows, but an earlier field {rows}");
        Some(Mistake { table: field.shape.table, field_offset: field.offset, complaint })
    }

    /// The record with the highest id in each column. If those are in range, so are all.
    pub(crate) fn highest_places(&self) -> impl Iterator<Item = Place> {
        self.records.iter().filter_map(|(shape, ids)| {
            ids.bytes.as_chunks().0.iter().map(|&id| u64::from_le_bytes(id)).max().map(|id| shape.place(id))
        })
    }

    /// How many steps a row has.
    pub(crate) fn length(&self, row: usize) -> usize {
        self.count(row, |_| true)
    }

    /// How many of those are of a kind.
    pub(crate) fn count(&self, row: usize, kind: impl Fn(Action) -> bool) -> usize {
        let clauses = self.clauses.iter().filter(|it| kind(self.sample.steps[it.steps.start].action));
        let lengths = clauses.map(|it| it.items_of(row).len().saturating_mul(it.steps.len()));
        lengths.fold(0, usize::saturating_add)
    }

    /// The form of every row, unless their lengths vary.
    pub(crate) fn form(&self) -> Option<Form> {
        self.clauses
            .iter()
            .all(|it| it.bounds.is_none())
            .then(|| Form::of(&self.sample.steps, &mut Vec::new()))
    }

    /// Leaves what fills that form in for some `rows` in `places` and `operands`.
    #[inline]
    pub(crate) fn fill(&self, rows: Range<usize>, places: &mut Vec<Place>, operands: &mut Vec<u64>) {
        let (records, steps) = (self.records.len(), self.sample.len());
        places.resize(rows.len() * records, Place::default());
        operands.resize(rows.len() * steps, 0);
        for (record, (shape, ids)) in self.records.iter().enumerate() {
            for (own, row) in places.chunks_exact_mut(records).zip(rows.clone()) {
                own[record] = shape.place(ids.word(row));
            }
        }
        for clause in &self.clauses {
            let all = operands.chunks_exact_mut(steps).zip(rows.clone());
            if clause.steps.len() == 1 && clause.field.bytes == 8 {
                all.for_each(|(own, row)| own[clause.steps.start] = clause.values.word(row));
                continue;
            }
            for (own, row) in all {
                own[clause.steps.clone()]
                    .iter_mut()
                    .zip(clause.operands(row))
                    .for_each(|(to, from)| *to = from);
            }
        }
    }

    /// Makes blank receipts for one submission. Returns the number of each clause that fetches, with its first.
    pub(crate) fn renew_receipts(&self) -> Vec<(usize, bounded::Receipt)> {
        let renew = |clause: &Clause| {
            let items = clause.bounds.as_ref().and_then(|bounds| bounds.last().copied()).or(clause.items);
            Some(clause.receipts.as_ref()?.renew(items.unwrap_or_else(|| self.rows())))
        };
        self.clauses
            .iter()
            .enumerate()
            .filter_map(|(number, clause)| Some((number, renew(clause)?)))
            .collect()
    }

    /// Leaves those of some `rows` in `receipts`.
    #[inline]
    pub(crate) fn receipts_of(
        &self,
        rows: Range<usize>,
        firsts: &[(usize, bounded::Receipt)],
        receipts: &mut Vec<bounded::Receipt>,
    ) {
        receipts.clear();
        for row in rows.take_while(|_| !firsts.is_empty()) {
            for (clause, first) in firsts {
                receipts.extend(self.clauses[*clause].items_of(row).filter_map(|item| first.sibling(item)));
            }
        }
    }

    /// Leaves the steps of one row in `steps`.
    pub(crate) fn spell_out(&self, row: usize, steps: &mut Vec<Step>) {
        steps.clear();
        for clause in &self.clauses {
            clause.items_of(row).for_each(|item| steps.extend(self.steps(clause, item)));
        }
    }

    #[inline(always)]
    fn steps(&self, clause: &Clause, item: usize) -> impl Iterator<Item = Step> {
        let (shape, ids) = &self.records[clause.record];
        let place = shape.place(ids.word(item));
        let samples = self.sample.steps[clause.steps.clone()].iter();
        samples.zip(clause.operands(item)).map(move |(&sample, operand)| Step { place, operand, ..sample })
    }
}
