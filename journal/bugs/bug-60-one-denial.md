# Bug 60: a new client gave up at the first denial

**How it showed.** Another program had the port of a node that had crashed, or a bit of a handshake flipped. A client that tried that address first failed
at once, though the other nodes served. The review of 25be620 found it.

**Cause.** Any one denial failed the connect.

**Fix.** A client goes on to the next address at once (`crates/protocol/src/client/first_contact.rs`). It gives up before its deadline only when every
address has failed twice in a row, and most of them with a denial. An error at the deadline quotes a denial too, if there was one.

**Tests.** `crates/protocol/tests/stories/first_contact.rs`. The older agent that a test in `crates/cli/tests/versions.rs` imitates now refuses every call, and not only the first.

**Cost.** A wrong secret takes two handshakes with each node to report, about 6 s if a machine is silent, and the whole timeout if half of the nodes are down.
