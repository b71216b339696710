# Bug 349: `kept` returned parcels that had been forgotten

A tester (a model) found it, and the fix of bug 234 had caused it. A stage forgot an earlier stage's parcels, kept others under
their name, and forgot those too. `kept` then returned the first ones.

**Cause.** The second `forget` found nothing more to hide, so the members took nothing to be hidden.

**Fix.** It also counts the parcels that an exchange has replaced while they were hidden.

**Test.** `parcels_stay_forgotten_when_those_that_replaced_them_are` in `crates/cli/tests/group/resumed.rs`.
