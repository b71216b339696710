# Bug 61: a link that took no responses could cost its node any amount of memory

**How it showed.** A faulty client with the secret asked 3,000 times for the description of a cluster with a wide table, and read nothing. The node grew by
600 MiB. The review of 25be620 found it.

**Cause.** The agent stopped reading a link when responses had piled up, but added those of the RPCs that it had taken by then without limit.

**Fix.** Once responses to RPCs make up 8 MiB of what a link has not taken, further ones of over 1 KiB are replaced by a short fault
(`crates/transport/src/agent/server.rs`). The caller treats that as it does a broken link. Closing the link would also have cost it its probes and its queues.

**Test.** `the_long_responses_to_calls_are_not_kept_for_a_link_that_takes_none` in `crates/transport/tests/transport/exhaustion.rs`. The review's script makes
its own handshake, which [bug 58](bug-58-proof-passed-on.md) changed, so it cannot run as it is: the node denies it, and it ends with a traceback and status 1.
With the new proof and checksums put in, and the same load and limit, it finds that the node grows by 9 MiB.

**Cost.** A caller with over 8 MiB of responses outstanding on one slow link may have to ask again. No format changed.
