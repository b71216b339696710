# Bug 218, still open: after a third crash the whole cluster waits

## Who found it, and how it shows

It was a known issue of 1839ed06. If all three replicas of one shard crash, no map opens (C4), and the other shards wait for a salvage too. `checks/known/ack-during-rebuild.py` shows it.

## The try

A review proposed maps that mark a shard as waiting. `model/vouching.pml` has them as `WAITING`, together with a store that goes back, sealed members, and the successors of [bug 157](bug-157-restored-etcd-lets-two-sides-serve.md).

| Rule | Members | What Spin finds |
|---|--:|---|
| Every shard needs a replica, as now. | 7 | Nothing, in 0.6 million states. |
| Any three members with a witness may open a map. | 6 | Two sides serve. |
| Most members must be active in it, and most must vouch after a restore. | 7 | Nothing, in 2.7 million states. |

So the plain form gives wrong answers in a cluster of any size from six. The replicas of one shard no longer prove that nobody has gone on.
The form with majorities holds within small bounds: two new maps, one restore, no crash with a successor, and members that never change.

## Why the code was left alone

The model shows only that maps lie on one line. It leaves out what would be new, and each of these could lose an update or give a wrong answer.

- A majority of members that join and leave must be one of both the old map and the new.
- An epoch's last cut may change a waiting shard and another. The rest would be read and built on, while that shard's part lay only in the inboxes of missing members, for any number of epochs.
- A salvage would then begin from a later map than the one under which the spares took their images.
- A majority would also forbid what three or four machines do now after two crashes, so there would be two rules.

Every client and node also takes each shard to have a primary. The wait follows a third crash and loses nothing, so it was not traded for those risks.
