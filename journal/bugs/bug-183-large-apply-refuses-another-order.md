# Bug 183: a large `apply` refused the same additions in another order

A model that tested 1839ed06 found it. The update stayed half done.

**Cause.** The fingerprint depended on the order of the changes within a record.

**Fix.** It is now taken over the changes with those that commute sorted. They are still carried out as given, so floats
round as before, unless one record takes several pieces. An update that 1839ed06 left half done is known by its old
fingerprint.

**Tests.** `a_large_update_is_completed_by_the_same_additions_in_another_order` in `crates/cli/tests/group/keyed.rs`,
and `released.rs`.

**Cost.** Cutting a large update takes one more copy of its changes.
