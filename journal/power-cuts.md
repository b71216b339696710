# Power cuts on five machines

Killing a process leaves its unsynced writes in the kernel, so one machine cannot show that the redo log syncs what it says. Does a cluster of five machines come back by itself, with all that `sync` confirmed, when all lose those writes at once?
Five small machines and one for the client are enough.

**It does.** Five machines of 2 cores ran `67e632e4` by `farline start` with its defaults, under `farline-ledger`'s recorded transfers, at 70,000 to 180,000 a second. Their power was cut 17 times, and the same command was run again 1 or 2 s later.
All 16 checks held, with no operator: nothing that `sync` had confirmed was lost, no transfer was half made, and at most the last 70 ms of acknowledged ones had gone. The ledger's next load began 4 to 8 s after each cut.
Among those were a cut with one disk held to 2 MiB/s, a second cut 2.5 s into a recovery, and a cut after which two machines' logs were removed. The cuts drop unsynced writes, but tear no block.
