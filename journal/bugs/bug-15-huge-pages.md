# Bug 15: huge pages made tables take several times `--memory`

**How it showed.** 16 nodes that counted 48 MiB of tables each had grown by 256 MiB. All grow alike, so the kernel could have killed them together.
The review of 25be620 found it.

**Cause.** A table's whole region asked for huge pages. A node touches only its shards, and each touch brought in 2 MiB, most of it for shards of other nodes.

**Fix.** A table's region has no huge pages, except those that lie wholly in a shard which the node holds (`crates/protocol/src/node/store.rs`). Each such shard splits the
region's mapping, and a process may have only so many, so tables get huge pages only until they have 16,384 shards between them. What is not counted now is the rounding to ordinary pages, at most two for each shard of a table.

**Test.** `a_node_spends_no_memory_on_the_shards_between_its_own` in `crates/cli/tests/memory.rs`. It can fail only on a kernel that has huge pages.

**Cost.** Tables whose shards are under about 4 MiB lose most of their huge pages, and may be slower to read. That was not measured. The brief's table has shards of 250 MB.
