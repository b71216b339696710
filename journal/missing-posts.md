# Telling a missing post from none

**The problem.** A member looked in its inbox for each batch of a cut, and passed over the batch if it found an older heading. That is right while R4 holds. But a post that was missing
looked the same, and one that was torn or overwritten was applied as it stood. The replica then differed from the other two, and served its records all the same.
[Design E](going-round.md) lets a batch be ready before every post has landed, so this had to become an error first.

## Who should have had a post

| Option | Why not, or why |
| --- | --- |
| Post to every active member, empty if need be. | A single update would cost 64 requests in place of three. E2 does this only for wide batches. |
| Each post names the batch that last concerned that member. | The gap shows only at the next post, when the cut has been applied. |
| Members report what they found, and the sequencer adds it up. | The same. |
| The cut has a bit for each member and batch. | Eight bytes a batch at 64 members, and 128 at 1,024, where a writer now takes about five. Every member gets every cut, and etcd the last. |
| **The cut has a count for each member.** | Chosen. A member can find only posts that were sent to it, so if the count is right it has them all. Only the differences between neighbouring members are sent: two entries if every batch goes to everybody, and at most about three bytes a member. |

The count does not say *which* post is missing. E2 does not need that: a late member asks the partners about every wide batch that it has not found.

The sequencer has to learn the recipients. Both ways were built.

| `farline-measure moves --members 16 --window 1 --scale 1 --draws 1 --seconds 1` | Sequencer's messages a second | Its MB/s | Bytes a move | Move p50 ms |
| --- | --: | --: | --: | --: |
| 3f631199 | 20,879 | 1.04 | 1,729 | 48 |
| In a post to the sequencer, which every batch then has | 23,198 | 1.21 | 1,814 | 48 |
| **In the request that has the ready line** | 20,633 | 1.14 | 1,827 | 49 |

That is the worst case, in which each batch is a single move, and it is one draw of a simulated fleet. The cost is about 40 bytes for each batch and ready line, whatever the batch's size.
I had guessed that one more post would not show, since a large batch concerns the sequencer anyway. It added 11% to the messages of the one machine that everybody waits for.

A ready line may make a detour, and land late. So the recipients cannot go in the batch's cell, where a late WRITE would spoil a later batch's heading. They have rooms of their own, under a checksum,
and every ready line repeats them. If they are not there, the batch waits for the next line.

The first way also failed `failed-once/2100015546.ron`, with a wait of 5.05 s outside the envelope: two members are slow and two have crashed, and the slow ones are set aside one after the other.
The second way passes it, but has not cured that wait. 3f631199 has it too, for 5.20 s, if the script is given the seed 156. Any change to the traffic draws that script's run anew. With the first way 2 of 150 draws failed, and with 3f631199 1 of 158.

## Whether it is whole

Writing the heading last shows a torn post, but not one that a later batch is overwriting, whose entries land before its heading does. A large place is even used again while its cell stays as it was.
So the heading has 32 bits of XXH3, in room that its lengths did not need. Each lane of the applier used to copy all of a cut's entries. Now they are copied and checked once, and the lanes share that copy.
So what is applied is what was checked, and E2's fetched entries can be added to it without touching an inbox.

## What the member then does

| Option | What happened |
| --- | --- |
| End the process. | Not tried. One broken writer could then end all three holders of a shard. |
| Stay sealed, and refuse the next map. | Built. It was safe, but the member trailed for ever, since it answered probes and so was never replaced. |
| **Open the next map, with its replicas one cut behind.** | Chosen. Logs and images are all dated by cuts, so they stay true. A follower that finds no log was already copied again. |

That was not quite all. The new sweep's seed 20,000,000,084 ended the epoch for a drain, before anybody had found the member late. The next map had it serving, and its first cut waited for a log that nobody had, for good,
since a replica that is catching up is excused. Now a serving replica that finds no log says so in its report, as a follower does, and that counts as lateness.

Until the epoch ends, the member looks again every 10 ms, which is what a late post will need. The coordinator still counts it as having the last cut (C4), so it is one of the two failures that the data survives.

The eight stories in `missing_posts.rs` fail with R4 taken out. The garbage test now signs what it has damaged, or its garbage would have stopped at the checksum and reached no parser.
