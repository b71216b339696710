# Bug 129: the images of former spares stopped every update, though there was room

A tester found it. It is a further form of [bug 69](bug-69-log-fills-in-rebuild.md), and it is fixed.

**How it showed.** Six nodes had plenty of memory, links of 150 Mbit/s and `--log 1MiB`. One fell silent, and a second later one update changed 8,000 records of 4 KiB.
An update of a shard with three serving replicas then waited for 9 to 13 s. There was no wrong answer.

**Cause.** While a member is only `late`, its spares keep their images on the heap. When it is replaced, the new replicas become the spares, and the former spares' images must stay until their shards have been copied.
A member counted such images apart only if some shard had no room. So its log stayed full, and the sequencer took no batch until enough copies had ended.

**Fix.** A member whose images at rest fill its budget now also says that it is full while the map is rebuilding (`node/replica/budget.rs`). That closes no shard, since all have room. It only has those images counted apart,
as after [bug 114](bug-114-room-stopped-every-update.md), and under the same limit. No image moves or goes at another time than before.

**What was rejected.** Neither of these was tried.

- To call a member full with no rebuild would cost two changes of map whenever a late member came back after a burst, for images that are about to go.
- To prefer the present spare as the new replica would spread the copies less evenly, and would not help where that spare has no room or has been late itself.

**Test.** The story in `crates/protocol/tests/stories/cluster/former_spares.rs`. Without the fix an update waits for over 5 s. It also checks that no log grows by more than a quarter of the budget, and reads every record after two more crashes.
The tester's case was run again on real processes. The longest wait was 12.8 s without the fix, and 0.6, 1.0 and 1.1 s with it. The simulator passed its tests and 450 new seeds.

Its first draft went on updating for 8 s while no copy got on at all. The edits of the shards that were being copied then filled the remaining quarter, since a copy that gets no response has no interlude. That is so for any budget, and has not been changed.

**Cost.** No format changed. Such a member may take a quarter of `--log` on top of what the burst has left, and as much as `--log` again if more members are set aside. The map changes when members fill, and again as each has room.

**Checked by a tester who did not write it.** The first case waited for 1.1 s, and 1.9 s under steady load. Four random runs with small logs had no wrong answer and no stuck cluster.
