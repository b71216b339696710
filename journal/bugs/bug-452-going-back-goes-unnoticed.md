# Bug 452: after the cluster had gone back, `check` still succeeded, and a pool never read a snapshot again

A tester (a model) found both in acc21263.

**Causes.** A member's thread took `WentBack` for an outage, and tried again for ever. And unpickled snapshots shared a client by the cluster's number, which a salvage keeps.

**Fix.** The thread ends, and `check` fails with `WentBack`. Its `lost` is always true, since `check` has no client, and `join` gives the client's own answer.
Snapshots share a client only within one history.

**Tests.** `a_member_that_only_computes_learns_of_a_power_cut`, and `test_copies_of_snapshots_of_two_histories_share_no_client`.
