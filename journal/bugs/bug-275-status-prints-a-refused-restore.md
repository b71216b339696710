# Bug 275: `start` and `status` printed a restore that was always refused

A model that tested the fix of bug 146 found it. After a stop with no tables, both offered the checkpoint of the dropped ones, since they went by the disks alone. They and `up` now ask the store first, which costs one read in an empty cluster.

The test of [bug 270](bug-270-hiccup-brings-dropped-tables-back.md) shows it for `status`. With a new store the command is still printed, and its refusal names the choice.
