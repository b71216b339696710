# Two checkpoints with the same cut removed each other

Found by a tester.

**How it showed.** With only two machines left, two checkpoints overlapped. Both were reported as confirmed, and neither was on any disk.

**Cause.** An epoch that makes no cuts gives all its checkpoints the same cut, and each took the other for earlier.

**Fix.** `StateId::precedes` ranks them by cut, epoch and time, so that no two precede each other. It came with the fix of [bug 8](bug-08-restore-trusts-clock.md).

**Test.** `of_two_checkpoints_with_the_same_cut_only_the_later_removes_the_other` in `crates/cli/tests/checkpoints/overlapping.rs`.

**Cost.** None.
