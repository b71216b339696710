//! For tests that stop their whole process, or count its threads.

use std::process::Command;
use std::time::Duration;

use crate::common::{run_again, this_test};

const VARIABLE: &str = "FARLINE_TEST_IS_ALONE";

/// Runs the test again in a process of its own, unless this is that one.
pub fn has_run_alone() -> bool {
    if std::env::var_os(VARIABLE).is_some() {
        return false;
    }
    let ended = run_again(&this_test()).env(VARIABLE, "1").output().unwrap();
    let [output, errors] = [&ended.stdout, &ended.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(ended.status.success() && output.contains(" 1 passed"), "{output}{errors}");
    true
}

/// Stops every thread of this process.
pub fn stop_for(time: Duration) {
    let script = format!("kill -STOP $PPID; sleep {}; kill -CONT $PPID", time.as_secs_f64());
    assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
}
