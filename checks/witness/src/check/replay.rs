//! Puts the states that a book's reads show into one sequence, replays the updates between them on a
//! model, and compares every read with the model.

use std::collections::HashMap;

use super::{Book, Report, Violation};
use crate::loss::NO_LOSS;
use crate::plan::{CELLS, GATES, PAGES, Plan, Selection, cell_words, fold, page_words};
use crate::recording::{Answer, Heading, Read, Role};

/// The states that were seen, numbered from 0, which is the empty one.
pub struct Sequence<'a> {
    /// Each with the state that it shows.
    pub reads: Vec<(&'a Heading, &'a Read, usize)>,
    /// For each lane and each of its updates, the first state that has it.
    first_with: Vec<Vec<u32>>,
    /// The gates in each state.
    pub gates: Vec<[u64; GATES]>,
}

impl Sequence<'_> {
    pub fn first_state_with(&self, lane: u16, number: u32) -> Option<usize> {
        self.first_with[usize::from(lane)].get(number as usize - 1).map(|&state| state as usize)
    }

    pub fn final_count(&self, lane: u16) -> u32 {
        self.first_with[usize::from(lane)].len() as u32
    }
}

#[derive(Clone, Default)]
struct Page {
    version: u64,
    /// Who may have written it last, and in which state they first appeared.
    authors: Vec<u64>,
    written_in: usize,
}

/// What a book must hold.
struct Model {
    gates: [u64; GATES],
    /// For each, the sums added to its plain fields and to its counters.
    cells: Vec<(u64, u64)>,
    pages: Vec<Page>,
}

/// An update's gates, and its bounds on them unless its worker's recording is lost.
type Conditional = (Vec<usize>, Option<[u32; 2]>);

/// Gives no sequence if the book was not audited.
pub fn check<'a>(book: &Book<'a>, report: &mut Report) -> Option<Sequence<'a>> {
    let last = if book.is_retired() {
        book.reads.iter().max_by_key(|(_, read)| read.total())
    } else {
        book.reads.iter().find(|(heading, _)| heading.role == Role::Audit)
    };
    let Some(&(_, last)) = last else {
        report.violate(Violation::Unexpected, "it was not audited".into());
        return None;
    };
    let bounds: HashMap<(u16, u32), [u32; 2]> = (book.attempts.iter())
        .filter(|(_, _, attempt)| matches!(attempt.answer, Answer::Committed | Answer::InDoubt))
        .map(|&(lane, _, attempt)| ((lane, attempt.number), attempt.bounds))
        .collect();
    let mut reads = book.reads.clone();
    reads.sort_by_cached_key(|(_, read)| (read.total(), read.span.from));

    let unwritten = Page { authors: vec![0], ..Page::default() };
    let mut model = Model { gates: [0; GATES], cells: vec![(0, 0); CELLS], pages: vec![unwritten; PAGES] };
    let mut sequence =
        Sequence { reads: vec![], first_with: vec![vec![]; book.shape.lanes()], gates: vec![[0; GATES]] };
    for (heading, read) in reads {
        let describe = || format!("{:?} read {read:?}", heading.role);
        if !last.includes(read) {
            report.violate(Violation::Lost, format!("{}, and the audit {:?}", describe(), last.counts));
            continue;
        }
        if let Some((_, before, _)) = sequence.reads.last().filter(|(_, before, _)| !read.includes(before)) {
            report.violate(Violation::Forked, format!("{}, and another {before:?}", describe()));
            continue;
        }
        if read.total() > sequence.reads.last().map_or(0, |(_, before, _)| before.total()) {
            let state = sequence.gates.len();
            let mut lanes: Vec<Vec<Conditional>> = Vec::new();
            for &(lane, count) in &read.counts {
                let mut conditionals = Vec::new();
                for number in sequence.final_count(lane) + 1..=count {
                    let plan = Plan::new(&book.shape, book.number, lane, number);
                    report.count(
                        "records_changed",
                        1 + plan.cells.count + plan.pages.count + plan.gates.len().min(1),
                    );
                    model.apply(&plan, state);
                    sequence.first_with[usize::from(lane)].push(state as u32);
                    if !plan.gates.is_empty() {
                        conditionals.push((plan.gates, bounds.get(&(lane, number)).copied()));
                    }
                }
                lanes.push(conditionals);
            }
            if let Err(left) = undo_in_some_order(lanes, model.gates) {
                report.violate(Violation::ConditionIgnored, format!("{left}, before {}", describe()));
            }
            sequence.gates.push(model.gates);
        }
        let selection = Selection::new(read.pick);
        let loss = if read.without_lost { book.loss } else { &NO_LOSS };
        let cells: Vec<usize> = loss.cells(book.number, selection.cells).collect();
        let pages: Vec<usize> = loss.pages(book.number, selection.pages).collect();
        let records = usize::from(book.shape.workers()) + GATES + cells.len() + pages.len();
        report.count("records_read", records);
        if !model.accepts_authors(&pages, &read.authors) {
            report.violate(Violation::WrongAuthor, describe());
        }
        if model.digest(&cells, &pages, &read.authors) != read.digest {
            report.violate(Violation::WrongContents, describe());
        }
        sequence.reads.push((heading, read, sequence.gates.len() - 1));
    }
    report.count("states_seen", sequence.gates.len());
    Some(sequence)
}

