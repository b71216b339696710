# Local clusters: the register in a directory, and leaving nothing behind

These were choices between ways of being correct. None was made on speed, so none was timed.

## Compare-and-swap in a directory

Any process may be stopped or killed at any instant, and the others must still be able to change the map.

- **A file lock** is out: a stopped process keeps it for ever.
- **A hard link to the next version's name** needs no lock, but old versions can then never be removed. A
  process that stops after reading version 5 would wake, find the name of version 6 free again, and win.
- **Renaming one head file**, `head.5.TAG` to `head.6.TAG`, was chosen. It fails when the old name is *gone*,
  where a link fails when the new name is *there*. So removing old files cannot help a stale swap.

`a_directory_outlasts_processes_stopped_and_killed_at_any_instant` stops a real process 200 times.

With etcd, a swap that gets no answer is tried at the next endpoint, where it may lose to its own first try.
That is reported as an error, which may have happened, and never as a lost race.

## Removing a temporary cluster when its owner is killed

- **A signal handler** does nothing for SIGKILL.
- **The parent-death signal** ends the nodes but leaves the files. It also fires when the starting *thread*
  ends, and `up` needs its nodes to outlive it.
- **Nodes that watch a pipe** fail when they are stopped, which fault tests do on purpose.
- **A janitor process** that watches the pipe was chosen. It has its own session, so Ctrl-C misses it, and it
  makes the directory itself, so there is no moment when the directory is unwatched. `up` uses one until the
  cluster serves. If the janitor is killed together with its owner, the cluster stays until `farline down`.

`down` finds nodes by files named after process id, start time and boot, so a reused id is not killed.

## A test that hardly could fail

The first test of whole records raced blocking reads and updates over two records, with the agents at
`harsh`. With the stamp check taken out (`FARLINE_WITHOUT=R3`), it failed in only 1 of 9 runs on records of
several lines. It now pipelines over up to 512 records, and goes on until the readers have caught 30 tears.
Without the check it then failed in 12 of 12 runs, six of them on two cores.
