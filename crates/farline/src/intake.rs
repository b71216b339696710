//! Handing operations to the engine. The lock is taken and the clock is read once for a call, however many it has.

use crate::driver::Driver;
use crate::guard::Guard;
use crate::results::is_awaited;
use crate::rpc::Rpc;
use crate::update::Mistake;
use crate::{Client, Error, Handover, RecordId, Result, Snapshot, Update, Updates};
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, READ_WORDS_MAX, ReadOptions, Selection, Token};
use farline_protocol::model::bounded::{BOUNDED_STEPS_MAX, FETCHES_MAX, Receipt};
use farline_protocol::model::form::{Filled, Form, Rows};
use farline_protocol::model::table::Place;
use farline_protocol::model::update::{Action, STEPS_MAX, Step};
use farline_protocol::wire::forwarding::Errand;
use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

/// To take a longer update in may last long enough to pass for a stop, unless the watcher is awake.
const UNWATCHED_STEPS_MAX: usize = 1024;
/// The engine is given rows of about so many steps at a time, which stay in the nearest cache on their way.
const STEPS_AT_A_TIME: usize = 1024;
/// So many updates ask for their locks at once, and so make that trip while the program prepares its next call.
const SENT_AT_ONCE_ROWS_MIN: usize = 1024;
/// A client keeps room for so many records and sets between its calls.
const SPARE_ITEMS_MAX: usize = 1 << 21;
/// So many records of any size fit in one read.
const UNWEIGHED_RECORDS_MAX: usize = READ_WORDS_MAX / (u16::MAX as usize).div_ceil(8);

/// Read sets, one behind the other.
#[derive(Debug, Default)]
pub(crate) struct Sets {
    places: Vec<Place>,
    lengths: Vec<u32>,
    pub tags: Vec<u64>,
    /// How many of them the engine has been given, and with how many places.
    started: (usize, usize),
}

/// Updates that have been checked.
#[derive(Debug)]
pub(crate) struct Checked<'a> {
    updates: Cow<'a, Updates<'a>>,
    form: Option<Arc<Form>>,
    first_receipts: Vec<(usize, Receipt)>,
}

impl Checked<'_> {
    pub fn into_owned(self) -> Checked<'static> {
        let Checked { updates, form, first_receipts } = self;
        Checked { updates: Cow::Owned(updates.copied()), form, first_receipts }
    }

    /// How many steps a row has.
    pub fn length(&self, row: usize) -> usize {
        self.form.as_ref().map_or_else(|| self.updates.length(row), |form| form.steps().len())
    }
}

/// Takes updates that are handed over together.
struct Intake<'a> {
    driver: &'a mut Driver,
    guard: &'a mut Guard,
    now: Time,
    time: Range<Time>,
}

impl Intake<'_> {
    #[inline]
    fn take_steps(&mut self, token: Token, steps: &[Step], receipts: &[Receipt]) {
        self.take_errand(Errand::Update, token, steps, receipts);
    }

    #[inline]
    fn take_errand(&mut self, errand: Errand, token: Token, steps: &[Step], receipts: &[Receipt]) {
        let steps = if errand.is_update() { self.guard.sign(steps, self.now) } else { steps.into() };
        self.driver.engine.run_errand(errand, token, self.time.clone(), &steps, self.guard.place(), receipts);
    }

    fn take_rows(&mut self, checked: &Checked, rows: Range<usize>, token_of: impl Fn(usize) -> Token) {
        let Checked { updates, form, first_receipts } = checked;
        let (mut tokens, mut places, mut operands, mut receipts) = Default::default();
        let Some(form) = form else {
            let mut steps = Vec::new();
            return rows.for_each(|row| {
                updates.receipts_of(row..row + 1, first_receipts, &mut receipts);
                updates.spell_out(row, &mut steps);
                self.take_steps(token_of(row), &steps, &receipts);
            });
        };
        let at_a_time = STEPS_AT_A_TIME.div_ceil(1 + form.steps().len());
        for start in rows.clone().step_by(at_a_time) {
            let next = start..rows.end.min(start + at_a_time);
            updates.receipts_of(next.clone(), first_receipts, &mut receipts);
            updates.fill(next.clone(), &mut places, &mut operands);
            Vec::clear(&mut tokens);
            tokens.extend(next.clone().map(&token_of));
            self.take_column(
                &tokens,
                Rows { form, count: next.len(), places: &places, operands: &operands, receipts: &receipts },
            );
        }
    }

    /// There must be a row. If it is time for a sign of life, the first takes it along.
    #[inline]
    fn take_column(&mut self, tokens: &[Token], rows: Rows) {
        let signed = usize::from(self.guard.is_due(self.now));
        if signed > 0 {
            self.take_steps(tokens[0], &Vec::from_iter(rows.row(0).steps()), rows.row(0).receipts);
        }
        let rest = rows.slice(signed..rows.count);
        self.driver.engine.update_each(&tokens[signed..], self.time.clone(), rest, self.guard.place());
    }
}

