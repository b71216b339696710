//! The deadlines of very many updates that wait.

use super::*;
use std::time::Instant;

#[test]
fn a_deep_queue_costs_no_time_until_a_deadline_has_come_and_then_each_is_kept() {
    const UPDATES: usize = 300_000;
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    let action = update::Action::Plain(Change::Set);
    let step = Step { place: SHAPE.place(0), operand: 1, span: Span::new(0, 8), action };
    let started = Instant::now();
    for seconds in std::iter::repeat_n(300, UPDATES).chain([201, 203]) {
        client.engine.update(TOKEN, client.now..Time::from_secs(seconds), &[step]);
    }
    let submitting_took = started.elapsed();
    let mut ended_until = |seconds| {
        while client.now < Time::from_secs(seconds) {
            client.now += Time::from_millis(20);
            client.engine.drive(client.now, &mut client.outbox);
            client.outbox.clear();
        }
        std::iter::from_fn(|| client.engine.next_done()).count()
    };
    assert_eq!(ended_until(200), 0);
    // A look at each update in each of those 10,000 turns takes hundreds of times as long as it took to submit them.
    assert!(started.elapsed() < 30 * submitting_took, "{:?} against {submitting_took:?}", started.elapsed());
    assert_eq!([202, 204, 299, 301].map(ended_until), [1, 1, 0, UPDATES]);
}
