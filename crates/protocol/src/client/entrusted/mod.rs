//! The updates that a worker entrusts to its steward (docs/design/stewards.md).
//!
//! They gather in a `parcel` until the worker's next turn. Each is entrusted once at most, and whatever the steward hands back goes
//! to the worker's own writer. `offer` says whether there is a session to entrust them to, and `dating` what its clock shows.
//! `settling` ends them, also by a `recall`.

mod dating;
mod offer;
mod parcel;
mod recall;
mod settling;

pub use parcel::Parcel;

use super::commit::Writer;
use super::context::{Shared, View};
use super::operation::Token;
use super::pauses::Pauses;
use super::pipe::{Leave, Pipe};
use crate::Time;
use crate::model::form::Rows;
use crate::model::lines::Lines;
use crate::model::table::Place;
use crate::timing::{ENTRUSTED_MAX, PATIENCE, VIEW_STALE_AFTER};
use crate::wire::steward::{self, ALL_STEPS_MAX, STEPS_MAX, Terms, ToSteward, UPDATES_MAX};
use offer::Offer;
use parcel::Sent;
use recall::Recall;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// Fewer updates than this go to few members, and are quicker without the way through another process.
const COMPANY_MIN: usize = 8;
/// An update joins one of so many of the latest parcels, if that has its form.
const PARCELS_TRIED: usize = 8;
/// A steward hands back what it has not sent in time, which leaves this much for the news to come before the deadline.
const DEADLINE_MARGIN: Time = Time::from_millis(500);

#[derive(Debug, Default)]
pub struct Entrusted {
    pub pipe: Pipe,
    offer: Offer,
    /// Those that have come since the last turn.
    unsent: Vec<Parcel>,
    sent: BTreeMap<u32, Sent>,
    last_number: u32,
    /// What both of those come to. The steps of a parcel count until all of it is over.
    updates: usize,
    steps: usize,
    /// For the worker's own writer.
    pub handed_back: Vec<Parcel>,
    /// Each leaves when so many of the worker's reads have.
    reservations: VecDeque<(u64, Place, Lines)>,
    /// When it last sent a parcel.
    last_sent: Option<Time>,
    /// For how long the worker has run since the session of its oldest parcel was last seen to be alive.
    silence: Time,
    last_turn: Time,
    recall: Option<Recall>,
    next_want: Time,
}

impl Entrusted {
    /// How many updates it has that are not over.
    pub fn updates(&self) -> usize {
        self.updates
    }

    pub fn is_empty(&self) -> bool {
        self.updates == 0 && self.handed_back.is_empty()
    }

    /// Whether an update leaves a steward enough `time`, which must still be as its caller has given it.
    #[inline]
    pub fn has_time(time: &Range<Time>) -> bool {
        time.end.saturating_sub(time.start) >= ENTRUSTED_MAX + DEADLINE_MARGIN
    }

    /// Keeps the updates for the steward, if that could take them.
    #[inline]
    pub fn takes(&mut self, tokens: &[Token], time: &Range<Time>, rows: Rows, guard: Option<Place>) -> bool {
        let steps = rows.operands.len();
        let suits = self.pipe.leave != Leave::None
            && (1..=STEPS_MAX).contains(&rows.form.steps().len())
            && rows.form.bounded().fetches == 0
            && self.updates + rows.count <= UPDATES_MAX
            && self.steps + steps <= ALL_STEPS_MAX;
        if suits {
            let mut latest = self.unsent.iter_mut().rev().take(PARCELS_TRIED);
            if let Some(parcel) = latest.find(|parcel| parcel.has_terms(rows.form, guard, time)) {
                parcel.push(tokens, rows);
            } else {
                let mut parcel = Parcel::new(rows.form, guard, time.clone());
                parcel.push(tokens, rows);
                self.unsent.push(parcel);
            }
            (self.updates, self.steps) = (self.updates + rows.count, self.steps + steps);
        }
        suits
    }

