# Bug 249: a restarted node forgot when the last checkpoint was taken

A model that tested 1839ed06 found it. While nodes were restarted in turn, each within an interval, no scheduled checkpoint
was taken, and `status` showed no failure. Only the sequencer's timetable counts, and each began at its process's start.

Now a node that becomes the sequencer counts from the newest checkpoint that its disk had at its start, if that is of the
cluster's present history and none has been taken or tried since. Counting from any checkpoint on the disk was not taken:
a cluster that has just started empty would then save itself at once, before anybody has restored it.

`a_restarted_sequencer_counts_from_the_last_checkpoint_and_not_from_its_start` shows it, and fails without the fix. The
finder's script now sees checkpoints throughout.

The cost is that the first checkpoint after a restart may come early. It counts from the start of the last one and not from its
end, by the wall clock, and the node may have missed later ones.

That left the bug where the sequencer's disk has no such checkpoint, as before a cluster's first. So a node that joins a cluster
which has served also asks four members how long they have waited, and counts on from the longest. That costs one short
connection to each. `a_newcomer_counts_on_from_where_the_members_are_though_there_is_no_checkpoint_yet` shows it.
Its first form passed without the fix, since the newcomer was only milliseconds younger than the time that it was compared with.
