# Bug 173: `outcome` called a large keyed update committed when one piece had

A model that tested 1839ed06 found it. `apply` ended as unknown, `outcome` said that it had committed, and 16,384 of
300,000 additions had happened.

**Cause.** The first piece's error reached the caller with that piece's id. A late refusal also counted the ledger's two
conditions, and `claim` and the collective calls handed out the ids of inner updates.

**Fix.** The error is widened to the whole call, as a load's is since bug 187. `outcome` then fails with `Partial` if
only some pieces have happened. To raise `Partial` at once was the first idea, but the piece could then land after the
call had returned, with no way to wait for it. A late refusal is put in the caller's terms by a look at the ledger
(`farline/late_refusals.rs`). Inner ids are no longer handed out.

**Tests.** The first tests of `crates/cli/tests/group/keyed.rs`, which failed without the fix. The bug's script must
change: it does not expect `PartialError` from `outcome`, and stops there.