impl Client {
    pub(crate) fn start_read(
        &mut self,
        token: Token,
        at: Option<Snapshot>,
        records: impl IntoIterator<Item = RecordId>,
    ) -> Result<()> {
        self.start_read_of(token, at, None, records)
    }

    pub(crate) fn start_read_of(
        &mut self,
        token: Token,
        at: Option<Snapshot>,
        selection: Option<&Selection>,
        records: impl IntoIterator<Item = RecordId>,
    ) -> Result<()> {
        let mut client = self.in_one_call();
        let sets = client.check_sets([(token.tag, records)])?;
        if let Some(at) = at {
            client.check_histories([at.0.history])?;
            client.learn_of_restores(&sets.places)?;
        }
        let options = ReadOptions { at: at.map(|at| at.0), selection };
        client.give_reads(token, |engine, deadline| engine.read_with(token, deadline, &sets.places, options));
        client.keep_for_next(sets);
        Ok(())
    }

    /// Keeps their arrays for the next call, unless those are very large.
    #[inline]
    pub(crate) fn keep_for_next(&mut self, sets: Sets) {
        if sets.places.capacity() + sets.tags.capacity() <= SPARE_ITEMS_MAX {
            self.spare_sets = sets;
        }
    }

    /// Give the result to [`keep_for_next`](Self::keep_for_next) afterwards.
    #[inline]
    pub(crate) fn check_sets(
        &mut self,
        given: impl IntoIterator<Item = (u64, impl IntoIterator<Item = RecordId>)>,
    ) -> Result<Sets> {
        let mut sets = std::mem::take(&mut self.spare_sets);
        sets.places.clear();
        sets.lengths.clear();
        sets.tags.clear();
        sets.started = (0, 0);
        for (tag, records) in given {
            let start = sets.places.len();
            self.add_places(records, &mut sets.places)?;
            let places = &sets.places[start..];
            if places.len() > UNWEIGHED_RECORDS_MAX {
                check_read_words(places.iter().map(|place| place.record_words()).sum())?;
            }
            sets.lengths.push(places.len() as u32);
            sets.tags.push(tag);
        }
        self.check_places(sets.places.iter().copied())?;
        Ok(sets)
    }

    /// Adds the places of `records`, unless any is of another history.
    #[inline]
    pub(crate) fn add_places(
        &self,
        records: impl IntoIterator<Item = RecordId>,
        places: &mut Vec<Place>,
    ) -> Result<()> {
        let (own, mut other) = (self.history(), None);
        places.extend(records.into_iter().map(|RecordId(place, history)| {
            other = if history == own { other } else { Some(history) };
            place
        }));
        self.check_histories(other)
    }

