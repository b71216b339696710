//! The settings of the systemd units that a real systemd has shown to be needed.

const NODE: &str = include_str!("../../../../deploy/systemd/farline-node.service");
const STOP: &str = include_str!("../../../../deploy/systemd/farline-stop.service");

fn setting<'a>(unit: &'a str, name: &str) -> Option<&'a str> {
    unit.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix('='))
}

#[test]
fn a_node_comes_back_after_a_signal_can_write_its_log_and_keeps_its_cache_private() {
    assert_eq!(setting(NODE, "RestartForceExitStatus"), Some("SIGTERM"));
    let log = setting(NODE, "RequiresMountsFor").unwrap();
    assert_eq!(setting(NODE, "ReadWritePaths"), Some(&*format!("-{log}")));
    assert_eq!([NODE, STOP].map(|unit| setting(unit, "CacheDirectoryMode")), [Some("0700"); 2]);
}