    /// Keeps a reservation for the steward, if the next updates are likely to go there.
    #[inline]
    pub fn reserves(&mut self, now: Time, reads: u64, place: Place, lines: Lines) -> bool {
        let is_likely = self.pipe.leave != Leave::None
            && self.offer.session().is_some()
            && self.last_sent.is_some_and(|sent| now < sent + PATIENCE);
        if is_likely && self.reservations.len() < UPDATES_MAX {
            self.reservations.push_back((reads, place, lines));
        }
        is_likely
    }

    /// Sends the reservations of the reads that have begun.
    pub fn send_reservations(&mut self, reads_begun: u64) {
        let due = self.reservations.partition_point(|&(reads, ..)| reads <= reads_begun);
        let due = self.reservations.drain(..due);
        if due.len() > 0 && self.offer.session().is_some() && self.silence < VIEW_STALE_AFTER {
            let words =
                |(_, place, lines): (u64, Place, Lines)| [steward::place_to_words(place), lines.to_words()];
            self.pipe.mail.push(&ToSteward::Reserve).extend(due.flat_map(words).flatten());
        }
    }

    /// Sends the new updates, or hands them back at once. `writer` is the worker's own.
    pub fn send(&mut self, shared: &mut Shared, view: Option<&View>, writer: &Writer, pauses: &Pauses) {
        let now = shared.now;
        let has_read_clock = self.take_status(now, writer);
        let gains = self.updates + writer.updates() >= COMPANY_MIN || self.pipe.leave == Leave::All;
        let is_worth_it = !self.unsent.is_empty() && gains && self.pipe.takes();
        if is_worth_it && self.offer.session().is_none() && now >= self.next_want {
            self.next_want = now + PATIENCE;
            self.pipe.mail.push(&ToSteward::Want);
        }
        let first_new = self.last_number;
        for parcel in std::mem::take(&mut self.unsent) {
            match self.offer.session_for(parcel.time.start).filter(|_| is_worth_it && view.is_some()) {
                Some(session) => {
                    let (left, rows) = (parcel.tokens.len(), vec![Default::default(); parcel.tokens.len()]);
                    self.last_number = self.last_number.wrapping_add(1);
                    self.sent
                        .insert(self.last_number, Sent { parcel, session, rows, left, first_stop: None });
                    self.last_sent = Some(now);
                }
                None => {
                    self.updates -= parcel.tokens.len();
                    self.steps -= parcel.operands.len();
                    self.handed_back.push(parcel);
                }
            }
        }
        let Some((dating, view)) = self.offer.dating.zip(view) else { return };
        // A stop is forgotten after 2 s, but an update that has met one must never pass for younger.
        for sent in self.sent.values_mut().filter(|sent| sent.first_stop.is_none()) {
            sent.first_stop =
                pauses.first_stop(now, || Some(sent.parcel.time.start)).map(|it| dating.at_least(it));
        }
        if has_read_clock || self.last_number != first_new {
            let stops = self.sent.values().filter_map(|sent| sent.first_stop);
            self.pipe.mail.push(&ToSteward::Vouch(stops.fold(dating.shown, Time::min)));
        }
        for parcel in (1..=self.last_number.wrapping_sub(first_new)).map(|it| first_new.wrapping_add(it)) {
            let Sent { parcel: column, session, .. } = &self.sent[&parcel];
            let handed_over = dating.at_least(column.time.start);
            column.write(self.pipe.mail.push(&ToSteward::Updates {
                parcel,
                history: (view.map().cluster, view.map().history),
                rows: column.tokens.len() as u32,
                terms: Terms { session: *session, handed_over, guard: column.guard },
            }));
        }
    }

    /// Acts on the steward's last status, if that is news, and returns whether it was.
    fn take_status(&mut self, now: Time, writer: &Writer) -> bool {
        let Some(news) = self.offer.follow(now, |moment| writer.hidden_pauses.has_looked_since(moment))
        else {
            return false;
        };
        if let Some(moment) = news.may_have_stopped {
            self.sent.values_mut().for_each(|sent| _ = sent.first_stop.get_or_insert(moment));
        }
        let oldest = self.sent.values().map(|sent| sent.session).min();
        if news.alive == oldest && self.pipe.leave != Leave::None {
            (self.silence, self.last_turn) = (Time::ZERO, now);
        }
        true
    }
}
