//! Plants errors in a real history, each of which the judge must report as what it is.

use crate::judge::{History, Violation};
use crate::model::{FIELDS, Kind, MARKS, Sight, Step, Verb};
use crate::record::{Answer, Event, Intent, Time};
use crate::search::{Deed, Operation};

/// It doctors one operation, if that suits, so that no order can explain the page. The page is as it was before.
type Doctor = fn(&mut Operation, &[Operation]) -> Option<()>;

fn committed(operation: &mut Operation) -> Option<(&mut Intent, &mut Answer)> {
    match &mut operation.deed {
        Deed::Update(intent, answer @ Answer::Committed { .. }) => Some((intent, answer)),
        _ => None,
    }
}

fn sight(operation: &mut Operation) -> Option<&mut Sight> {
    if let Deed::Read { sight, .. } = &mut operation.deed { Some(sight) } else { None }
}

/// The reads of the page whose marks say this of the update.
fn reads<'a>(page: &'a [Operation], intent: &'a Intent, has: bool) -> impl Iterator<Item = &'a Operation> {
    page.iter().filter(move |read| {
        matches!(&read.deed, Deed::Read { sight, .. } if sight.has(intent.number, &intent.steps) == Some(has))
    })
}

/// How many steps of the page's updates would change that step's cell.
fn changes(page: &[Operation], of: &Step) -> usize {
    let steps = page.iter().flat_map(|operation| match &operation.deed {
        Deed::Update(intent, _) => &intent.steps[..],
        Deed::Read { .. } => &[],
    });
    steps.filter(|step| !step.is_condition() && (step.record, step.field) == (of.record, of.field)).count()
}

/// A condition on a bounded counter that nothing changes.
fn steady_bound(intent: &Intent, page: &[Operation]) -> Option<usize> {
    let is_bound = |step: &Step| step.is_condition() && FIELDS[usize::from(step.field)].0 == Kind::Bounded;
    intent.steps.iter().position(|step| is_bound(step) && changes(page, step) == 0)
}

const ON_PAGES: [(&str, Violation, Doctor); 12] = [
    ("an acknowledged update is lost", Violation::Illegal, |operation, _| {
        let Deed::Update(_, answer @ Answer::Refused(_)) = &mut operation.deed else { return None };
        *answer = Answer::Committed { fetched: Vec::new(), ticket: None };
        Some(())
    }),
    ("an update that failed happens", Violation::Illegal, |operation, _| {
        committed(operation).map(|(_, answer)| *answer = Answer::Nothing)
    }),
    ("an update happens in part", Violation::Illegal, |operation, _| {
        let (intent, _) = committed(operation)?;
        let record = (0..4).find(|&record| intent.steps.iter().all(|step| step.record != record))?;
        intent.steps.push(Step { verb: Verb::Add, record, field: MARKS[0], value: 1 << intent.number });
        Some(())
    }),
    ("a record is torn", Violation::Illegal, |operation, _| {
        sight(operation).filter(|sight| sight.fields.len() == FIELDS.len()).map(|sight| sight.values[0] ^= 1)
    }),
    ("a read of some fields is wrong", Violation::Illegal, |operation, _| {
        sight(operation)
            .filter(|sight| sight.fields.len() < FIELDS.len())
            .map(|sight| sight.values[1] ^= 1 << 20)
    }),
    ("a read is stale", Violation::Illegal, |operation, page| {
        let start = operation.span.start;
        let missed = reads(page, committed(operation)?.0, false).map(|read| read.span.start).max()?;
        (missed > start).then(|| operation.span.end = missed - 1)
    }),
    ("a stopped writer's update appears late", Violation::Late, |operation, page| {
        let start = operation.span.start;
        let missed = reads(page, committed(operation)?.0, false).map(|read| read.span.start).max()?;
        (missed > start).then(|| operation.due = missed - 1)
    }),
    ("a fetched value is wrong", Violation::Illegal, |operation, _| {
        let (_, Answer::Committed { fetched, .. }) = committed(operation)? else { return None };
        fetched.first_mut().map(|value| *value ^= 1 << 20)
    }),
    ("a bound is passed", Violation::Illegal, |operation, page| {
        let (intent, _) = committed(operation)?;
        let index = steady_bound(intent, page)?;
        intent.steps[index] = Step { verb: Verb::Require(2), value: 0, ..intent.steps[index] };
        Some(())
    }),
    ("an update is refused while there is room", Violation::Illegal, |operation, page| {
        let Deed::Update(intent, Answer::Refused(condition)) = &mut operation.deed else { return None };
        *condition = steady_bound(intent, page)?;
        intent.steps[*condition] = Step { verb: Verb::Require(3), value: 0, ..intent.steps[*condition] };
        Some(())
    }),
    ("a max is taken for a min", Violation::Illegal, |operation, page| {
        let mut steps = committed(operation)?.0.steps.iter_mut();
        let step = steps.find(|step| step.verb == Verb::Max && step.value == 1 && changes(page, step) == 1);
        step.map(|step| step.verb = Verb::Min)
    }),
    ("a read mixes two states across tables", Violation::Mixed, |operation, page| {
        let (intent, Answer::Committed { ticket: Some(ticket), .. }) = committed(operation)? else {
            return None;
        };
        let given =
            |read: &Operation| if let Deed::Read { tickets, .. } = read.deed { tickets } else { None };
        reads(page, intent, true).find_map(given).map(|given| *ticket = given)
    }),
];

