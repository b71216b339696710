//! Whether one order of all operations explains every answer and agrees with the clock.
//!
//! Each answer says what must have come before the operation and what after. Those demands are the edges of
//! a graph, and the order exists if that has no cycle. Operations are named by their index in the history.

use std::collections::{BTreeMap, HashMap};

use crate::check::{Finding, Promise};
use crate::history::{Answer, LANES, Operation, Request, Row};

pub struct Order<'a> {
    operations: &'a [Operation],
    pub findings: Vec<Finding>,
    index_of: HashMap<u64, usize>,
    /// For each record and lane, the updates that happened, each with the tally that it leaves.
    tallies: HashMap<(u64, usize), Vec<(u64, usize)>>,
    /// For a record and one of its holders, the update that became the next.
    successors: HashMap<(u64, u64), usize>,
    happened: Vec<bool>,
    /// What comes after each operation. The second half stands for the moments at which they start.
    edges: Vec<Vec<u32>>,
}

impl<'a> Order<'a> {
    pub fn check(operations: &'a [Operation]) -> Vec<Finding> {
        let mut order = Order {
            operations,
            findings: Vec::new(),
            index_of: operations.iter().enumerate().map(|(index, operation)| (operation.id, index)).collect(),
            tallies: HashMap::new(),
            successors: HashMap::new(),
            happened: vec![false; operations.len()],
            edges: vec![Vec::new(); operations.len() * 2],
        };
        order.add_updates();
        for index in 0..operations.len() {
            order.add_answer(index);
        }
        order.add_clock();
        order.find_cycle();
        order.findings
    }

    fn report(&mut self, promise: Promise, index: usize, what: String) {
        let Operation { id, lane, request, start_us, end_us, .. } = &self.operations[index];
        let detail = format!("{what}: operation {id} of lane {lane}, {request:?}, {start_us}..{end_us}");
        self.findings.push(Finding { promise, detail });
    }

    fn edge(&mut self, before: usize, after: usize) {
        self.edges[before].push(after as u32);
    }

    /// Lists the updates that happened, and requires the final state to hold exactly those, once each.
    fn add_updates(&mut self) {
        let operations = self.operations;
        let last = operations.last().unwrap().rows();
        let mut last_of_lane = HashMap::new();
        for (index, operation) in operations.iter().enumerate() {
            let Request::Update { records, holders } = &operation.request else { continue };
            let lane = operation.lane;
            self.happened[index] = match operation.answer {
                Answer::Committed => true,
                // It is the last of its lane, so the final state tells.
                Answer::Missing => last[records[0] as usize].tallies[lane] != self.tally(records[0], lane),
                _ => false,
            };
            if !self.happened[index] {
                continue;
            }
            if let Some(earlier) = last_of_lane.insert(lane, index) {
                self.edge(earlier, index);
            }
            for &record in records {
                let tally = self.tally(record, lane) + operation.id;
                self.tallies.entry((record, lane)).or_default().push((tally, index));
            }
            for (&record, &holder) in records.iter().zip(holders) {
                if self.successors.insert((record, holder), index).is_some() {
                    self.report(Promise::Conditions, index, format!("second to replace holder {holder}"));
                }
                if let Some(&earlier) = self.index_of.get(&holder) {
                    self.edge(earlier, index);
                }
            }
        }
        for (row, lane) in last.iter().flat_map(|row| (0..LANES).map(move |lane| (row, lane))) {
            let (found, expected) = (row.tallies[lane], self.tally(row.record, lane));
            if found != expected {
                let promise = if found < expected { Promise::NothingLost } else { Promise::NothingElse };
                let what = format!("record {} ends with {found} in lane {lane}, not {expected}", row.record);
                self.report(promise, operations.len() - 1, what);
            }
        }
    }

    fn tally(&self, record: u64, lane: usize) -> u64 {
        self.tallies.get(&(record, lane)).and_then(|steps| steps.last()).map_or(0, |&(tally, _)| tally)
    }

