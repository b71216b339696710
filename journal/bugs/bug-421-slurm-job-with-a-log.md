# Bug 421: a Slurm job with a log saved no checkpoint

Found by a tester of the operator's tools.

**How it showed.** With `--redo` in the options, a plain `farline stop` ended the job with status 0, and the records were only in logs on machines that had been given back.

**Cause.** The script took any stop for a saved one.

**Fix.** After a stop into the logs, the script starts the nodes again and stops them with `--checkpoint`. If that fails, the job fails and says where the tables are. To fail at once was simpler, but loses the tables while the machines are still ours.

**Test.** The last two jobs of `deploy/slurm/test`.

**Cost.** Such a job takes one more start to end. The page now advises `stop --checkpoint`.