fn on_a_page(history: &History, doctor: Doctor) -> Option<History> {
    history.pages.iter().find_map(|(&number, page)| {
        let mut doctored = page.clone();
        doctored.iter_mut().find_map(|operation| doctor(operation, page))?;
        Some(History { pages: [(number, doctored)].into(), ..History::default() })
    })
}

fn elsewhere(history: &History, doctor: fn(&mut Event) -> Option<Vec<Event>>) -> Option<History> {
    let mut others = history.others.clone();
    let more = others.iter_mut().find_map(doctor)?;
    Some(History { others: [others, more].concat(), ..History::default() })
}

/// For each error, whether it was caught, or nothing if the history has no place for it.
pub fn run(history: &History) -> Vec<(&'static str, Option<bool>)> {
    let mut planted =
        ON_PAGES.map(|(name, violation, doctor)| (name, violation, on_a_page(history, doctor))).to_vec();
    let ticketed =
        history.pages.values().find(|page| page.iter().any(|operation| operation.ticket().is_some()));
    let twice = ticketed
        .map(|page| History { pages: [(0, page.clone()), (1, page.clone())].into(), ..History::default() });
    planted.push(("a ticket is given twice", Violation::Ticket, twice));
    let others = vec![Event::HotTotals { tickets: 0, locked: 0 }];
    let uncounted =
        ticketed.map(|page| History { pages: [(0, page.clone())].into(), others, ..History::default() });
    planted.push(("an addition to a hot record is lost", Violation::Miscounted, uncounted));
    let shrunk = elsewhere(history, |event| {
        let Event::Grown { pages, .. } = *event else { return None };
        Some(vec![Event::Beyond { time: Time::MAX, page: pages - 1 }])
    });
    planted.push(("a growth is lost", Violation::Ungrown, shrunk));
    let unfenced = elsewhere(history, |event| {
        let Event::Fenced { updates: updates @ 1.., .. } = event else { return None };
        *updates -= 1;
        Some(Vec::new())
    });
    planted.push(("an update passes the fence", Violation::Unfenced, unfenced));
    let repeated = elsewhere(history, |event| {
        let Event::GroupTotals { additions, .. } = event else { return None };
        additions.iter_mut().find(|count| **count == 1).map(|count| *count = 2).map(|()| Vec::new())
    });
    planted.push(("a keyed update happens twice", Violation::NotOnce, repeated));
    let skipped = elsewhere(history, |event| {
        let Event::GroupTotals { additions, .. } = event else { return None };
        additions[crate::member::PIECES as usize - 1] = 0;
        Some(vec![Event::Staged(1)])
    });
    planted.push(("a task is passed over", Violation::NotOnce, skipped));
    let is_caught =
        |violation, doctored: History| doctored.violations().iter().any(|found| found.0 == violation);
    planted
        .into_iter()
        .map(|(name, violation, doctored)| (name, doctored.map(|one| is_caught(violation, one))))
        .collect()
}
