# Bugs 377, 378 and 380: a terminal's signals and a job's options reached the nodes of a Slurm job

A tester (a model) found all three in 3f631199, under a real Slurm.

**377.** Two Ctrl-Cs reached the nodes' `srun`, which shared the terminal's process group and killed the nodes during their save. Each `srun` of a node, and `farline stop`,
now has a session of its own. The script takes a hangup and a quit as it takes an interrupt, and a terminal that has gone does not fail it.

**378.** On a hangup, `salloc` gives the allocation back at once, and Slurm ends every step. Three ways were weighed:

- Save on the hangup. The script cannot keep the signal from `salloc`, which is its parent and a job of the login shell. `nohup` does not help either, since `salloc` installs a handler.
  And Slurm would allow only seconds, where a large save takes minutes.
- Refuse to run on a terminal. That would stop those who work in `tmux`, and take Ctrl-C from them.
- Document a command that has no terminal: `setsid salloc ... </dev/null >job.log 2>&1`. This was chosen. The script warns if it finds that it has one.

So the tester's script, which types the old command, still shows the loss. A copy that types the documented command does not.

**380.** From some release on, `srun` inherits the job's `--cpus-per-task`, so each node's step got one task's cores. Those variables are now taken from its environment.
Slurm 22.05 does not show it. The tester's script passes under 24.11.5.

**Tests.** `deploy/slurm/test` sends hangups to the script's whole process group throughout a save, and its stand-in for `srun` fails if it inherits those variables.
