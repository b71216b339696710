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

That still left a mixture if a part was killed between its rename and the verdict. Renaming only after the verdict would leave the same mixture the other way
round. So a part now first puts a notice in its file's place, which names the older file and the new one beside it, and puts either there only after the verdict. Whenever a
part is lost, the files never hold the communities of two runs, and a program that reads them all stumbles over the notice.

What cannot be had is that the killed part's older file is still under its own name. One rename would have to switch all parts' files, and they may be on different machines.
`checks/known/louvain-part-killed-after-rename.py` shows that. A part that loses the cluster at that moment leaves the notice too, says so, and exits 4.

The tests are in `crates/cli/tests/louvain/publishing.rs`. A run of several parts costs
one more meeting, update, read and rename, and for a moment its files hold the notice.

## How it ended

The notice and the verdict are gone. A lost part no longer fails the run: the others write its lines, and a manifest names the files that count ([surviving-job.md](../surviving-job.md)).