    /// Starts the next of the `sets`, up to the row `end`. A row's serial is `first_serial` plus its number.
    #[inline]
    pub(crate) fn start_reads(&mut self, first_serial: u64, sets: &mut Sets, end: usize) {
        let (first, start) = sets.started;
        let (lengths, tags) = (&sets.lengths[first..end], &sets.tags[first..end]);
        let places = &sets.places[start..][..lengths.iter().map(|&length| length as usize).sum()];
        sets.started = (end, start + places.len());
        let token_of = |row: usize| Token { serial: first_serial + (first + row) as u64, tag: tags[row] };
        let first_token = Token { serial: first_serial, tag: 0 };
        self.give_reads(first_token, |engine, deadline| {
            engine.read_each(token_of, deadline, lengths, places)
        });
    }

    /// Lets `give` hand the engine some reads, with their deadline. All are awaited if the `first` is.
    #[inline]
    fn give_reads(&mut self, first: Token, give: impl FnOnce(&mut ClientEngine, Time)) {
        let lifetime = self.lifetime(is_awaited(first));
        let mut driver = self.connection.driver_at(lifetime.start);
        give(&mut driver.engine, lifetime.end);
        // A blocking call polls next, and wakes no other thread for a read.
        if !is_awaited(first) {
            self.connection.have_watched(driver)
        }
    }

    /// The update belongs to an earlier `handover`, or else is handed over now.
    #[inline]
    pub(crate) fn start_update(
        &mut self,
        token: Token,
        handover: Option<Handover>,
        update: &Update,
    ) -> Result<()> {
        self.start_errand(Errand::Update, token, handover, update)
    }

    /// The same, for any errand.
    #[inline]
    pub(crate) fn start_errand(
        &mut self,
        errand: Errand,
        token: Token,
        handover: Option<Handover>,
        update: &Update,
    ) -> Result<()> {
        let _work = (update.len() > UNWATCHED_STEPS_MAX).then(|| self.take_on());
        let lifetime = self.lifetime(is_awaited(token));
        let give = |intake: &mut Intake| intake.take_errand(errand, token, &update.steps, &update.receipts);
        self.check_update(update)
            .and_then(|()| self.take_in(lifetime, handover, give))
            .inspect_err(|_| update.blank_receipts())
    }

    /// For the bindings: the part of submitting an update that may have to ask the cluster.
    #[doc(hidden)]
    #[inline]
    pub fn check_update(&mut self, update: &Update) -> Result<()> {
        self.check_for_mistake(update)?;
        check_length(update.len(), |kind| update.steps.iter().filter(|step| kind(step.action)).count())?;
        self.check_places(update.steps.iter().map(|step| step.place))
    }

    /// As [`start_update`](Self::start_update), for one whose form is known.
    pub(crate) fn start_filled(&mut self, token: Token, handover: Handover, update: Filled) -> Result<()> {
        let lifetime = self.lifetime(is_awaited(token));
        self.check_places(update.places.iter().copied())?;
        self.take_in(lifetime, Some(handover), |intake| intake.take_column(&[token], update.as_rows()))
    }

