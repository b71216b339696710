# A second look for each post, and a failover among 2,000 clients

**The problem.** With design E in, `many_clients::the_sequencer_freezes_and_another_node_crashes` waited 5.3 s. It has five nodes, so nothing of E should have touched it.

**How we knew that it was new.** The test ran 24 times with each build, in turn, on four cores each.

| Build | Median of the longest waits, s | Runs over 5 s |
| --- | --: | --- |
| `072db184` | 3.5 | 1, of 5.1 s |
| With design E | 3.9 | 4, of 6.3 to 6.5 s |

**The cause.** The profiles were alike but for `Posted::find`, which had doubled, to a fifth of the nodes' own threads. A spare looks for each writer's next batch every 4 ms, nearly always in vain, and each look misses the cache.
With the further places it looked twice, even where F is 0 and nobody uses those. Now it looks only in the rows that are in use, and fetches all the cells first.

| Build | Median, s | Runs over 5 s |
| --- | --: | --- |
| `072db184`, 12 runs | 3.1 | None |
| With the fix, 12 runs in turn with those | 2.7 | 1, of 6.1 s |
| With the fix, 24 more | 2.6 | None |

**What is left.** About one run in 36 still misses, as one in 36 did before. The logs of a bad run show why the misses cluster near 6 s. On full cores, a thousand writers join and are evicted as silent before they have heard of it,
once in each 1.1 s, until the frozen member is replaced at 5 s. That is the [known issue](../docs/known-issues.md#thousands-of-clients-that-fill-the-nodes-cores-can-wait-for-over-5-s) of thousands of clients.
Its cure is a rule for admitting writers no faster than they are heard, and not less work for the spare. The test is unchanged.
