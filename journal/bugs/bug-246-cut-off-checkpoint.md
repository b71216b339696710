# Bug 246: a checkpoint whose listing was cut off removed all older ones

A model that tested 1839ed06 found it.

**How it showed.** The command's machine was cut off for 12 s while the nodes listed their disks. `checkpoint --keep 9` then succeeded, and removed all five older checkpoints.

**Cause, fix and test.** They are those of [bug 223](bug-223-overlap-removes-a-confirmed-one.md). Here the listing was empty, so it kept nothing.
