# Bug 128: in Python, updates that waited for room held up those of healthy shards

A developer found it, in following a doubt about [bug 69](bug-69-log-fills-in-rebuild.md#a-full-spare-stopped-every-shard) on real processes.

**How it showed.** With 16,384 updates parked for closed shards, an array of updates to open shards waited until those had timed out. Single updates went on.

**Cause.** Python feeds arrays in through a window of 16,384 operations, and parked updates counted towards that.

**Fix.** Up to 524,288 parked updates are left out of the count.

**Test.** `test_updates_that_wait_for_room_keep_no_others_out_of_the_window` in `bindings/python/tests/test_faults.py`.

**Cost.** The parked updates take the client's memory, and are all free to go once their shards open.

**What stays.** Beyond that number arrays wait again. In Rust and C, parked updates count towards the 1,048,576 operations that a client may have in flight, beyond which a submission is refused at once.

**A second doubt** was whether a spare's log exceeds 2.25 times `--log`. With `--log 1MiB`, bursts of 16,000 updates and a pause of each survivor in turn, the most that was seen was 1.43 times on four nodes, and 1.8 on six.
A log is found full only after the batches that filled it, so a larger burst could overshoot a tiny budget by more. That was not tried.

**Checked by a tester who did not write it.** With 500,000 and 1.2 million parked updates the counts were exact, and no other array took over 1.7 s.
