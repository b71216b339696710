# Restoring the old state before a map opens

**The problem.** Once cuts close without the laggards ([going round](going-round.md)), a change of map can no longer rest on the rule that every holder has every acknowledged update, in its tables or else in its inboxes.
A holder that is left out may lack a second's worth of cuts, and with partners it may never have been sent their entries. Its replica then counts as a copy, though the updates that it lacks are on two machines.
Two more crashes lose them. The story `what_a_member_has_missed_survives_the_crash_of_both_other_replicas` shows that when the rule is taken out.

This entry is about step 4 of design E, which is rules E5 to E7, and about E14, the salvage. [The design](../docs/design/recovery.md#where-members-may-lag) says how they work.

## The options

| Option | Verdict |
| --- | --- |
| Record the whole tail in etcd, and let a member that was away apply it from its inboxes. This was rule D6, before `e1a8a69e`. | It cannot work with partners, since the entries are in no inbox of that member, and the partners' copies go with the epoch. It also bounded the tail by etcd's 1.5 MiB. It was not brought back, even for the time between steps 2 and 4. |
| Have the coordinator carry the chunks to the new holders, as it carries images in a salvage. | Not built. At the customer's rate a lost member's second is about 850,000 entries and 110 MB of images, all through one machine and twice over. |
| Have each new holder fetch from the old ones, in parallel. | Chosen. The spares of one member are on several machines, and its shards' other holders are on nearly all. |
| Copy only the chunks, and no images. | The model says that two crashes then lose nothing. But it leaves condensing out: a spare that condenses drops its chunks, and relies on its images. So images are taken. |
| Two swaps, of which the first records the last cut. | It would work with three witnesses, and costs a further trip to etcd in every change. With five, three witnesses can commit the cut themselves, and usually have. |

**Step 4 cannot land before step 5.** The design lists five witnesses as a later step. But after one of three witnesses has crashed, a cut that only the sequencer had can no longer be put on three.
If it is applied all the same, and the next coordinator reaches only the third witness, a member has applied a cut that never happened. So both were switched on in one commit, with early closing.

## Where the code differs from the design

- **A member that cannot apply the tail is not left out.** The design says that it is. But a salvage takes all who are left, and a third witness cannot be spared, so the case has to be handled anyway.
  Such a member reports its replicas as followers, and counts as a holder that is left out and as a new one. That needed no change to the choice of members. `epochs.pml` has it as `BEHIND`, which passes in 7.0 million states, and loses an update if nobody copies for its sake.
- **A new holder that reaches none of its sources is left out.** Nothing else would end the wait, since a newcomer probes nobody, and the coordinator hears both ends.
- **Copies are kept for a last cut, not for a proposal.** The design gives each proposal its own, because a later one may find one more cut. If it finds the same, they are as good. The model had always done it so.
- **A copy is kept only if the member learns how that epoch ended.** A salvage may end it earlier, and use the cuts' numbers again.
- **The source goes by the coordinator's settled cut, and raises it only by its own floor.** I first had it use its own tail. But a later coordinator may store one more cut there in the middle of a copy, which moves the start, and with it the number of each chunk.
- **A record's image goes with the chunk whose cut is its stamp.** That sends each once, with no list of positions and no state at the source.
- **A calm member does not list its log in its answers to probes.** It has a stretch for each of its shards, which nobody needs until it is sealed.

## The salvage

Which shards are stranded used to follow from who was missing. Now it also depends on whether the survivors can apply the tail, and without three witnesses nobody tells them to try before the operator's order.
So the files, which are written first, could miss a shard that is then given up. Writing files for every shard that might fall short would mean all of them whenever the last cut is open.
The order therefore names the shards that it spares, and fails if one of those turns out to be stranded. The members stay as they are, so the next survey is right.

The design also wants the partners' changes in files. Those are edits with no record to apply them to, so they get a file of their own, which no command loads.

## What went wrong

- A salvage without three witnesses was given up for ever, in 1 of 720 seeds with laggards. It ends with the highest cut that anybody has applied. If a witness had stored the next, which named that one as settled, no tail had it any more, and the coordinator took an empty tail for an epoch with no cuts.
- The audit reported an update on two machines, twice. The third was a new spare that had crashed between its copy and the opening, and the audit did not look at copies that were waiting for their map.
- A member counted its own pauses towards the 200 ms for which it may lack entries. One that was only paused then lost its replicas' places, at the price of spares and another map.
- After an order had been turned down for a spared shard, the node said for one tick that there was nothing to salvage.

## Figures

**What a failover costs.** `scripts/failovers` on 12 nodes and two workers, all on four cores of a machine that was busy with other work, in a build with debug assertions. The load was `moves` on a million records, with a window of 1,024, and made 43,000 to 81,000 moves a second.
The two kinds of cluster took turns, three times each. These are the longest waits of any client, in milliseconds. No answer was wrong.

| Fault | Going round | With `--wait-for-all` |
| --- | --- | --- |
| A member is killed. | 383, 379, 445 | 415, 457, 422 |
| The sequencer is killed. | 410, 408, 460 | 414, 421, 438 |
| Both are killed. | 510, 475, 578 | 403, 507, 438 |
| The sequencer is frozen for 3 s. | 477, 377, 436 | 378, 528, 454 |
| A member is frozen for 3 s. | 1,234, 1,202, 1,189 | 371, 462, 392 |
| Both are frozen for 3 s. | 1,376, 1,307, 1,321 | 429, 409, 471 |

So applying and copying the tail cost no more than the runs differ, except perhaps 70 ms when two are killed. **A frozen member costs three times as much as it did.** That is not the change of map: such a member is now set aside after 1 s and not after 200 ms.
A move whose lock is on that member must wait for it meanwhile, until a lock is any two of three words (step 6). Before step 3 was switched on, the same fault took 1,192 ms.

This step gains no speed by itself. It is what lets steps 2 and 3 be switched on. The copies were not timed at a high rate, or between machines. Each new holder logs their size, as `copied the tail for the next map`.

**The simulator.** Seeds from 22,500,000,000 crash the coordinator, a source or a new holder while the tail is applied and copied. The first 60 have 39 such crashes and 1,087 copies.
Before step 3, 1,780 seeds of 8 to 16 machines showed only the faults above, and refused salvages that the audit had yet to learn of. Another 770 scripts were changed by hand, and passed: clusters of 13 to 24, logs of 4 and 32 KiB, and the faults of five earlier ranges among machines that go round.
