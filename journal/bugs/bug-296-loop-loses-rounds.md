# Bug 296: a loop that keeps its place in the records loses rounds

A model that tested the fix of bug 264 found it. One member was killed in the fourth of ten rounds, and three rounds were left
out with no error. 1839ed06 ran that loop rightly. Since the fix of bug 234, a repeated stage's turns are matched by their number,
and the stage is refused only if it takes no more turns than before.

It is open, and `checks/known/loop-with-its-place-in-records.py` shows it. A fix to try is to keep a digest of each finished
task's update, and to refuse when one that is left out differs.
