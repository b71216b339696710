# Bug 168: `start --join` succeeded without joining, and ignored the secret that it was given

A model that tested 1839ed06 found it.

**How it showed.** A machine that had founded a second cluster by mistake was told to join the first, with the right secret. It started the second again, with exit status 0.

**Cause.** Standard input was read only if there was no secret yet, and the named cluster was not tested if the secret was as before.

**Fix.** A different secret on standard input is refused, with what to remove. A `--join` that differs from the last one must be [identified](bug-155-name-reaches-another-cluster.md).
The same holds while a supervisor runs, and a new `--name` for a used `--data` is refused too. Both were among the finder's leads.
A model that tested this fix found that it missed two clusters in different etcds of the user's own. Their names must now have an endpoint in common, which `a_running_machine_does_not_claim_to_have_joined_a_cluster_in_another_etcd` shows.

A machine that has a secret reads its input only if that has a secret's length. Reading it always would hang on a pipe that nobody closes, and would swallow the rest of a script.

**Test.** `a_machine_joins_the_cluster_that_is_named_or_says_why_not` in `cli/tests/start/names.rs`.

**Cost.** A `--join` whose input is open and silent waits 0.3 s.
