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

**What was left.** About one run in 36 still missed, as one in 36 did before. The logs of a bad run have a thousand writers evicted as silent in each second, and the misses end when the frozen member is replaced at 5 s.
So the guess was that writers must be admitted no faster than they are heard. That was wrong.

## The misses were queues for a lock of the kernel

Two busy loops in a session of their own take up to half of the four cores, and make about half of the runs miss. Each client then recorded its responses, and its thread's times from `schedstat`.

- The slowest updates had one gap of 2 to 4 s, in which the client was never driven. Over their 4.9 s they had run for 3 ms, waited 1.1 s for a core, and slept for the rest. The evictions had nearly ceased meanwhile.
- The first guess was the growth of the table of descriptors, which waits for RCU. Samples of `wchan` showed that only twice, and before the fault. They showed up to 8% of all threads in `mprotect`.
- glibc grows a thread's heap by `mprotect`, by just what is needed, under the process's `mmap_lock`. The callers were the buffers of new links and the decoding of the new map. Each heir of that lock first waits for a core behind 500 threads, so ten of them take seconds.

A client now allocates and frees 2 MiB when it connects. glibc keeps those pages writable, so the heap grows again without the kernel. These are the longest waits in seconds, with the busy loops, and each pair in turn.

| Change | With it | Without it |
| --- | --- | --- |
| `MALLOC_TOP_PAD_=8000000`, as a trial of the cause | 4.2, 4.4, 2.8, 2.1, 1.6 | 5.3, 7.1, 4.9, 3.6, 2.5 |
| Growing the heap ahead | 3.8, 3.8, 4.1, 5.2, 3.9, 2.6 | 6.5, 7.6, 3.4, 7.5, 4.0, 2.3 |

No thread was seen in `mprotect` after that. A library must not call `mallopt`, which would change the whole program's allocator. The test is unchanged.

**What is left.** One of the six still missed. Its slowest clients had waited 2.3 s for a core, and slept in a futex, which is probably the lock of a heap that two threads share.
How often the test now misses without the busy loops is not known, since that takes hundreds of runs. It stays a [known issue](../docs/known-issues.md#thousands-of-clients-that-fill-the-nodes-cores-can-wait-for-over-5-s).
