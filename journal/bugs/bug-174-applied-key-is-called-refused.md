# Bug 174: `apply` said "refused" for a key whose update had happened

A model that tested 1839ed06 found it, with members that raced for keys whose updates make their own conditions false.

**Cause.** The store names any condition that is false, and the ledger took the caller's as proof that its own had held.

**Fix.** After any refusal the entry is read again, and the update counts as refused only if that has not moved on. A
refusal costs one more read.

**Test.** `a_key_that_another_member_has_just_applied_is_never_called_refused` in `crates/cli/tests/group/keyed.rs`.
