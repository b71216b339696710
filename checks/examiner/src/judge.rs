//! From the files of a run to its violations.

use crate::member::PIECES;
use crate::record::{Answer, Event, Heat, SECOND, Time};
use crate::search::{Deed, Operation, is_legal, last_sight};
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    /// No serial order explains a page.
    Illegal,
    /// One does only if a stopped writer's update appeared after 2 s.
    Late,
    /// A ticket was given twice, or out of turn.
    Ticket,
    /// A read's page and its hot record are of different states.
    Mixed,
    /// The hot record does not count the updates that happened.
    Miscounted,
    /// A record that a table had grown to was out of reach.
    Ungrown,
    /// An update happened after a later generation had begun.
    Unfenced,
    /// A piece of a group's work happened twice, or not at all.
    NotOnce,
    Wrong,
}

/// The times at which each process was stopped or killed.
pub type Stops = BTreeMap<String, Vec<Time>>;

#[derive(Clone, Default)]
pub struct History {
    pub processes: Vec<String>,
    pub pages: BTreeMap<u64, Vec<Operation>>,
    /// All that is no operation on a page.
    pub others: Vec<Event>,
}

impl History {
    pub fn new(files: Vec<(String, Vec<Event>)>, stops: &Stops) -> History {
        let mut history = History::default();
        for (process, (name, events)) in files.into_iter().enumerate() {
            let (mut updates, mut submitted) = (Vec::<(u64, Operation)>::new(), 0);
            let operation = |span, deed| Operation { process, span, due: Time::MAX, deed };
            for event in events {
                match event {
                    Event::Sending(time, intent) => {
                        updates.push((
                            intent.page,
                            operation(time..Time::MAX, Deed::Update(intent, Answer::Unknown)),
                        ));
                    }
                    Event::Submitted(time) => {
                        let stop = stops.get(&name).into_iter().flatten().find(|&&stop| stop > time);
                        let due = stop.map_or(Time::MAX, |stop| stop + 2 * SECOND);
                        updates[submitted..].iter_mut().for_each(|(_, update)| update.due = due);
                        submitted = updates.len();
                    }
                    Event::Ended { update, time, answer } => {
                        let update = &mut updates[update].1;
                        update.span.end = time;
                        if !matches!(answer, Answer::Committed { .. }) || time + 2 * SECOND < update.due {
                            update.due = Time::MAX;
                        }
                        if let Deed::Update(_, unknown) = &mut update.deed {
                            *unknown = answer;
                        }
                    }
                    Event::Saw { page, span, sight, tickets } => {
                        history
                            .pages
                            .entry(page)
                            .or_default()
                            .push(operation(span, Deed::Read { sight, tickets }));
                    }
                    other => history.others.push(other),
                }
            }
            updates
                .into_iter()
                .for_each(|(page, update)| history.pages.entry(page).or_default().push(update));
            history.processes.push(name);
        }
        history
    }

    pub fn operations(&self) -> impl Iterator<Item = &Operation> {
        self.pages.values().flatten()
    }

    /// Each with its evidence.
    pub fn violations(&self) -> Vec<(Violation, String)> {
        let mut found = Vec::new();
        for (number, page) in &self.pages {
            if !is_legal(page, true) {
                let violation = if is_legal(page, false) { Violation::Late } else { Violation::Illegal };
                found.push((violation, format!("page {number}")));
            }
            found.extend(is_mixed(page).then(|| (Violation::Mixed, format!("page {number}"))));
        }
        let mut tickets: Vec<_> =
            self.operations().filter_map(|one| Some((one.ticket()?, &one.span))).collect();
        tickets.sort_by_key(|&(ticket, _)| ticket);
        let (mut last, mut latest_start) = (None, 0);
        for (ticket, span) in tickets {
            if last.replace(ticket) == Some(ticket) || span.end < latest_start {
                found.push((Violation::Ticket, format!("ticket {ticket}")));
            }
            latest_start = latest_start.max(span.start);
        }
        found.extend(self.others.iter().filter_map(|event| self.judge(event, last)));
        found
    }

    fn judge(&self, event: &Event, last_ticket: Option<u64>) -> Option<(Violation, String)> {
        let mut others = self.others.iter();
        match *event {
            Event::HotTotals { tickets, locked } => {
                let due = [Heat::Ticket, Heat::TicketAndLock].map(|heat| self.happened(heat));
                let is_right = due == [tickets, locked] && last_ticket < Some(tickets);
                (!is_right).then(|| (Violation::Miscounted, format!("{event:?}, against {due:?}")))
            }
            Event::Beyond { time, page } => others
                .find(|other| matches!(other, &&Event::Grown { time: then, pages } if then < time && page < pages))
                .map(|grown| (Violation::Ungrown, format!("{event:?}, after {grown:?}"))),
            Event::Fenced { generation, updates: found } => {
                let last = self.group_totals()?.0[generation as usize];
                (last != found).then(|| (Violation::Unfenced, format!("{event:?}, and {last} in the end")))
            }
            Event::GroupTotals { ref additions, .. } => {
                let done = self.stages() * PIECES;
                let wrong = additions.iter().zip(0..).find(|&(&count, piece)| count > 1 || count == 0 && piece < done);
                wrong.map(|(count, piece)| (Violation::NotOnce, format!("piece {piece} happened {count} times")))
            }
            Event::Wrong(ref why) => Some((Violation::Wrong, why.clone())),
            _ => None,
        }
    }

    /// How many the group has committed.
    pub fn stages(&self) -> u64 {
        let stage = |event: &Event| if let Event::Staged(stage) = *event { stage } else { 0 };
        self.others.iter().map(stage).max().unwrap_or(0)
    }

    pub fn group_totals(&self) -> Option<(&[u64], &[u64])> {
        self.others.iter().find_map(|event| match event {
            Event::GroupTotals { updates, additions } => Some((&updates[..], &additions[..])),
            _ => None,
        })
    }

    /// How many updates of at least that heat have left their marks.
    fn happened(&self, heat: Heat) -> u64 {
        let of_page = |page: &Vec<Operation>| {
            let last = last_sight(page)?;
            let has_happened = |operation: &&Operation| {
                matches!(&operation.deed, Deed::Update(intent, _)
                    if intent.heat >= heat && last.has(intent.number, &intent.steps) == Some(true))
            };
            Some(page.iter().filter(has_happened).count() as u64)
        };
        self.pages.values().filter_map(of_page).sum()
    }
}

/// A read that finds so many tickets given must have just the updates that got those.
fn is_mixed(page: &[Operation]) -> bool {
    page.iter().any(|update| {
        let (Deed::Update(intent, _), Some(ticket)) = (&update.deed, update.ticket()) else { return false };
        page.iter().any(|read| {
            matches!(&read.deed, Deed::Read { sight, tickets: Some(given) }
                if sight.has(intent.number, &intent.steps) == Some(ticket >= *given))
        })
    })
}
