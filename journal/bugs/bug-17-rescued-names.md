# Bug 17, second part: a salvage gave up rescued records whose names took over 8 MiB

It was left open by [the first fix](bug-17-whole-records-on-spares.md), whose review found it.

**How it showed.** Only in the code, and in a test of the step that names the records. Of 8 million scattered records that spares had whole, a salvage kept as many as 8 MiB could name, gave up the others, and logged an error.
Those were acknowledged updates.

**Cause.** The names travelled inside the metadata and inside every description, and each of those is one message. The limit had been moved once already, out of the map. Any limit of that kind loses data.

**Fix.** No message has all the names, so there is no limit, and the code that gave records up is gone.

- The metadata and the descriptions say only which *edition* of the names they mean. An edition never changes.
- The coordinator sends the pages to each node that is to be active, and draws the map only when all have them. A node that joins later gets them before the cuts stop for it.
- A client fetches them once, from any active member. It holds back any answer whose description needs them, so it never acts on a map without its names.
- They stay packed in memory. Before, each took 16 bytes in every node and client, and all were sent to every client at every failover.

**Tests.** `eight_million_scattered_records_of_two_billion_are_all_rescued` in `crates/protocol/src/map/salvage.rs`, and the stories in `crates/protocol/tests/stories/cluster/salvaged_names.rs`.
No test takes over 8 MiB of names through a whole cluster, since their records would need over 10 GB of memory. The largest story has 140,000, which take two messages.

The unit test that one shard's names fit in 320 KiB now allows 384 KiB, since each page has a heading. It guarded the room that the names once had in the map.

**Cost.** The protocol's version rose. After a salvage, a client's first operation waits for one more round trip, and one for every 131,072 names. Finding whether a record of a salvaged shard is lost unpacks up to 256 names.
A client decodes each answer to a call twice. Reads and commits make no such calls.

**What was considered.** A mark in each lost slot needs no names at all. But an addition to a counter looks at no slot before it has committed, so its writer has to know beforehand.

**What is left.** A client asks for one message of pages at a time. A tester found that with 3 million names, connecting took 14 s at a round trip of 0.4 s, and timed out at one of 1.2 s. Asking for several at once has not been tried.
