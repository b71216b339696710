# Bug 398: a recovery waited for ever for a disk that it was told to do without

Found by a tester of [power cuts](../coming-back.md).

**How it showed.** A disk hung after it had been read. `recover --without` then waited for its seal.

**Cause.** Only a disk that had never been read was excused.

**Fix.** A disk that the operator has named is excused after 5 s.

**Test.** `an_operator_can_do_without_a_disk_that_hangs_after_it_has_been_read` in `crates/protocol/tests/stories/cluster/redo/coming_back.rs`.
