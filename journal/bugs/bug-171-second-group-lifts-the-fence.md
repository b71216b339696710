# Bug 171: a second group on a client lifted the first one's fence

A model that tested 1839ed06 found it. A member looked at another group in a `with` block, was lost, and on waking
overwrote the final result.

**Cause.** A client has one guard, which any group's `join` replaced and any group's `leave` cleared.

**Fix.** The client knows which member has set its guard (`group/hold.rs`), and only that one lifts it. `join` refuses a
client that another member holds, unless that has left, failed or been dropped, or its group has been removed. A group's
calls refuse any client but the one that joined. Several guards on one client were considered. The engine has one for
each update, and an inner `run` would start again for ever on the outer group's change.

**Tests.** `another_group_neither_lifts_nor_replaces_the_fence` in `crates/cli/tests/group/fence.rs` and
`bindings/python/tests/test_fence.py`, and `bindings/c/tests/fence.c`.

**Cost.** An inner group needs a client of its own.
