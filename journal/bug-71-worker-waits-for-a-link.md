# Bug 71: a worker waited for as long as a link was down

Found by the review of 25be620.

**How it showed.** A worker missed two nodes, or one that could not be spared, or its machine once had a node. It then waited until the link healed, though other nodes could have carried its requests.
A sibling came to light during the fix: in a cluster of three machines, one link between two nodes stopped all updates, and the map changed 96 times in the audit's new `one-link-of-three`.

**Cause.** The only remedy for a link that was down was to have one end step aside, and that helps only if it can be spared.

**Fix.** A link that is silent or refused is replaced by one over a *bridge*, which is the relay of a third machine (`crates/transport/src/scouts.rs` and `relay/bridge.rs`; [design.md](../docs/design.md#the-fabric-and-what-is-assumed-of-the-hardware)).
A bridge carries one whole link, so RPCs, pings and a relay's uplink need nothing of their own. To the protocol a change of way is a broken link, which it had to cope with already. That is why R4 and the rejection of late writes hold across it.

A client on a machine with no node now complains only after 2 s, so that its bridge comes first. With 1 s, one that missed two nodes and got them back one after the other accused each in turn, and the witness that it had told was
set aside for missing two. The first run with bridges showed that, as did the one before them. A client whose machine once had a node counts as having none when that node refuses its call.

**Tests.**

- `crates/transport/tests/transport/bridges.rs`, with a write that comes late by the direct way, and one that comes late by a bridge.
- `crates/cli/tests/failover/links.rs`, for three real nodes under load.
- The stories `a_client_that_misses_a_member_only_until_it_has_a_bridge_has_none_set_aside` and `a_client_whose_machine_once_had_a_member_complains_too`.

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

**Limits.** A way has one bridge at most. The simulator has no bridges. Nothing has been run on more than six machines.

**What failed.** It would be simpler if such a client never complained, and that held in all these scenarios. But the simulator has no bridges, so its script `1671376336` then waited for ever, and `3000830024`, whose links are reset
again and again, had a wait of 5 s that has not been explained. So that was taken back. Before bridges, counting a client as apart after 2 s with no member failed `the_ends_of_a_link_that_is_down_do_not_take_turns`: a node that is cut off from a witness stays out of the map for longer than that.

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

**Limits.** A first bridge may still be one that trails, and is then left in the same manner. A bridge that is slow but stays active, for instance because it cannot be spared, is not left.

**What failed.** At first the link gave way only while no RPC was unanswered, as it does for a direct one. But a client that waits keeps asking for the map, and on a slow way those RPCs overlap.
Three runs of five still had waits of 4 to 10 s, with an answered scout standing by for over 6 s in the two that were traced. The test now leaves an RPC unanswered, and fails with that version too.

## Still open: a link that loses only large packets

A tester found this too. If the link between a client and one of three nodes drops only packets of over 1,000 bytes, no bridge is taken, and calls that need large packets get no answer.
With five nodes, that member steps aside after 2.5 s. `checks/known/large-packets-lost.py` shows it.

The cause has only been read from the code. A direct standby's ping is small and is answered, and `Scouts::successor` prefers the standby to a scout. So each second the link is replaced by another that stalls.
A link on a bridge would go back for the same reason. No fix has been tried, for lack of time. Pings of standbys and scouts, and their answers, could be padded beyond one packet.

## Two leads

**A client with a round trip of over 200 ms in a large cluster might never complain.** It may still not, but it no longer needs to. A scout is given 3 s for its three round trips, and the size of the cluster plays no part.

**A stall of the sequencer makes all writers open direct links.** That is so, and is left as it is. With 128 writers on relays and a pause of 600 ms, the sequencer's descriptors rose by 123, and those of each other node by 89 to 112, since
a client that waits asks every node for the map. The longest wait was 0.9 s. A writer opens at most one such link to a node for its heartbeats and keeps it, and clients cannot take the descriptors that a failover needs (bug 48).
