# Bug 273: an early start of the old release blocked an upgrade

A model that tested the operator's tools found it. If a machine was started before it had been upgraded, every start of the new release failed with "wrong version". A build took over only from a `vacancy`, which the first founder removes.

A build now also takes over from a value that has a stop's bequest and no map. Its founders hold no records. The cost is that four more fields must keep their names.

`so_it_does_once_a_node_of_that_release_has_started_and_founded_nothing` in `crates/cli/tests/checkpoints/formats.rs` failed without the fix.
