//! Calls that take many read sets or many updates. Each is a *row*, which ends by itself.

use crate::intake::Checked;
use crate::results::AWAITED;
use crate::{Client, Deadline, Error, InHand, Outcome, RecordId, Records, Result, Updates};
use farline_protocol::client::{Done, DoneQueue, Token};
use std::ops::Range;
use std::time::Duration;

/// The most rows in flight, of a call that feeds them in as room appears.
const WINDOW: usize = 1 << 14;
/// So many updates may wait for a closed shard outside the window. It is half of what a client takes.
const PARKED_MAX: usize = 1 << 19;
/// No completion tells that updates have been parked, so a wait for room looks again after this time.
const ROOM_INTERVAL: Duration = Duration::from_millis(20);
/// The first of a window of long rows are sent while the others are built.
const STEPS_BETWEEN_POLLS: usize = 1 << 18;

/// For the bindings: any number of updates, which are submitted as room appears. All count as handed over at its start.
#[doc(hidden)]
#[derive(Debug)]
pub struct Feed<'a> {
    checked: Checked<'a>,
    /// Those that have yet to be submitted.
    rows: Range<usize>,
    work: InHand,
    deadline: Deadline,
}

impl<'a> Feed<'a> {
    /// Checks all the rows.
    pub fn new(client: &mut Client, updates: &'a Updates) -> Result<Feed<'a>> {
        let work = client.take_on();
        let mut client = client.in_one_call();
        let checked = client.check_updates(updates)?;
        Ok(Feed { checked, rows: 0..updates.rows(), work, deadline: client.call_deadline() })
    }

    /// The same, with its own copy of the updates.
    pub fn into_owned(self) -> Feed<'static> {
        let Feed { checked, rows, work, deadline } = self;
        Feed { checked: checked.into_owned(), rows, work, deadline }
    }

    /// Whether all the rows have been submitted.
    pub fn is_over(&self) -> bool {
        self.rows.is_empty()
    }

    /// For how long to poll before more rows are submitted, unless none is left.
    pub fn rest(&self, client: &Client, in_flight: usize) -> Option<Duration> {
        (!self.is_over()).then(|| if room(client, in_flight) == 0 { ROOM_INTERVAL } else { Duration::ZERO })
    }

    /// Submits the next rows, if there is room, and says which. A row's tag is `first_tag` plus its number.
    /// So many of those before are `unended`. If none is, the wait for room fails at the deadline.
    pub fn submit(&mut self, client: &mut Client, first_tag: u64, unended: usize) -> Result<Range<usize>> {
        let rows = self.next_rows(room(client, client.in_flight()));
        self.deadline.note_progress(client, rows.start - unended);
        if rows.is_empty() && unended > 0 {
            return Ok(rows);
        }
        let serial = client.take_serials(rows.len())?.wrapping_sub(rows.start as u64);
        self.start(client, Token { serial, tag: first_tag }, rows.clone())?;
        client.untaken += rows.len();
        Ok(rows)
    }

    fn next_rows(&self, room: usize) -> Range<usize> {
        let (start, mut steps) = (self.rows.start, 0);
        let room = if start < WINDOW { room.min(WINDOW - start) } else { room };
        let fits = |&row: &usize| {
            let fits = steps < STEPS_BETWEEN_POLLS;
            steps += self.checked.length(row);
            fits
        };
        start..start + self.rows.clone().take(room).take_while(fits).count()
    }

    /// `first` is the token of row 0, from which the others count up.
    fn start(&mut self, client: &mut Client, first: Token, rows: Range<usize>) -> Result<()> {
        let handover = self.work.handover().of_one_update();
        let token =
            |row| Token { serial: first.serial.wrapping_add(row as u64), tag: first.tag + row as u64 };
        let mut client = client.until(self.deadline);
        let lifetime = client.lifetime(true);
        client.start_rows(lifetime, Some(handover), &self.checked, rows.clone(), token)?;
        self.rows.start = rows.end;
        Ok(())
    }
}

fn room(client: &Client, in_flight: usize) -> usize {
    (WINDOW + client.connection.driver().engine.parked_updates().min(PARKED_MAX)).saturating_sub(in_flight)
}

impl Client {
    /// Reads any number of sets, each from one committed state, and waits for all of them.
    pub fn read_each(
        &mut self,
        sets: impl IntoIterator<Item = impl IntoIterator<Item = RecordId>>,
    ) -> Result<Vec<Records>> {
        let mut client = self.in_one_call();
        let mut sets = client.check_sets((0..).zip(sets))?;
        let count = sets.tags.len();
        let (serials, mut found, mut failure) = (client.await_rows(count), vec![None; count], None);
        let (mut started, mut ended) = (0, 0);
        loop {
            if failure.is_none() && started < count {
                started = count.min(ended + WINDOW);
                client.start_reads(serials.start, &mut sets, started);
            }
            if ended == started {
                client.keep_for_next(sets);
                return failure.map_or_else(|| Ok(found.into_iter().flatten().collect()), Err);
            }
            client.poll_for_rows(Duration::MAX);
            while let Some(done) = client.next_row(&serials) {
                let Done::Read(token, result) = done else { unreachable!("the rows are reads") };
                ended += 1;
                client.renew_time();
                match client.explain(result, None) {
                    Ok(records) => found[token.tag as usize] = Some(Records(records)),
                    Err(error) => failure = failure.or(Some(error)),
                }
            }
        }
    }

