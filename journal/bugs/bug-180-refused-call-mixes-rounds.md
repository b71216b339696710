# Bug 180: a collective call that was refused for its argument left the generation standing

A model that tested 1839ed06 found it. The other member was given the sums of two different rounds.

**Cause.** Python, C, `commit` and `forget` checked their arguments outside the code that ends the generation.

**Fix.** Every failure of a collective call now ends it, in all three languages. The steps of one exchange must also be
kept under one name.

**Tests.** `bindings/python/tests/test_group.py`, `bindings/c/tests/fence.c`, and `bad_input_is_refused` in
`crates/cli/tests/group/calls.rs`. That and Python's test of bad input went on after such a refusal, and now join again
first.
