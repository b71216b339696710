# Bug 315: a node under systemd could leave no word for its successor

A model that tested the fix of bug 217 found it. The unit let the node write to no folder that it tries for such notes. So after an
orderly reboot of the last active machines, updates still waited for an operator.

**Fix.** The unit has a `CacheDirectory`, which the node already looked for. The tester's script passes with that variable set. The
unit itself has not been run under systemd.
`the_nodes_unit_has_a_folder_for_its_last_word` in `crates/cli/tests/start.rs` only reads the unit.