/// Looks for an order in which all conditions hold, from the end. Undoing an update only lowers gates,
/// which never spoils another's condition, so any choice that fits is as good as any other.
fn undo_in_some_order(mut lanes: Vec<Vec<Conditional>>, mut gates: [u64; GATES]) -> Result<(), String> {
    loop {
        lanes.retain(|lane| !lane.is_empty());
        if lanes.is_empty() {
            return Ok(());
        }
        let mut stuck = true;
        for lane in &mut lanes {
            while let Some((tested, bounds)) = lane.last() {
                let mut before = gates;
                before[tested[0]] -= 1;
                let fails = |bounds: [u32; 2]| {
                    tested.iter().zip(bounds).any(|(&gate, bound)| before[gate] > bound.into())
                };
                if bounds.is_some_and(fails) {
                    break;
                }
                (gates, stuck) = (before, false);
                lane.pop();
            }
        }
        if stuck {
            let last: Vec<_> = lanes.iter().filter_map(|lane| lane.last()).collect();
            return Err(format!("none of {last:?} can have led to gates {gates:?}"));
        }
    }
}

impl Model {
    fn apply(&mut self, plan: &Plan, state: usize) {
        if let Some(&gate) = plan.gates.first() {
            self.gates[gate] += 1;
        }
        for cell in plan.cells.indices() {
            let (locked, free) = &mut self.cells[cell];
            let sum = if plan.locked { locked } else { free };
            *sum = sum.wrapping_add(plan.amount);
        }
        for page in plan.pages.indices() {
            let page = &mut self.pages[page];
            let same_state = std::mem::replace(&mut page.written_in, state) == state;
            page.authors.retain(|author| same_state && author >> 32 != plan.author >> 32);
            page.authors.push(plan.author);
            page.version += 1;
        }
    }

    /// Once a read has shown which of several came last, all others must agree.
    fn accepts_authors(&mut self, pages: &[usize], authors: &[u64]) -> bool {
        pages.iter().zip(authors).all(|(&page, author)| {
            let possible = &mut self.pages[page].authors;
            let accepted = possible.contains(author);
            possible.retain(|other| other == author || !accepted);
            accepted
        })
    }

    fn digest(&self, cells: &[usize], pages: &[usize], authors: &[u64]) -> u64 {
        let cells = cells.iter().flat_map(|&cell| cell_words(self.cells[cell].0, self.cells[cell].1));
        let pages = pages
            .iter()
            .zip(authors)
            .flat_map(|(&page, &author)| [self.pages[page].version].into_iter().chain(page_words(author)));
        self.gates.into_iter().chain(cells).chain(pages).fold(0, fold)
    }
}
