# Bug 217, partly open: two crashes can need an operator, or cost over 5 s

A review of 1839ed06 by a model gathered four known issues under this number. One is fixed in part, and three stay open.

## The last active machines are rebooted

This is [bug 107](bug-107-reboot-of-the-last-active.md). **An orderly reboot is fixed. A power cut is open.**

**The cause.** Nothing on a disk showed that the old witness had ended, since a copy of that disk would say the same while the witness ran on.

**The fix.** That holds only for what a node writes while it serves. On SIGTERM, a node now revokes its keys, and then writes a *farewell* in its note. That is true in every copy, so the next node at the address proves the end with it.
The supervisor of `farline start` passes the signal on, where it had its node killed. On real processes, an update committed 1.4 s after the restart of the last two. Before, it still waited after 12 s.

**The tests.** `updates_go_on_with_no_operator_after_the_last_active_members_were_shut_down_in_good_order`, `a_node_that_is_terminated_leaves_word_of_its_end_and_one_that_is_killed_does_not`,
and `a_supervisor_that_is_terminated_lets_its_node_leave_word_of_its_end`.

**What it costs.** A node took 6 to 7 ms to end of SIGTERM, where it took 4. With a disk that hangs it takes 1 s. A new container must have the old one's home directory.

**The try for a power cut.** The last witnesses were made to ask etcd for every read, as they do in a cluster of five.

| Who asks etcd | The story that is expected to fail | The other 500 |
|---|---|---|
| A lone witness | It passes, but two that lose power still need an operator. | All pass. |
| One witness or two | It passes. | Six fail. Four require the wait that has gone, and two require reads that are now refused. |

Both were left out. The manual promises that the last one or two machines of three serve reads and take checkpoints while etcd is down, and that is when they hold the last copies. By C11, a restart of etcd would then stop them until an operator acts.
So one or two crashes and a fault of etcd would need the operator, where now every machine must have been paused or have failed. [Bug 49](bug-49-map-of-two.md) shows that no store can have both.

## Both partners of a slow member crash

This is [bug 67](bug-67-long-replay.md#what-is-open), and it is **open**. A story was traced for a member that is 0.9 s away.

| From | What everybody waits for |
|--:|---|
| 0 s | The crashes are found. |
| 0.5 s | Its seal. |
| 1.5 s | It hears of the map, and asks for the rest of its log. |
| 2.4 s | It gets that, and applies the first cut. |
| 3.3 s | The cut in which the writer joins. |
| 4.2 s | The update's own cut, which closes at 5.2 s. |

**The try.** The first cut was put off for 0.3 s, so that writers could join in it while the member replays.

| Round trip | As it is | With the try |
|---|--:|--:|
| 0.9 s | 5.2 s | 5.3 s |
| 1.2 s | 6.2 s | 6.3 s |
| 1.8 s | 9.8 s | 9.8 s |
| `long-replay.py --still-slow --at-once --update` | 8.6 to 14.2 s in 22 runs of 24 | 12.8 and 12.9 s |

It took as many cuts as before, and was left out. Even with both of the middle trips gone, three of 1.8 s would be over 5 s.
Any store needs that member for one trip at least, since it alone has the records. So the wait is not shown to be needed below trips of about 4.5 s, nor at all for the other shards. Those would need the maps of [bug 218](bug-218-third-crash.md).

The other two runs took 22 and 33 s. In the first, whose logs were kept, the slow member itself set a healthy one aside, and so caused two more changes of map that each waited for it.

## No room for a lost node's shards

This is [bug 69](bug-69-log-fills-in-rebuild.md#open), and it is **open**. That entry shows that no store can end the wait, and names packed images as a way to put it off.
To measure the most that packing could gain, images were counted at less than they take, in `images-fill-the-log.py`.

| An image counts as | Records that changed before an update waited, of 300,000 |
|---|--:|
| 208 bytes, as it is | 38,000 |
| Its slot of 64 bytes, with no index at all | 124,000 |
| 16 bytes: the record and its id | All |

The last row passes only because these records have 8 bytes in a slot of 64. One of 96 bytes has a slot of 128, so nothing like that could be gained for the records that the store is for. It was not built.
To refuse a table that would not fit after two crashes would end the wait, but also refuse tables that 1839ed06 takes, and every table on three or four machines.

## Three members of etcd

This is [bug 73](bug-73-etcd-of-three.md), and it is **open**. Nothing was built.

Whoever decides on the next map must tell a crash of two from a split. With three voters, the one that is left sees the same in both, and in a split the other two may have decided. So it takes five voters, in any store.
On five machines the nodes could be those voters. Each would have to remember its votes and refuse older ones, which is the consensus that etcd is there for, and on the same machines.
`farline start` already runs five members wherever it has five machines. What is left is an etcd of three that an operator has set up by hand.
