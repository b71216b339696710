# Bug 260: a change between `commit` and `forget` skips the next stage's tasks

A model that tested 1839ed06 found it. It is open, and `checks/known/skipped-forget.py` shows it.

**Cause.** The members resume from the committed stage, so they never make the `forget` that followed the commit. The
next stage uses the same name, and finds the queue finished.

**Why it has no fix.** The library sees a queue drained, a commit, a change, and a claim. It sees just the same from a
program that begins every call of `work` with one queue, whose tasks must then not happen again. No answer is right for
both. A survivor could repeat a `forget` that has failed, but none is tried if the commit itself reports the change, or
if all members die. That would make the bug rarer and no less wrong, so it was not built. Since bug 234, `forget` is
safe before the commit, and the manual says to put it there.
