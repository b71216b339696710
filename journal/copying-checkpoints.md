# Copying checkpoints between nodes

## The problem

A checkpoint's files stayed where they were saved. So drains took its copies away ([bug 486](bugs/bug-486-drains-took-the-last-checkpoint-away.md)), and a restore gave three copies of a log up for two of
a checkpoint ([bug 481](bugs/bug-481-logs-go-before-the-restore-is-durable.md)). Both are one mistake: something was given up before what stood in for it could outlast two disks.

## Options

| Option | What came of it |
|---|---|
| Take a new checkpoint after a drain. | It was built first. It saves no earlier checkpoint, and the libraries return too early for it. |
| Keep the old logs until the restored tables are durable. | It was worked through, and not built. A power cut would bring the old state back by itself beside a later checkpoint, the two states may have different numbers of shards, and full disks would never come free. A forced restore of a cluster that serves has the same gap, and would need a second mechanism. |
| Have a drained node push its files before it ends. | It needs no command, but a node outside the map would have to stay for as long as the slowest disk takes. |
| Copy the missing shards first. | It was chosen. One function, `copies::make_up`, serves drains and both ways of restoring, and the protocol does not change. |

## How it works

The command lists the folders, and gives each short shard to the node that has the fewest. That node reads the blocks from another, checks their hashes, appends them to its own `records`, and renames
a new manifest into place. So the format is as before, and a crash leaves only some bytes beyond the old end. The command then lists again, until a look finds nothing to do.

Two drains at once could each count on the other's node. So each first tells its node that it is leaving, and then lists. Of any two, the later sees the earlier.

## Wrong guesses

- A copy that could not be read was taken for worthless, and so for no loss. A bug in the reading then made every source fail, and the drains went on without a word. A drain now goes by what its node lists.
- Every folder that a node could read counted as its copy. In a local cluster each node reads all the others' folders, so nothing would have been copied.

A drain does not read the copies that it only lists, so a damaged one counts until a fetch meets it. A restore reads them all.

## What it costs

Four nodes shared four cores and a page cache, and each had 115 MiB of a checkpoint. A whole drain took 1.3 s, and one of the others' folders then restored all 4 million records. No real network was measured.
