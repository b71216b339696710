# Bug 257: a stop with under three machines left waiting updates unanswered

**Who found it.** A model that tested 1839ed06.

**How it showed.** One node of three had crashed. `farline stop` succeeded, and a waiting update ended as `Unknown` at its deadline.

**Cause.** A writer learns of a stop when it asks to join. It did not ask under a map that takes no updates, and a map that makes no cuts kept no word of the stop.

**Fix.** The sequencer keeps such a stop in its memory. A waiting writer asks ten times a second, and is told of the stop and of its last session.
It refuses its updates, unless one of those under way was in a cut.

**Tests.** The stories in `cluster/stopping.rs`.

**Cost.** Such a stop takes 0.3 s longer, so that the writers have the time to ask.

**What is left.** An update in the epoch's last cut has happened, and is on two machines. It can be neither refused nor acknowledged, so it ends as `Unknown`,
with the others that its writer had under way.