    /// Carries out each of any number of rows as a step of its own, in any order, and waits for all of them.
    ///
    /// If the call itself fails, nothing has happened. Otherwise each row has its own result. Once one of those is an
    /// error, the rows that have yet to be sent end with [`Error::Failed`]. For a pause, all count from the call.
    pub fn update_each(&mut self, updates: &Updates) -> Result<Vec<Result<Outcome>>> {
        let mut feed = Feed::new(self, updates)?;
        let serials = self.await_rows(updates.rows());
        let first = Token { serial: serials.start, tag: 0 };
        let (mut results, mut in_flight, mut has_failed) = (Vec::with_capacity(updates.rows()), 0, false);
        loop {
            let rows = feed.next_rows(if has_failed { 0 } else { room(self, in_flight) });
            if !rows.is_empty() {
                feed.deadline.note_progress(self, rows.start - in_flight);
                if let Err(error) = feed.start(self, first, rows.clone()) {
                    has_failed = true;
                    results.push(Err(error));
                } else {
                    in_flight += rows.len();
                    results.resize_with(rows.end, || Err(Error::Busy));
                }
            }
            let rest = feed.rest(self, in_flight).filter(|_| !has_failed);
            let Some(wait) = rest.or((in_flight > 0).then_some(Duration::MAX)) else { break };
            self.poll_for_rows(wait);
            while let Some(done) = self.next_row(&serials) {
                let Done::Update(token, result) = done else { unreachable!("the rows are updates") };
                (in_flight, has_failed) = (in_flight - 1, has_failed || result.is_err());
                results[token.tag as usize] = self.explain(result, Some(token));
            }
        }
        let unsent = || Err(Error::Failed("the update was not sent, because another row had failed".into()));
        results.resize_with(updates.rows(), unsent);
        Ok(results)
    }

    /// Queues a read of each set, with its tag. Unless this fails, one [`Completion`](crate::Completion) will follow
    /// for each, as soon as that one is over. If it fails, none is queued.
    pub fn submit_read_each(
        &mut self,
        sets: impl IntoIterator<Item = (u64, impl IntoIterator<Item = RecordId>)>,
    ) -> Result<()> {
        let mut client = self.in_one_call();
        let mut sets = client.check_sets(sets)?;
        let count = sets.tags.len();
        let first_serial = client.take_serials(count)?;
        client.start_reads(first_serial, &mut sets, count);
        client.untaken += count;
        client.keep_for_next(sets);
        Ok(())
    }

    /// Queues each row, with the next of `tags`, which may be as simple as `0..`. Unless this fails, one
    /// [`Completion`](crate::Completion) will follow for each, as soon as that one is over. If it fails, none is queued.
    pub fn submit_update_each(
        &mut self,
        tags: impl IntoIterator<Item = u64>,
        updates: &Updates,
    ) -> Result<()> {
        // Unwatched, the time that this call takes would pass for a stop.
        let _work = self.take_on();
        let (lifetime, rows) = (self.lifetime(false), updates.rows());
        let checked = self.check_updates(updates)?;
        let first_serial = self.take_serials(rows)?;
        let tags = Vec::from_iter(tags.into_iter().take(rows));
        if tags.len() < rows {
            return Err(Error::Invalid(format!("there are {rows} rows but only {} tags", tags.len())));
        }
        let token = |row: usize| Token { serial: first_serial + row as u64, tag: tags[row] };
        self.start_rows(lifetime, None, &checked, 0..rows, token).map(|()| self.untaken += rows)
    }

    /// The serials of so many rows, which [`next_row`](Self::next_row) will bring.
    fn await_rows(&mut self, count: usize) -> Range<u64> {
        let first = self.awaited_token();
        self.last_serial += count as u64;
        let results = &mut self.connection.driver().results;
        results.awaited_rows = first.serial..(self.last_serial | AWAITED);
        results.rows_over = DoneQueue::default();
        results.awaited_rows.clone()
    }

    /// Polls, and fetches what is over. Unless another thread has filed some rows, they stay in their columns.
    fn poll_for_rows(&mut self, wait: Duration) {
        while let Some(done) = self.over.pop_front() {
            self.connection.driver().results.file(done);
        }
        self.connection.poll(wait, |driver| !driver.results.rows_over.is_empty());
        let mut driver = self.connection.driver();
        if driver.results.rows_over.is_empty() {
            driver.engine.swap_done(&mut self.over);
        } else {
            std::mem::swap(&mut driver.results.rows_over, &mut self.over);
        }
    }

    /// The next of those that has one of the `serials`. Any before it are filed.
    #[inline]
    fn next_row(&mut self, serials: &Range<u64>) -> Option<Done> {
        loop {
            match self.over.pop_front()? {
                row @ (Done::Read(token, _) | Done::Update(token, _)) if serials.contains(&token.serial) => {
                    return Some(row);
                }
                other => self.connection.driver().results.file(other),
            }
        }
    }
}
