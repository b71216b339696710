# Bug 314: `farline_group_run` collided with a pool's threads

A tester (a model) found it. A program in C had all its calls under one mutex. After a change, an old job got `FARLINE_INVALID`
and not `FARLINE_GROUP_CHANGED`.

**Cause.** The run joins, closes and leaves outside the program's mutex, and every call only tried the client's lock.

**Fix.** The run's own calls wait for the lock, and a call that meets one of them waits too (`bindings/c/src/turn.rs`). The same
tester saw by reading that a barrier or a close which was refused for an argument left the generation standing. Both now end it.

**Test.** `bindings/c/tests/fence.c`.
