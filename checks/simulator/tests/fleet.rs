//! The runs that measure, at sizes that take seconds.

use farline_simulator::{Detail, Figures, MovesSetup};

fn moves(calm: bool) -> Figures {
    let setup =
        MovesSetup { members: 16, workers: 2, window: 256, records: 8_000_000, scale: 8, seconds: 2, calm };
    setup.measure(0, Detail::Quiet).unwrap()
}

#[test]
fn moves_are_answered_rightly_and_machines_that_are_late_show_in_their_waits() {
    let (calm, rough) = (moves(true), moves(false));
    assert_eq!(calm.changes_of_map, 0);
    assert!(
        rough.moves_per_second() > 0.0 && calm.moves_per_second() > rough.moves_per_second(),
        "{calm}\n{rough}"
    );
    assert!(
        rough.read_ms(0.99) > calm.read_ms(0.99) && rough.move_ms(0.5) > calm.move_ms(0.5),
        "{calm}\n{rough}"
    );
}

#[test]
fn a_seed_gives_the_same_figures_each_time() {
    assert_eq!(moves(false).to_string(), moves(false).to_string());
}
