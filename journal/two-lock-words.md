# A lock is any two of three words

**The problem.** Once cuts, posts and reads could go round a slow member, the lock was the last step that waited for one: the record's primary.
A worker that makes one large call at a time needs every primary in every call, so it went at the pace of the slowest machine.

## The options

Only the last was built. [The model](../model/going-round/locks.md) has the reasoning.

| Way | Why, or why not |
| --- | --- |
| Move a slow member's primaries | That takes a change of map, which voids every writer's batches. It cannot follow slowness that changes each second. |
| Ask all three replicas, and take the first two | It needs no rule for lateness, but triples the requests and the copies, and nearly every lock leaves a word to give back. |
| **Ask two, and the third if one is late or taken** | It doubles them. By calculation, with five slow machines of 64, the locks that wait fall from 7.8% to 1.4%. |

All writers leave the same replica out, unless another has lately been late. Rivals then meet at once, and the loser has nothing to give back.
A request is late when it has taken half as long again as the others of its wave, and its member is then asked last for 400 ms.

## What the model found

The first draft of the rules lost updates in several ways. These three shaped the code most.

- A word can now be won at a replica that is half way through an earlier change. The old code ranked a copy by its newest line, which prefers that torn copy. E11 ranks it by its oldest.
- An entry named only its writer, so a laggard that applied an old batch freed that writer's next hold. Under E12 a batch names the words.
- The combiner took its own old word at a laggard for a new win. To wait until the cut has settled is safe, but then it waits for a frozen replica. Under E13 each word goes by its own replica.

From reading came a fourth: the combiner would have evicted a writer whose word stayed for 800 ms at a laggard. That time now counts only at a replica that has applied the last closed cut.

## Numbers

**It was never timed by itself.** On 64 machines it ran together with few trios and with columns, once, for 15 s, on a draw that lost 15 to 18% of its time.

| Build | M moves/s | p50 / p99, ms | Queue, lock, post, commit, ms | Bytes a move |
| --- | --: | --- | --- | --: |
| `66a5396a` | 3.52 | 191 / 768 | 11, 20, 42, 134 | 907 |
| `89b1b640` | 3.19 | 188 / 1,200 | 93, 40, 46, 59 | 915 |
| With [overlapping cuts](overlapping-cuts.md) too | 4.40 | 132 / 499 | 28, 28, 42, 55 | 1,004 |

The wait for a lock did not fall there: it rose from 20 ms to 28 or 40. So **for `moves` these runs show no gain from two words.** That benchmark reserves its lock beside its read, and each of its moves needs only one lock.
The large calls, for which this was built, have no such pair of runs.

On one quiet machine, twelve calm nodes made 741 to 822 thousand moves a second with these changes and the later ones, against 809 to 840 before.
With members that stall for 300 ms they kept 71 to 74% of their rate, with the slowest 1% at 28 ms.

## Tests

Each of E10 to E13 has a story that must fail when the rule is taken out (`two_words.rs`, `combined_words.rs`, `closing_early.rs`). E10 to E12 are also taken out in the simulator, whose audit counts each hold's words.

Three older stories had one replica lag in order to show another rule. Two words go round that replica, so those stories no longer failed without their rules. They now have both replicas lag that a writer asks first.
