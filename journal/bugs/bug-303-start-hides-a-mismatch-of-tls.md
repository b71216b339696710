# Bug 303: `farline start` hides a mismatch of TLS

A model that tested the fix of bug 160 found it. The node never joins, and `start` takes that for a power cut, with status 0.

**Fix.** `start` tries a link to the other nodes, and fails with their reason if they differ over TLS and none takes it. A new
machine does so before it has a seat in etcd. One that comes back does so while it waits, since etcd may need its member first.

**Failed tries.** An ordinary client waits for a map, which founders do not have. One that was given their addresses took over a
second to reach its verdict, and needed most of them to deny it.

**Test.** `a_machine_that_differs_over_tls_is_refused_whether_it_is_new_or_comes_back` in `crates/cli/tests/start.rs`.
