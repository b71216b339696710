# Bug 414: a stop gave the logs up for a checkpoint with one or two copies

Found by a tester of acc21263, on real processes.

**How it showed.** With one node silent, `stop --checkpoint`, a stop of `farline up`, or a plain stop soon after a start left only a short checkpoint. The loss of one or two disks then lost confirmed records. Dropped tables could also return.

**Cause.** The fix of bug 409 had two exceptions, and took `durable: None` for logs with nothing in them. A checkpoint of an unchanged cluster also passed for later than the logs, since a history's first cut counts as a change.

**Fix.** Only a checkpoint with three copies replaces the logs (P19 of [the rules](../rules-of-disks.md)). The state that a recovery has kept counts as that of its history's first cut. `farline up` and a plain `restore` now prefer a stop's later checkpoint, as the supervisors did.

**Test.** [The tests on real processes](../testing-the-rules-of-disks.md), and `a_stop_before_anything_is_durable_anew_leaves_no_vacancy` in `stories/cluster/redo/verdicts.rs`.

**Cost.** After a short stop, the next start needs every disk or an operator, also under `farline up` and after `--checkpoint`.
