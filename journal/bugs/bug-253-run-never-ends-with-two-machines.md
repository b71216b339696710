# Bug 253: `join` waited for ever while the cluster took no change

A model that tested 1839ed06 saw it once, and another showed it with two machines left.

**Cause.** `join` learnt of an outage only by its own reads, which succeeded. The member's thread tried its updates
again without end.

**Fix.** The thread notes for how long all its steps have failed, and `join` times out when that passes the client's
timeout. The thread also tries again to connect, where one failure had ended the member. A step of the thread takes up
to 6 s, so `join` can end up to two such steps after its timeout.

**Test.** `test_run_ends_if_the_cluster_serves_reads_but_takes_no_change` in `bindings/python/tests/test_group.py`.
