# Bug 358, open: after a crash, one large update of wide records holds up all others

A tester (a model) found it in 0ab900c6. Each pair of four nodes has 200 Mbit/s. An update of one field in 131,000 records of 3,912 bytes holds others up for
about 1 s. Just after a crash, it keeps a small update of another table waiting for 7.5 to 8.7 s, and the same update of narrow records for 0.5 s.
`checks/known/wide-update-after-a-crash.py` shows it.

**Cause.** The spare fetches a whole slot for each changed record, about 500 MB in all (C8). By reading, the sequencer has only one question under way to a
spare (`node/sequencer/imaging.rs`), and the spare has one queue of wanted slots (`node/recovery/fetching.rs`). So later batches wait behind the large one.

**No fix was tried.** It would take a spare that answers as soon as any writer's batch is whole, and fetches for the writers in turn.
