//! A gate does what its road and its wires say, or the faults of every check would be milder than they seem.

use farline_lab::{Delay, Gate, Reception, Road, Streams, Way, Wire};
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

const STEP: Duration = Duration::from_millis(400);

/// Treats all calls alike, and all responses.
#[derive(Clone, Copy)]
struct Even(Reception, Option<Delay>);

impl Road for Even {
    type Wire = Even;

    fn receive(&self, _: IpAddr) -> Reception {
        self.0
    }

    fn wire(&self, _: IpAddr, _: &Streams) -> Option<Even> {
        Some(*self)
    }
}

impl Wire for Even {
    fn carry(&self, way: Way, _: &mut [u8]) -> Option<Delay> {
        if way == Way::ToCaller { self.1 } else { Some(Delay::default()) }
    }
}

fn call(road: Even) -> (TcpStream, TcpListener, Gate) {
    let node = TcpListener::bind("127.0.0.1:0").unwrap();
    let gate = Gate::open(([127, 0, 0, 1], 0).into(), |_| node.local_addr().unwrap(), road).unwrap();
    (TcpStream::connect(gate.outside).unwrap(), node, gate)
}

/// When two responses arrive, of which the second sets out a quarter of a step after the first.
fn arrivals(delay: Delay) -> [Duration; 2] {
    let (mut caller, node, _gate) = call(Even(Reception::Now, Some(delay)));
    let (mut node, began) = (node.accept().unwrap().0, Instant::now());
    node.write_all(b"a").unwrap();
    sleep(STEP / 4);
    node.write_all(b"b").unwrap();
    [(); 2].map(|()| caller.read_exact(&mut [0]).map(|()| began.elapsed()).unwrap())
}

fn assert_is_silent(mut stream: &TcpStream) {
    stream.set_read_timeout(Some(STEP)).unwrap();
    assert_eq!(stream.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    stream.set_read_timeout(None).unwrap();
}

#[test]
fn sending_holds_up_the_next_piece_and_latency_does_not() {
    let [first, second] = arrivals(Delay { sending: STEP, ..Delay::default() });
    assert!(first >= STEP && second >= 2 * STEP, "{first:?} {second:?}");
    let [first, second] = arrivals(Delay { latency: STEP, ..Delay::default() });
    assert!(first >= STEP && (STEP * 5 / 4..2 * STEP).contains(&second), "{first:?} {second:?}");
}

#[test]
fn a_piece_that_is_lost_ends_the_connection_at_both_ends() {
    let (mut caller, node, _gate) = call(Even(Reception::Now, None));
    let mut node = node.accept().unwrap().0;
    node.write_all(b"a").unwrap();
    assert_eq!([caller.read(&mut [0]).unwrap(), node.read(&mut [0]).unwrap()], [0, 0]);
}

#[test]
fn a_call_that_is_never_answered_stays_open_and_reaches_no_node() {
    let (caller, node, gate) = call(Even(Reception::Never, None));
    let _later = TcpStream::connect(gate.outside).unwrap();
    assert_is_silent(&caller);
    node.set_nonblocking(true).unwrap();
    assert_eq!(node.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn the_program_cuts_delays_and_limits_as_it_is_told() {
    let mut program = Command::new(env!("CARGO_BIN_EXE_farline-gates"));
    let mut program = program.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut answers = BufReader::new(program.stdout.take().unwrap()).lines();
    let mut order = |order: String| {
        writeln!(program.stdin.as_ref().unwrap(), "{order}").unwrap();
        answers.next().unwrap().unwrap();
    };
    let weather = |cuts: &str, delays: &str, rates: &str| {
        format!(
            r#"{{"weather": {{"cuts": [{cuts}], "delays_seconds": [{delays}], "bytes_per_second": {{{rates}}}}}}}"#
        )
    };
    let node = TcpListener::bind("127.0.0.1:0").unwrap();
    let inside = node.local_addr().unwrap();
    let (outside, pair) =
        (SocketAddr::from(([127, 0, 0, 2], inside.port())), r#"["127.0.0.1", "127.0.0.2"]"#);
    order(format!(r#"{{"open": {{"machine": "127.0.0.2", "outside": "{outside}", "inside": "{inside}"}}}}"#));
    let (mut caller, mut node) = (TcpStream::connect(outside).unwrap(), node.accept().unwrap().0);

    order(weather(pair, "", ""));
    caller.write_all(b"a").unwrap();
    assert_is_silent(&node);
    order(weather("", &format!("[{pair}, {}]", STEP.as_secs_f64()), ""));
    node.read_exact(&mut [0]).unwrap();

    let mut time_to_send = |bytes: &mut [u8]| {
        let began = Instant::now();
        caller.write_all(bytes).and_then(|()| node.read_exact(bytes)).unwrap();
        began.elapsed()
    };
    assert!(time_to_send(&mut [0]) >= STEP);
    order(weather("", "", r#""127.0.0.2": 50000"#));
    assert!(time_to_send(&mut [0; 25_000]) >= STEP);

    order(r#"{"close": "127.0.0.2"}"#.into());
    assert_eq!(TcpStream::connect(outside).unwrap_err().kind(), ErrorKind::ConnectionRefused);
    assert!(program.wait().unwrap().success());
}
