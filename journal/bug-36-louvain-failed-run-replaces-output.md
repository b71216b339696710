# Bug 36: a Louvain run that failed replaced older output, and one part exited 0

When one part's sync failed, the others had already renamed their files, so the output mixed two runs. It was found by the review
of 25be620.

The parts met before they synced, and nothing made them agree afterwards. Syncing first is not enough, since a rename can fail
too, and a meeting can end well for one part and badly for another. Now all sync and meet, rename while keeping a link to the
older file, and meet again. The first to finish that writes a verdict with a conditional update, and all obey it: they keep the
new file and exit 0, or put the older one back. A failure to drop the tables no longer fails a run that has published.

A tester found two flaws in the first version. A part that had stalled put its older file back over a later run's, so it now first
looks whether the file is still its own. And the run that clears up after a killed one dropped its verdict, which is now kept if
it says that the output stands.

One case cannot be closed. A part that is killed between its rename and the verdict cannot put its file back, and one that loses
the cluster there cannot know whether to. Both leave the older file beside the new one, and the second says so and exits 4.

The tests are in `crates/cli/tests/louvain/publishing.rs`. No test forces the case of exit status 4. A run of several parts costs
one more meeting, update and read.

`checks/known/louvain-part-killed-after-rename.py` shows the killed part. Renaming only after the verdict would leave the same mixture the other way round. One rename
would have to switch all parts' files, and they may be on different machines.
