# Bug 91: a worker waited for 1 s for a paused node that had been set aside

The check against the promises found it, and 25be620 has it too. It is far inside the 5 s.

**How it showed.** A worker on the shared route went through a node on another machine, which was then paused. The map changed after 0.2 s, and the worker waited for 1.05 s. On the direct route it waits for 0.4 s at most.
The audit's `trail-and-return` showed it when one of its workers had picked that node, in about one run of four.

**Cause.** The worker did hear of the new map, and chose another relay. But its new requests had to wait behind those that the old relay owed, and that was given 1 s to answer them.

**Fix.** A relay on another machine is left as soon as the map says that its node trails (`crates/transport/src/endpoint/mod.rs`). What it owed fails, and is sent again.

**Test.** `a_borrowed_relay_is_not_waited_for_once_its_node_has_been_set_aside` in `crates/transport/tests/transport/relay.rs`.

**Cost.** Such a worker then goes direct for 3 s, as after any failure of a relay. No format changed.

**What stays.** The workers on the paused node's own machine still give its relay 1 s. They cannot tell a pause of that process from a machine that is short of cores, which would get worse if each of them opened links of its own.
