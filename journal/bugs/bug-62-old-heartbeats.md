# Bug 62: a dead writer's update committed seconds after its death

**How it showed.** A worker's link became slow little by little, and the worker was killed. Its updates went on appearing for 7 s. In another form,
cuts were slow, and a writer's ready line was taken when it woke from a pause of 2.8 s. The review of 25be620 found both.

**Cause.** The sequencer asked only whether a heartbeat had changed, and not how old it was. Its patience also stood still while cuts did.

**Fix.** The response to each ready line brings the sequencer's clock, and the next line bears that reading (`wire/heartbeat.rs`). A line whose reading
is over 1.5 s old is passed over. If the combiner has updates of that writer to decide, the writer is evicted at once. A writer that is alive loses nothing, since its next line says the same with a newer reading.
The age is by the sequencer's clock, so a line is also kept out after a pause that a hypervisor hides from the writer. But such a writer did not know that it was paused, and sent its update again: see [bug 93](bug-93-hidden-pause.md).

**Test.** The story `a_dead_writers_update_does_not_appear_late_behind_its_heartbeats`.

**Cost.** A writer whose round trip to the sequencer has grown to over 1.4 s can no longer commit. One of over 0.7 s could never begin a session. Their updates end at the
deadline, and the error now says that the link is too slow (`a_writer_whose_heartbeats_take_too_long_says_so`). The protocol has a new version.