    fn add_answer(&mut self, index: usize) {
        let operation = &self.operations[index];
        match (&operation.request, &operation.answer) {
            (Request::Read, Answer::Rows(rows)) => self.add_rows(index, rows),
            // Reads at a snapshot count as parts of the operation that found it.
            (Request::ReadAt(origin), Answer::Rows(rows)) => self.add_rows(self.index_of[origin], rows),
            // The holder had been read before, so the condition is false only after its successor.
            (Request::Update { records, holders }, &Answer::Refused(condition)) => {
                let key = records.iter().copied().zip(holders.iter().copied()).nth(condition);
                match key.and_then(|key| self.successors.get(&key)) {
                    Some(&successor) => self.edge(successor, index),
                    None => self.report(Promise::Conditions, index, "refused for no reason".into()),
                }
            }
            _ => {}
        }
    }

    fn add_rows(&mut self, read: usize, rows: &[Row]) {
        // For each lane, the last update that the rows hold and the first that they lack.
        let mut bounds = BTreeMap::<usize, (Option<usize>, usize)>::new();
        for row in rows {
            let record = row.record;
            if row.tallies.iter().sum::<u64>() != row.total {
                self.report(Promise::OneState, read, format!("record {record} is torn"));
            }
            for (lane, &tally) in row.tallies.iter().enumerate() {
                let steps = self.tallies.get(&(record, lane)).map_or(&[][..], Vec::as_slice);
                let (held, lacked) = steps.split_at(steps.partition_point(|step| step.0 <= tally));
                let (held, lacked) = (held.last().copied(), lacked.first().copied());
                if held.map_or(0, |step| step.0) != tally {
                    let what = format!("no committed updates leave {tally} in lane {lane} of {record}");
                    self.report(Promise::NothingElse, read, what);
                } else if held.or(lacked).is_some() {
                    let (newest, missed) = bounds.entry(lane).or_insert((None, usize::MAX));
                    *newest = held.map(|step| step.1).max(*newest);
                    *missed = lacked.map_or(usize::MAX, |step| step.1).min(*missed);
                }
            }
            match self.index_of.get(&row.holder) {
                Some(&holder) if self.became_holder(holder, record) => self.edge(holder, read),
                None if row.holder == 0 => {}
                _ => self.report(Promise::NothingElse, read, format!("{} never held {record}", row.holder)),
            }
            if let Some(&successor) = self.successors.get(&(record, row.holder)) {
                self.edge(read, successor);
            }
        }
        for (newest, missed) in bounds.into_values() {
            if let Some(newest) = newest {
                self.edge(newest, read);
            }
            let Some(update) = self.operations.get(missed) else { continue };
            self.edge(read, missed);
            if newest >= Some(missed) {
                self.report(Promise::OneState, read, format!("only some records hold update {}", update.id));
            } else if update.end_us < self.operations[read].start_us {
                self.report(Promise::Fresh, read, format!("lacks update {}, acknowledged before", update.id));
            }
        }
    }

    fn became_holder(&self, index: usize, record: u64) -> bool {
        let Request::Update { records, holders } = &self.operations[index].request else { return false };
        self.happened[index] && records[..holders.len()].contains(&record)
    }

    /// An operation comes after its start, and before the first start that follows its end.
    fn add_clock(&mut self) {
        let (operations, count) = (self.operations, self.operations.len());
        for (index, operation) in operations.iter().enumerate() {
            self.edge(count + index, index);
            if index + 1 < count {
                self.edge(count + index, count + index + 1);
            }
            let next = operations.partition_point(|later| later.start_us <= operation.end_us);
            if next < count {
                self.edge(index, count + next);
            }
        }
    }

    fn find_cycle(&mut self) {
        let mut waiting = vec![0u32; self.edges.len()];
        for &after in self.edges.iter().flatten() {
            waiting[after as usize] += 1;
        }
        let mut ready: Vec<_> = (0..waiting.len()).filter(|&vertex| waiting[vertex] == 0).collect();
        while let Some(vertex) = ready.pop() {
            for &after in &self.edges[vertex] {
                waiting[after as usize] -= 1;
                if waiting[after as usize] == 0 {
                    ready.push(after as usize);
                }
            }
        }
        if let Some(first) = (0..self.operations.len()).find(|&index| waiting[index] > 0) {
            self.report(Promise::OneOrder, first, "no order explains the answers from here on".into());
        }
    }
}
