# Bug 184: `apply` refused 100,000 changes to bounded counters

A model that tested 1839ed06 found it. More than 65,536 conditions in a large update were refused too.

**Cause.** Only the whole length decided whether an update was cut, and all conditions went in the first piece.

**Fix.** The limit on bounded counters counts too. Conditions that do not fit in the first piece are tested before it,
in steps of their own.

**Test.** `an_update_may_have_any_number_of_conditions_and_of_changes_to_bounded_counters` in
`crates/cli/tests/group/keyed.rs`.
