# Bug 258: a signal during a Slurm job's save threw the tables away

A model that tested the fix of [bug 143](bug-143-slurm-job-saves-nothing.md) found it. 1839ed06 has it too.

**How it showed.** The script got one SIGTERM while its stop was saving. It ended that stop and five healthy nodes, and no checkpoint was left. A moment earlier, the same signal asks for a save.

**Cause.** The script changed its trap before the stop. The first fix of bug 143 made only the exit status true.

**Fix.** From the start of the command on, a signal only asks for the save.

**Test.** The job `signal` of `deploy/slurm/test`, which failed without the fix.

**Cost.** To end a job without its save takes `scancel` or SIGKILL.
