//! The evidence that a client was paused, which alone allows the error `Paused`.

use std::thread;
use std::time::Duration;

use crate::recording::{ABSENCE_MIN_NS, Clock, Event, NOTABLE_NS, Recorder};

/// Notes when the whole process stood still, which no wait inside the client can cause.
pub fn watch(recorder: &Recorder, clock: Clock, mut goes_on: impl FnMut() -> bool) {
    let mut last = clock.now();
    loop {
        thread::sleep(Duration::from_millis(10));
        let span = clock.since(last);
        if span.to - span.from > NOTABLE_NS {
            recorder.note(&Event::Frozen(span));
        } else if span.to - span.from > ABSENCE_MIN_NS {
            // It is too short to excuse a wait.
            recorder.note(&Event::Away(span));
        }
        last = span.to;
        recorder.flush();
        if !goes_on() {
            break;
        }
    }
}
