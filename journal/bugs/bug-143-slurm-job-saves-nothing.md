# Bug 143: a Slurm job succeeded though nothing was saved

Two models that tested 1839ed06 found it, one with the steps ended during the stop, and one with them ended before it.

**How it showed.** The nodes' steps were killed, as at the time limit. The job had status 0, and printed the restore for the next job. That job went on from an older checkpoint.

**Cause.** The script took "no step runs any more" for a stop by the job's own command, and any confirmed checkpoint for that stop's.

**Fix.** The tables count as saved only if the script's own `farline stop` has succeeded, or a supervisor has printed that the cluster was stopped, which it learns from the configuration store. The same evidence says whether there is a checkpoint, so a job that has dropped its tables no longer recommends a restore.

**What was rejected.** The finders proposed to require that some step has ended with status 0. A drained machine's step does that too. To require it of all steps but two would fail a good job that had lost three machines over its life.

**A failed try.** The first form made its three attempts one straight after another. A model that tested it stopped a job from outside. All three were refused in the second for which the nodes linger, and the job failed though all was saved. The script now gives the supervisors 5 s after each.

**Test.** The last six jobs of `deploy/slurm/test`. `kill` had status 0 with the old script, and `outside` had status 1 with the first form.

**Cost.** If the job's own command stops the cluster, and that stop cannot clear the map, the job has status 1 though all was saved.
