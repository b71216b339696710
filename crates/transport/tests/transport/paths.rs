//! The table of paths, on a made-up network and clock.

use farline_transport::paths::timing::{DIRECT_INTERVAL, WATCH_INTERVAL};
use farline_transport::paths::{LinkState, Network, Path, PathTable, Progress, Trial};
use farline_verbs::PATH_CHANGE_MAX;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const PEER: SocketAddr = member(0);

const fn member(number: u16) -> SocketAddr {
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), number)
}

const fn over(number: u16) -> Path {
    Path::Bridge(member(number))
}

/// A probe is answered at once if its path works, and otherwise never.
#[derive(Default)]
struct MadeUp {
    working: Vec<Path>,
    is_backing_off: bool,
    sent: Vec<Path>,
}

impl Network for MadeUp {
    type Probe = Path;
    type Purpose = ();

    fn take_turn(&mut self, _: SocketAddr, _: bool) -> bool {
        !self.is_backing_off
    }

    fn bridge_has_answered(&mut self, _: SocketAddr, _: Duration) {}

    fn send(&mut self, _: SocketAddr, (): (), path: Path) -> Option<Path> {
        (path != Path::Ferry || self.working.contains(&path))
            .then_some(path)
            .inspect(|&path| self.sent.push(path))
    }

    fn advance(&mut self, path: &mut Path, _: Trial) -> Progress {
        let works = self.working.contains(path);
        Progress { has_failed: false, is_established: works, has_echoed: works }
    }
}

/// The members from 0 on, each with whether it is active.
fn table(seed: u64, active: &[bool]) -> PathTable<Path, ()> {
    let mut table = PathTable::new(seed);
    table.neighbours = (0..).map(member).zip(active.iter().copied()).collect();
    table
}

fn working(paths: &[Path]) -> MadeUp {
    MadeUp { working: paths.to_vec(), ..MadeUp::default() }
}

fn well(path: Path) -> LinkState<()> {
    let (quiet, crawling) = Default::default();
    LinkState { peer: PEER, purpose: (), path, quiet, crawling, is_held: false, may_be_broken: true }
}

fn down(quiet: Duration) -> LinkState<()> {
    LinkState { quiet, ..well(Path::Direct) }
}

/// Watches a link for up to 10 s, and returns the path that takes its place, and when.
fn change(
    table: &mut PathTable<Path, ()>,
    network: &mut MadeUp,
    link: impl Fn(Duration) -> LinkState<()>,
) -> Option<(Path, Duration)> {
    let start = Instant::now();
    (0..100).map(|look| look * WATCH_INTERVAL).find_map(|elapsed| {
        table.turn(network, start + elapsed, start + elapsed);
        table.watch(link(elapsed), start + elapsed).map(|_| (table.take(PEER, ()).unwrap(), elapsed))
    })
}

#[test]
fn a_path_that_is_down_is_left_in_the_promised_time_though_one_bridge_is_down_too() {
    for seed in 0..20 {
        let (path, took) = change(&mut table(seed, &[true; 3]), &mut working(&[over(2)]), down).unwrap();
        assert!(path == over(2) && took <= PATH_CHANGE_MAX, "{path:?} after {took:?}");
    }
}

#[test]
fn every_bridge_has_its_turn_and_the_local_agent_comes_with_the_second() {
    let (mut table, mut network) = (table(1, &[true, true, false, true]), working(&[]));
    table.local_agent = Some(member(9));
    assert_eq!(change(&mut table, &mut network, down), None);
    let first = &network.sent[..4];
    assert!(first[2] == over(9) && (1..4).all(|it| first.contains(&over(it))), "{first:?}");
}

#[test]
fn the_local_agent_serves_in_the_promised_time_however_many_bridges_do_not() {
    let (mut table, mut network) = (table(1, &[true; 40]), working(&[over(99)]));
    table.local_agent = Some(member(99));
    let (path, took) = change(&mut table, &mut network, down).unwrap();
    assert!(path == over(99) && took <= PATH_CHANGE_MAX, "{path:?} after {took:?}");
}

#[test]
fn a_ferry_serves_in_the_promised_time_where_no_bridge_does() {
    let (path, took) = change(&mut table(1, &[true; 3]), &mut working(&[Path::Ferry]), down).unwrap();
    assert!(path == Path::Ferry && took <= PATH_CHANGE_MAX, "{path:?} after {took:?}");
}

#[test]
fn nothing_is_sent_for_a_link_that_is_well_or_a_peer_that_trails_or_out_of_turn() {
    let mut network = working(&[over(1)]);
    assert_eq!(change(&mut table(1, &[true; 2]), &mut network, |_| well(Path::Direct)), None);
    assert_eq!(change(&mut table(1, &[false, true]), &mut network, down), None);
    network.is_backing_off = true;
    assert_eq!(change(&mut table(1, &[true; 2]), &mut network, down), None);
    assert_eq!(network.sent, []);
}

#[test]
fn a_link_goes_direct_again_once_it_may_be_broken() {
    let link = |elapsed| LinkState { may_be_broken: elapsed >= 3 * DIRECT_INTERVAL, ..well(over(1)) };
    let changed = change(&mut table(1, &[true; 2]), &mut working(&[Path::Direct]), link);
    assert_eq!(changed, Some((Path::Direct, 3 * DIRECT_INTERVAL)));
}

#[test]
fn a_bridge_that_trails_is_left_only_for_an_active_one() {
    let mut network = working(&[over(1), over(2), over(3)]);
    let changed = change(&mut table(1, &[true, false, false, true]), &mut network, |_| well(over(1)));
    assert_eq!(changed.unwrap().0, over(3));
}

#[test]
fn a_held_link_keeps_up_the_search_that_a_failed_call_began() {
    let (mut table, held) = (table(1, &[true; 2]), |_| LinkState { is_held: true, ..well(Path::Direct) });
    assert_eq!(change(&mut table, &mut working(&[over(1)]), held), None);
    table.note_failed_call(PEER, (), Instant::now());
    assert_eq!(change(&mut table, &mut working(&[over(1)]), held).unwrap().0, over(1));
}

#[test]
fn the_folder_has_no_socket_and_reads_no_clock() {
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src/paths")).unwrap() {
        let source = std::fs::read_to_string(file.unwrap().path()).unwrap();
        let code = source.split("#[cfg(test)]").next().unwrap();
        for forbidden in ["use crate::", "::now", ".elapsed()", "Tcp", "rustix", "thread", "fastrand::u"] {
            assert!(!code.contains(forbidden), "`{forbidden}` is in:\n{code}");
        }
    }
}

/// The machine's budget may allow few probes, so that a round of all bridges takes long.
#[test]
fn a_neighbour_that_answers_again_is_the_next_bridge_though_it_has_had_its_turn() {
    let (mut table, mut network, start) = (table(1, &[true; 40]), working(&[]), Instant::now());
    (0..40).for_each(|number| table.note_failed_call(member(number), (), start));
    let mut look = |table: &mut PathTable<Path, ()>, number: u32| {
        table.watch(down(number * WATCH_INTERVAL), start + number * WATCH_INTERVAL);
        table.turn(&mut network, start + number * WATCH_INTERVAL, start + number * WATCH_INTERVAL);
        network.sent.clone()
    };
    // By then the first probe has been given up.
    let sent = (0..45).map(|number| look(&mut table, number)).last().unwrap();
    let Path::Bridge(first) = sent[0] else { panic!("{sent:?}") };
    table.note_return(first);
    assert_eq!((45..49).map(|number| look(&mut table, number)).last().unwrap()[sent.len()], sent[0]);
}
