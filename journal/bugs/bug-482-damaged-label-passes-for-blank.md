# Bug 482: a disk with a damaged label passed for a blank one

It was a lead of the review of acc21263, and a story showed it.

**How it showed.** Its node joined any cluster, which deleted its files.

**Cause.** Only the label said whose log it was.

**Fix.** A label that is made for files which have none lists the clusters in their headings, and stands for those (P18).

**Test.** `files_with_no_label_go_by_their_headings` in `stories/cluster/redo/giving_up.rs`.
