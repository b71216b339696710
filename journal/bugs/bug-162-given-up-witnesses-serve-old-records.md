# Bug 162: after a mistaken `--confirm-ended`, the nodes that were given up served old records

The manual admitted it as a limit, and a model that reviewed the design of 1839ed06 saw how to narrow it.

**How it showed.** The three witnesses of six nodes were cut off with one client. The operator gave them up, and the other side changed the records that it had kept. The client went on reading their old values.

**Cause.** Only a seal stopped an epoch's reads, and a salvage without any witness seals none.

**Fix.** Rule C12. Each active member grants a lease of 5 s by answering a probe, and the sequencer lets no read begin beyond the shortest of those. It publishes that as R13's moment, so it holds while the sequencer is stopped too.
A member that gives up all the witnesses waits until 5 s after its last answer. The same lease ends the reads of witnesses that a forced restore has given up, though the restore does not wait for it.

**Test.** `witnesses_that_were_given_up_serve_no_read_once_the_others_have_gone_on` in `stories/cluster/mistaken_salvages.rs` fails without C12.

**That was not enough.** A model that tested the fix was still told that a condition was false. A refusal under the record's lock needed only the witnesses' answers (L5). It now needs their lease too, or else waits for its cut.
`no_refusal_comes_from_witnesses_whose_lease_has_run_out` shows it.

**Cost.**

- If an active member is silent and no map can follow, reads now stop after 5 s even though no update is under way. That is so when etcd is down too, and after a third crash.
  `reads_go_on_while_a_cut_with_no_update_is_held_up` required reads in just that case for 10 s. Its witnesses see what those of this bug see, so the two cannot both hold. It now holds the cut up for 10 s while the members answer probes, and for 4 s more while they do not.
- With four active machines or more, the sequencer publishes a moment even if there is no writer. So reads wait while its thread stands still for over 0.4 s, as they already did beside a writer.
- A salvage that is ordered within 5 s of the fault waits for the rest of those.

**What no store can fix.** Take one history in which the other nodes have crashed, and one in which they have gone on at an operator's false word. The nodes that were given up, and that reach no etcd, get the same messages in both.
So they can stop in the second only where they may stop in the first. They may not if all the active members are among them, since a healthy cluster serves without etcd. That leaves a salvage from members that trail, a restore on other machines,
and the witnesses of a map of one or two machines.

After a false `repair --confirm-ended`, the updates are on machines that the survivors cannot reach, and the only record of that was in the etcd that forgot it. To refuse the command would leave no way on when the word is true.
