# Going round slow machines

From eight machines on, cuts close without the members that lag, and any three of five witnesses do. This entry has the plan for that, [what was built](#what-was-built), and what each part gains.
[The rules](../model/going-round/rules.md) are modelled, and a missing post [is an error](missing-posts.md).

**The problem.** Among 64 shared machines four or five are slow at any moment, and every batch, cut and large call waits for the last of them. 3f631199 made 1.0 million moves a second there, with a p99 of 2.2 s,
on machines that were two thirds idle. The design's bare messages carried 8.4 to 9.0 million at a p99 of 167 ms, where those of the present protocol carried 1.6 to 2.8.

## What the models found

The design had left two things unmodelled. Both are now switches of `epochs.pml`, whose [page](../model/going-round/README.md#crossing-eight-machines-and-drains) has each counter-example.

**Crossing eight machines.** The design says that an epoch's own F governs its seal. That is needed in both directions, and it is not enough:

- Step 4 says that etcd holds no tail. But a member that has trailed since a *small* epoch has that epoch's last cut only in its inbox, and no log has it. If a later, larger map drops that `Ending`, two crashes leave no map that can open.
  So `Ending` and `followed_by` must stay, and be carried through maps of every size.
- E7 takes away C4's second sentence. That holds for each epoch, not for the cluster: a holder of a small epoch still counts as having its last cut, and a holder of a large one does not, even when a small map is what it opens.
- So both ways of ending an epoch stay in the code for good. E6 cannot serve for both, since a calm small cluster has logged nothing to copy, and has no three witnesses left after a crash.

**A drained partner.** It is safe, if the node ends only when a map without it has opened. A partner need hold no shard and no log, so nothing else shows that it is needed. To end at the seal is too early as well.
I had expected the missing `Ending` to show as a lost update. It shows first as a map that never opens, since the coordinator sees the gap.

**Five witnesses and three.** `crossing.pml` has the change between them, and the lease across it. It was written just after the code, not before. It found nothing that the design lacked, and shows that its two unmodelled clauses on the lease are both needed.

Not modelled: what a salvage at the crossing keeps.

## The simulator's clusters of 8 to 16

Seeds from 20,000,000,000 have these faults. `tests/sizeable.rs` fails if one of them stops happening.

| Fault | How |
| --- | --- |
| A late post | Only its own queue waits, by up to 1.5 s. |
| A torn or dropped post | Some of its lines land, or none, and its link is reset. |
| A post that vanishes | It is confirmed, and its heading is not there. The node counts as having failed. |
| A crash during a change of map | One or two nodes, at one of eight steps from the claim of an epoch to the new map's first cut. |
| Crossing eight | By drains and new machines, one by one or all at once, and by failures. |

## Step 2: cuts close without the laggards

This was the plan, from reading `e1a8a69e` and what has changed since. A trial revert merged 69 of its 88 files and left 30 conflicts in 19, and the applier has changed again since.
So port it rule by rule, with F held at 0 until the last commit. Every commit before that can then pass the present tests.

| Rule | What it says | Where |
| --- | --- | --- |
| D1 | A cut closes before it settles only if it has nothing but batches, outcomes, joins and evictions, is not its epoch's first, and the unsettled cuts stay within a bound. | `Spreading`, `Applying`, `Tree` |
| D2 | A replica's answer is used only if its `applied`, read before its slots, has reached the state that is read. | `client/read/round/`, `node/arbiter/lookups.rs` |
| D3 | A node that comes to serve a shard raises its recent horizon. | It has stayed, in C7. |
| D4 | An update is refused without its lock only on a version from a replica that had every cut which had closed at the hand-over. | `client/commit/waves.rs`, and `floors.rs` and `closed_bound.rs`, which went |
| D5 | A place in an inbox is used again only when its cut has settled. | `wire/occupancy.rs`, and a third word of the acknowledgement |
| D6 | Every active member keeps its unsettled cuts, and an epoch ends with that tail. Step 4 replaces this. | `Latest` becomes `Tail` again; `Ending`, `Sealed`, `Settle` |
| D7 | A salvage with no witness trusts its last cut only if it seals more than F active members. E14 replaces this. | `Map::has_every_cut` |
| D8 | Joins, stale locks, the log's floors and the combiner's freed locks go by settling. | `node/sequencer/mod.rs`, `map/survey.rs`, `node/combiner/` |

The order: `Cut::settled` and the tail (D6); places and the rest of settling (D5, D8); readers and refusals (D2, D4); salvage (D7); and last F and D1.

### Traps

1. **F is not `laggards_max`.** That function stayed, for reads, and begins at five machines. F begins at eight, and is 0 under `--wait-for-all`, which the map has to record.
2. **The old closing did not need a replica of every shard.** Design E does. Count it for each shard, and remember that spares apply cuts too.
3. **It reopens bugs 191 and 17** wherever F is above 0. The simulator has clusters of eight and more in its older ranges too, among them those that end in a salvage. They must be founded with F at 0, so that `audit_copies` stays as it is. Only the new range gets a new audit.
4. **`audit_copies` forgives a holder only across the end of an epoch.** A laggard within an epoch has the update only in its inbox, which that audit cannot read.
5. **`Applier::store` takes the next cut's coming for news that the last has closed,** and acknowledges the local writers. That stays true, but a laggard must not acknowledge a cut that it has yet to apply, nor say that it has settled.
6. **`last_safe_cut` is the cut before the latest.** With a tail it is the last settled one. Followers that trail are fed by it.
7. **`Posted::leave_ruling` runs when a cut is stored,** and goes by the applied metadata. At a laggard that may not know the writer yet.
8. **New events need a verdict under D1.** `RulingsTaken` and `UnchangedSince` come with ordinary batches, so if they are not allowed, cuts with rulings or followers never close early. `PinSlots` and `Leap` must settle first. `can_take_after` has to follow all that is allowed.
9. **The count of posts is checked against the applied metadata,** so a laggard can gather only its next cut, and cannot plan further ahead. It replaces `Posted::is_overwritten`. A member that lacks a post must still store later cuts, or it cannot be a witness.
10. **The rooms for recipients go by closing, and rightly,** since only the sequencer reads them. The cells and places must go by settling. `discard_excess` says that nobody uses a place before its cut has closed, and will need settling too.
11. **The arbiter never reads `applied`.** At a lagging replica its bounds would go wrong in silence.
12. **`Foresight` assumes that every member knows every record** when the sequencer asks. D1 keeps that true for tables, but a lagging spare may not know a writer.
13. **C12's lease waits for every active member.** One laggard of 5 s would stop all reads. So lag needs its bound of about a second, and the detector has to judge by lag, since `Gauge` times one request.
14. **Thirty-two places may not last a second.** A writer whose places are full waits for the worst laggard again.
15. **An idle writer is evicted after 800 ms, and its join waits for settling.** A worker that computes between calls would meet the worst laggard each time.
16. **Locks are freed only by the primary's applier,** so a lagging primary holds up its records' next updates until step 6. To meet one's own acknowledged lock there is no conflict.
17. **The tail goes to etcd until step 4,** with a count of posts in each cut. `room_for_a_cut` bounds one cut, and must bound them all.
18. **An epoch that crosses eight ends by its own F,** and the endings of small epochs outlast large ones, as above.
19. **Any change to the traffic draws every seed's run anew.** The saved scripts are held to 5 s even outside the envelope, and [one of them](missing-posts.md) fails about one draw in a hundred.
20. **By itself it gains little.** The bare messages went from 2.9 and 5.0 million moves a second to 3.5 and 6.5, with the p99 still at 1.1 s. The p99 falls only with step 3.

Three more belong to step 3. Replay frees every lock and saves no recent version, so fetched entries must go to `Plan`. A partner must filter a batch for the member that asks, or that reads 21 times its share.
And a slow machine is short of packets, so writers must stop posting to it, not merely stop waiting.

## What was built

D6 and D7 never came back, since step 4 was ready in time. The rest follows the plan, with these choices.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who says `--wait-for-all`? | Each founder, in its `Member`. The first map takes it from them, so a restore that founds a cluster needs no word of its own. | A field of the configuration store. Founders that are added by another founder would not have set it. |
| How does a laggard check the cuts that it stores? | Only the first against the metadata, and each later one when its turn comes. | `can_take_after`, as before. It goes through the whole tail for each cut, which is quadratic just while a member catches up, and it had to know every event. |
| Do pins hold the cuts up? | No. Only their callers wait for settling, as those of joins do. | To settle first. One long read would then stop all updates for as long as a member lags. |
| Which load counts until settling? | The writer's share of the cluster's, which bounds memory. | Its window too, as before. That is sized for one trip, so a writer would stop at the first laggard. |
| Places for a second? | 96 further ones, used only while the usual one is taken, and 16 ms between batches beyond 64. They cost 293 GiB of addresses. | 128 for all, which has every cluster touch four times the memory. The lowest free place, which a partner's copies could not find without a heading. |
| An idle writer? | It goes on with heartbeats for a minute, so nothing changes on the sequencer, and a dead one still goes after 800 ms. | A longer patience for writers that have said they are idle. One may take a lock just after saying so, and dead ones would keep their ids. |
| Which five witnesses? | The holders of one shard as before, and two more that the map names. | Five that are free of any shard. The choice of the sequencer would have had to be written again. |

**When is a member set aside?** It took three tries.

1. *When one response is a second late.* That let a member stay whose every response took 900 ms. A change of map takes five or more trips to each member, so one crash would have missed the 5 s.
2. *When it has given no prompt response for a second,* where prompt is within 200 ms. That covers silence, a growing lag and steady slowness in one rule.
   But on 64 machines a member that was frozen at peak then held every worker up for 1.65 to 2.2 s, since its shards' locks wait for it.
3. *That, or after 450 ms of silence.* The 450 ms can go once locks no longer wait for one replica.

**Two things that the plan missed.** A new replica refused slots only from its very next cut, so one that lagged could copy cuts which a salvage might lose.
And the arbiter's one request to each replica has the values of many batches. Once slow members were no longer set aside, each of them held all those up, so it now asks the next replica. That has not been timed on many machines.

**Trap 2 costs more than F suggests.** Among 64 machines with 1,024 shards, five laggards hold all the replicas of some shard one time in five, and eight do so three times in four. So a cut waits for about the seventh slowest, not the twenty-second. This is arithmetic.

### What each part gains

These are from `bench moves --records 1000000 --workers 2 --window 1024 --seconds 8`, on 12 nodes that share four cores, under TLS and in the development profile. One node after another, but never the sequencer, stands still for 300 ms of every 400.
Each row is three runs in turn with the others, with every answer checked. Other work kept the machine busy, so compare each run with its own calm rate.

| | Calm, thousand moves/s | Share of that kept | Move p99, ms | Read p99, ms | New maps |
| --- | --- | --- | --- | --- | --- |
| *Before batches went round:* waiting for all | 107, 99, 102 | 14, 32, 22% | 373 to 390 | 14 to 306 | 13 to 36 |
| Steps 2, 4 and 5 | 87, 106, 128 | 29, 26, 21% | 323 to 336 | 13 to 17 | 0 |
| *With step 3, on a busier machine:* waiting for all | 71, 66, 73 | 12, 18, 12% | 396 to 822 | 308 to 315 | 12 to 21 |
| Steps 2 to 5 | 55, 56, 56 | 58, 77, 85% | 292 to 298 | 25 to 46 | 0 |
| The same, but every cut settles before it closes | 39, 51, 62 | 26, 25, 17% | 361 to 386 | 29 to 45 | 0 |
| The same, but with three witnesses | 36, 58, 68 | 85, 64, 62% | 325 to 344 | 300 | 0 |
| The same, but with 32 places | 37, 55, 77 | 74, 53, 41% | 313 to 317 | 22 to 33 | 0 |
| Steps 2 to 5 again, with the limit of 450 ms, by themselves | 68, 84, 65 | 76, 63, 76% | 289 to 298 | 19 to 25 | 0 |

- Step 2 without step 3 ends the changes of map, and gains no moves, as trap 20 said. With step 3 it triples them.
- Five witnesses take the reads' p99 from 300 ms to about 35. What they add to the rate is within the noise.
- The further places seem to be worth a sixth of the calm rate, but the runs overlap.
- The moves' p99 is still a whole stall, since one lock in twelve has its primary there. That is for step 6.
- Two of the calm runs with five witnesses had one new map each, for a reason that was not looked into.
- **Calm machines pay.** In six short runs each, in turn, going round made 44,500 moves a second and waiting for all 51,000. It sent 16% more bytes, and its appliers also write the log.
