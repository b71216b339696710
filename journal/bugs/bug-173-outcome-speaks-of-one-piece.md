# Bug 173: `outcome` called a large keyed update committed when one piece had

A model that tested 1839ed06 found it. `apply` ended as unknown, `outcome` said that it had committed, and 16,384 of
300,000 additions had happened.

**Cause.** The first piece's error reached the caller with that piece's id. A late refusal also counted the ledger's two
conditions, and `claim` and the collective calls handed out the ids of inner updates.

**Fix.** The error is widened to the whole call, as a load's is since bug 187. If only some pieces have happened,
`outcome` sends the rest, under the call's own handover and guard, and then answers (`farline/late_answers.rs`). A late
refusal is put in the caller's terms by a look at the ledger. Inner ids are no longer handed out.

To raise `Partial` at once was the first idea, but the piece could then land after the call had returned. The first
build had `outcome` fail with `Partial`. That broke the bug's script, and so any program that takes `Unknown` for all or
nothing, as the manual says.

**Tests.** The first tests of `crates/cli/tests/group/keyed.rs`.

**Cost.** The client keeps a copy of such an update until it is asked, the update is completed, or the member joins
again or leaves.
