# Bug 226: the schedule removed the checkpoint that a table was being restored from

A model that tested 1839ed06 found it.

**How it showed.** `restore --table` took longer than the schedule's interval and a minute. Scheduled checkpoints began again, and replaced the last good copy under it.

**Cause.** A hold on the schedule lapses, in case its command was killed, and a living command never renewed it.

**Fix.** A thread of the command renews the hold every 15 s, on the members that are active then.

**Test.** `a_long_restore_holds_the_schedule_back_to_its_end` in `crates/cli/tests/checkpoints/scheduled.rs`. Its first form waited in the stage of loading, and failed for another reason: the command took its own wait for a disk that had stopped. It now waits before that stage, and without the fix the manifest had gone.

**Cost.** One thread, and one short connection every 15 s of a long command.
