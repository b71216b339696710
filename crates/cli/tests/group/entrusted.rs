//! The tests of the fence once more, with members that entrust their operations to stewards.

use std::process::Command;

use farline::{ROUTE_VARIABLE, STEWARD_VARIABLE};

#[test]
fn the_stewards_keep_the_fence() {
    let ended = Command::new(std::env::current_exe().unwrap())
        .args(["fence::", "a_silent_member_is_fenced", "--test-threads=2"])
        .envs([(STEWARD_VARIABLE, "always"), (ROUTE_VARIABLE, "shared")])
        .output()
        .unwrap();
    let output = String::from_utf8_lossy(&ended.stdout);
    assert!(ended.status.success() && !output.contains(" 0 passed"), "{output}");
}