    pub(crate) fn check_updates<'a>(&mut self, updates: &'a Updates) -> Result<Checked<'a>> {
        self.check_for_mistake(&updates.sample)?;
        updates.unevenness().map_or(Ok(()), |mistake| self.report(&mistake))?;
        let checked = Checked {
            updates: Cow::Borrowed(updates),
            form: updates.form().map(Arc::new),
            first_receipts: updates.renew_receipts(),
        };
        // Rows of one form are equally long.
        (0..if checked.form.is_some() { updates.rows().min(1) } else { updates.rows() })
            .try_for_each(|row| check_length(checked.length(row), |kind| updates.count(row, kind)))?;
        self.check_places(updates.highest_places())?;
        Ok(checked)
    }

    /// As [`start_update`](Self::start_update), for all of `rows` or none. None of the program's code may run in that.
    pub(crate) fn start_rows(
        &mut self,
        lifetime: Range<Time>,
        handover: Option<Handover>,
        checked: &Checked,
        rows: Range<usize>,
        token_of: impl Fn(usize) -> Token,
    ) -> Result<()> {
        let needs_no_company = rows.len() >= SENT_AT_ONCE_ROWS_MIN;
        self.take_in(lifetime, handover, |intake| {
            intake.take_rows(checked, rows, token_of);
            if needs_no_company {
                intake.driver.take_turn();
            }
        })
    }

    #[inline]
    fn take_in(
        &mut self,
        lifetime: Range<Time>,
        handover: Option<Handover>,
        give: impl FnOnce(&mut Intake),
    ) -> Result<()> {
        let handover = handover.or(self.call_began.map(|at| Handover { at, counts_from: Some(at) }));
        self.guard.admit(handover.map(|handover| handover.at))?;
        self.connection.check_time_left()?;
        let mut driver = self.connection.driver_at(lifetime.start);
        // This comes last, since the checks may have waited for the cluster. The engine sees any later pause.
        if handover
            .is_some_and(|handover| !self.connection.options.resend_after_pause && !driver.admits(handover))
        {
            return Err(Error::Paused);
        }
        let began = handover.and_then(|handover| handover.counts_from).unwrap_or(lifetime.start);
        let (now, time) = (lifetime.start, began..lifetime.end);
        give(&mut Intake { driver: &mut driver, guard: &mut self.guard, now, time });
        self.connection.have_watched(driver);
        Ok(())
    }

    #[inline]
    pub(crate) fn check_for_mistake(&mut self, update: &Update) -> Result<()> {
        self.check_histories(update.histories.iter())?;
        update.mistake.as_ref().map_or(Ok(()), |mistake| self.report(mistake))
    }

    #[cold]
    fn report(&mut self, mistake: &Mistake) -> Result<()> {
        let field = self.live_table(mistake.table)?.describe_field(mistake.field_offset);
        Err(Error::Invalid(format!("{field} {}", mistake.complaint)))
    }

    /// From now to the deadline. Submitted operations come by the million, and an exact clock would be a cost to each.
    #[inline]
    pub(crate) fn lifetime(&self, is_awaited: bool) -> Range<Time> {
        let now = if is_awaited { self.connection.now() } else { self.connection.roughly_now() };
        now..now.saturating_add(self.connection.time_left())
    }

    /// Fetches the view if a table or a record is news. That may show that an earlier one has gone, which the engine then finds.
    #[inline]
    pub(crate) fn check_places(&mut self, places: impl Iterator<Item = Place>) -> Result<()> {
        let (mut table, mut has_record) = (None, None);
        for place in places {
            if table.replace(place.table()) != Some(place.table()) {
                has_record = self.description().table(place.table()).map(|entry| entry.shape.record_test());
            }
            if !has_record.as_ref().is_some_and(|has_record| has_record(place)) {
                self.check_place(place)?;
                table = None;
            }
        }
        Ok(())
    }
}

#[inline]
pub(crate) fn check_read_words(words: usize) -> Result<()> {
    if words > READ_WORDS_MAX {
        return Err(Error::Invalid(format!(
            "one read returns at most {} GiB, counting whole records",
            READ_WORDS_MAX >> 27
        )));
    }
    Ok(())
}

/// `count` says how many of the steps are of a kind.
#[inline]
fn check_length(steps: usize, count: impl Fn(fn(Action) -> bool) -> usize) -> Result<()> {
    if steps > FETCHES_MAX && count(|action| matches!(action, Action::Fetch(_))) > FETCHES_MAX {
        return Err(Error::Invalid(format!("one update fetches at most {FETCHES_MAX} values")));
    }
    if steps > BOUNDED_STEPS_MAX && count(Action::is_bounded) > BOUNDED_STEPS_MAX {
        return Err(Error::Invalid(format!(
            "one update has at most {BOUNDED_STEPS_MAX} conditions and changes on bounded counters"
        )));
    }
    if steps > STEPS_MAX {
        return Err(Error::Invalid(format!(
            "one update tests and changes at most {STEPS_MAX} numbers or words"
        )));
    }
    Ok(())
}
