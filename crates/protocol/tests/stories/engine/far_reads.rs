//! A distant client reads records that change in every cut.

use super::*;

const TRIP_MS: u64 = 150;

/// How many trips a read of 40 records takes. Each slot is one version too new when it is first fetched. One trip later,
/// it is hundreds of versions further on.
fn trips_of_a_read(client: &mut Client) -> u64 {
    let shape = Shape { record_count: 40, ..SHAPE };
    client.engine.read(TOKEN, Time::MAX, &Vec::from_iter((0..40).map(|id| shape.place(id))), None);
    let (mut state, mut version) = (0, 0);
    for trips in 0..100 {
        client.now += Time::from_millis(TRIP_MS);
        let cut = 2 * client.now.as_millis() as u64;
        client.run_with(1, |verb| match (verb.region, verb.action) {
            (CONTROL, Action::Read { words: 3, .. }) => {
                state = cut;
                vec![cut, cut, 0]
            }
            (CONTROL, action) => vec![0; action.response_words()],
            (HISTORY, action) => stamped(version - 1).repeat(action.response_words() / 8),
            (_, action) => {
                version = cut + 1;
                stamped(version).repeat(action.response_words() / 8)
            }
        });
        if let Some(done) = client.engine.next_done() {
            let Done::Read(_, Ok(read)) = done else { panic!("it ended as {done:?}") };
            assert!(read.snapshot().cut.0 >= state);
            return trips;
        }
    }
    panic!("the read starves")
}

#[test]
fn a_short_read_of_hot_records_ends_in_time_and_the_next_is_quick() {
    let mut client = Client::connect(map(1, &[1, 2, 3], 3));
    let [first, next] = [(); 2].map(|()| trips_of_a_read(&mut client));
    assert!(first * TRIP_MS < 3500 && next <= 3, "{first} trips, and then {next}");
}
