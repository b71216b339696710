# Bug 71: a worker waited for as long as a link was down

Found by the review of 25be620.

**How it showed.** A worker missed two nodes, or one that could not be spared, or its machine once had a node. It then waited until the link healed, though other nodes could have carried its requests.
A sibling came to light during the fix: in a cluster of three machines, one link between two nodes stopped all updates, and the map changed 96 times in the audit's new `one-link-of-three`.

**Cause.** The only remedy for a link that was down was to have one end step aside, and that helps only if it can be spared.

**Fix.** A link that is silent or refused is replaced by one over a *bridge*, which is the relay of a third machine (`crates/transport/src/scouts.rs` and `relay/bridge.rs`; [design.md](../../docs/design.md#the-fabric-and-what-is-assumed-of-the-hardware)).
A bridge carries one whole link, so RPCs, pings and a relay's uplink need nothing of their own. To the protocol a change of way is a broken link, which it had to cope with already. That is why R4 and the rejection of late writes hold across it.

Until [bug 72](bug-72-slow-client-is-believed.md) was closed, a client on a machine with no node complained after 2 s, so that its bridge comes first. With 1 s, one that missed two nodes and got them back one after the other accused each in turn, and the witness that it had told was
set aside for missing two. The first run with bridges showed that, as did the one before them.

**Tests.**

- `crates/transport/tests/transport/bridges.rs`, with a write that comes late by the direct way, and one that comes late by a bridge.
- `crates/cli/tests/failover/links.rs`, for three real nodes under load.

| The audit's scenario | Longest wait before | After |
|---|---|---|
| `client-cut-from-two` | 10.1 s | 1.5 s |
| `client-cut-of-three` | 10.0 s | 1.1 s |
| `one-link-of-three` | 9.2 s | 1.1 s |
| `one-link-of-four` | 9.4 s | 1.3 s |
| `one-link-after-relapse` | 5.9 s | 1.0 s |

Each is one run, while such clients did not complain at all (see below). The first three were run again as it is now, with 1.4, 1.0 and 1.7 s. The first figure of `one-link-of-three` is with bridges for clients alone.

**Cost.** The fabric's version is 9. A bridged link has two hops, and its bridge's relay thread carries it unpacked, beside that machine's own workers. Going back to the direct way breaks the link once more.
A node that no outside worker can reach now stays active, and they all go round. An active member that is silent for 750 ms is sent up to four scouts a second for each link that waits for it.

**Limits.** A way has one bridge at most. Nothing has been run on more than six machines.

**What failed.** It would be simpler if such a client never complained, and that held in all these scenarios. But the simulator had no bridges, so its script `1671376336` then waited for ever, and `3000830024`, whose links are reset
again and again, had a wait of 5 s that has not been explained. So that was taken back, until the simulator had them. Before bridges, counting a client as apart after 2 s with no member failed `the_ends_of_a_link_that_is_down_do_not_take_turns`: a node that is cut off from a witness stays out of the map for longer than that.

## A worker stayed on a bridge that had become slow

A tester found this, and bridges had brought it about.

**How it showed.** A worker missed one node of five and took a bridge. The bridge's link then fell to 0.7 Mbit/s, and the bridge was set aside as late. Three healthy bridges were free, but the worker stayed,
and waited for 7.5 to 15.7 s at a time. If the bridge stuttered instead, every call took 3 s.

**Cause.** A bridged link was left only when it fell quiet, or for a direct one. A slow link is never quiet, and the map's word that the bridge trails was not used.

**Fix.** A link whose bridge trails sends scouts over the active members, and gives way to the first that is answered. If none is, it stays. In the tester's case the longest wait is now 1.0 s, which is the time to find the first bridge
(six runs with the narrow link, and two with the stutter).

**Test.** `a_bridge_that_trails_is_left_for_an_active_one_though_it_answers` in `bridges.rs`.

**Cost.** The change of way is one more broken link, even if the bridge trails for another reason than being slow. So an RPC that is under way then, and cannot be sent again, ends as unknown.
While only a member that trails leads to a node, each link over it sends up to four scouts a second in vain.

**Limits.** A first bridge may still be one that trails, and is then left in the same manner.

**What failed.** At first the link gave way only while no RPC was unanswered, as it does for a direct one. But a client that waits keeps asking for the map, and on a slow way those RPCs overlap.
Three runs of five still had waits of 4 to 10 s, with an answered scout standing by for over 6 s in the two that were traced. The test now leaves an RPC unanswered, and fails with that version too.

## A link that lost only large packets

A tester found this too.

**How it showed.** The link between a client and one of three nodes dropped packets of over 1,000 bytes. No bridge was taken, and calls that needed large packets got no answer.

**Cause.** A standby or a scout proved itself by a ping, which is small. So the direct standby was answered, and each second the link was replaced by another that stalled.

**Fix.** Both now send an *echo*, which is as long as the largest packet of their route (16 KiB at most) and comes back whole. That holds for the way back from a bridge too.
The script that showed it was still waiting after 12 s, and now takes 1.1 s.

**Test.** `a_link_that_loses_only_large_packets_takes_a_bridge_and_stays_on_it` in `crates/transport/tests/transport/bad_ways.rs`, for each direction.

**Cost.** The fabric's version is 10. A standby or a scout carries one full packet each way in place of 32 bytes, once its handshake is done.

## A way that was slow, but never quiet, was never left

Testers found two forms of this: a bridge that is slow but stays active, and a link that drops packets of over 1,500 bytes.

**How it showed.** Such a link drops only the packets that the kernel has merged, and TCP then sends their parts one at a time, each after a timeout. In the audit's new `crawling-link`, a read waited for 18.4 s.

**Cause.** A way was judged only by whether any byte moved. Leaving a bridge that trails had cured one case of that, by the map's word.

**Fix.** A link that owes a response for 300 ms is pinged, even if bytes move. If the pong takes 700 ms, and less than 256 KiB move meanwhile, the link *crawls* (`crates/transport/src/crawl_detector.rs`). It is left only for a scout that has
won a *sprint*: echoes that grow to 256 KiB, all within 250 ms (`trial.rs`). The direct way has to win one too before it is used again. `crawling-link` now has a longest wait of 1.1 s.

A link may be slow for a reason that all ways share, and a bridge or a socket's buffer may hide how much it moves. So a scout is dropped when its 250 ms are up, the time between an endpoint's sprints doubles up to 4 s,
and each change of way doubles the time for which the next link may crawl (`slow_ways.rs`). Without the last, a long frame could be broken off for ever.

**Tests.** The three tests of narrow links in `crates/transport/tests/transport/bad_ways.rs`. Two fail without the fix, and the third requires that a link is kept if no way is faster.

**Cost.** No format changed. A sprint that is won carries up to 0.6 MB each way. Each link that has been left sends one a second down the direct way, until that wins.

**Limits.** A way that delays each trip by less than 700 ms is kept, and so is any way if no bridge is fast. The simulator has no narrow links, and so does not run this.

## Three faults of bridges

These were leads from reading the code. Each was reproduced by the test that is named, which fails without its fix.

**A frame that took over 3 s on the far side of a bridge never got through.** The bridge takes a request at once, and passes a response on only when it is whole. Meanwhile the caller got only pongs, which break no silence.
So it gave the link up after 3 s and began again, for ever. Whoever is receiving a long frame now says so by the frame `ALIVE`, which does break a silence, and a bridge passes that on.
The test is `a_frame_may_take_longer_than_any_silence_on_the_far_side_of_a_bridge`.

**A bridge dropped a caller that was 128 MiB behind,** where an agent would have waited for it. It now stops reading one side while the other has 1 MiB unsent. That holds up nobody else, since both its links are its own.
The test is `a_bridge_takes_in_no_more_than_its_caller_takes_from_it`.

**A client's bridge could take a descriptor that is kept for nodes** ([bug 48](bug-48-descriptors.md)). Only the caller's socket was tested against the reserve, and the onward one is opened later. Both are now
(`crates/transport/src/reserve.rs`), so a node that has no room for clients is no bridge for them. The test is `the_bridges_of_clients_leave_the_descriptors_that_are_kept_for_nodes` in `relay/bridge.rs`.

## Two leads

**A client with a round trip of over 200 ms in a large cluster might never complain.** It may still not, but it no longer needs to. A scout is given 3 s for its three round trips, and the size of the cluster plays no part.

**A stall of the sequencer makes all writers open direct links.** That is so, and is left as it is. With 128 writers on relays and a pause of 600 ms, the sequencer's descriptors rose by 123, and those of each other node by 89 to 112, since
a client that waits asks every node for the map. The longest wait was 0.9 s. A writer opens at most one such link to a node for its heartbeats and keeps it, and clients cannot take the descriptors that a failover needs (bug 48).
