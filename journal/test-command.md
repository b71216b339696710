# A test command that is quick and sure

## The problem

`scripts/check` took 35 minutes on 32 cores, and had failed on two of its last five runs. Its steps ran in turn, and Cargo ran the test programs in turn, so most cores were idle most of the time.
Yet the tests that measure time shared their cores and their process with seven others, and four mutexes kept only the worst of them apart. New seeds for the simulator came from the operating system, so one commit could get two verdicts.

One failure was a real race, which has [its own entry](bugs/bug-new-interrupted-up-leaves-its-directory.md).

## What each test takes

These are the tests as they then were, each as a process on two cores of its own, on a machine that was otherwise busy. All passed, but for one that read a file which had changed under it.

| Tests | Count | Wall, s | CPU, s |
|---|--:|--:|--:|
| `checkpoints` | 100 | 713 | 334 |
| `failover` | 71 | 613 | 509 |
| The witness | 13 | 550 | 623 |
| The transport | 107 | 184 | 43 |
| `louvain` | 44 | 143 | 68 |
| `bench` | 23 | 125 | 132 |
| `client` | 68 | 120 | 71 |
| The other Rust tests outside the protocol and the simulator | 262 | 244 | 90 |
| Python, on four cores | 160 | 86 | |
| C and Slurm, on four cores | | 15 each | |

The longest are two of the witness, at 136 and 119 s, and a checkpoint on a hung disk, at 61 s. The protocol's and the simulator's tests took 91 s together in a fresh clone, beside other builds.

The wrong guess was that the simulator is the large cost. With the protocol's tests it needs 16 core-minutes. The 45 minutes of the timed tests are the large cost, and they are mostly waiting.
With four cores each, and eight for the witness, they come to 13,000 core-seconds, which 32 cores give in under seven minutes.

## The options

| Option | What it gives | Verdict |
|---|---|---|
| nextest alone | A process for each test, and no wait between programs. Its `threads-required` only counts, and pins nothing, so a test that overloads its cores still takes those of all others. | Not enough. |
| Cores from nextest's slot number | It needs no locks. But a slot says nothing of how many cores its neighbours have, and pytest, C and Slurm would need cores set apart, which then lie idle. | Not built. |
| Leases: a lock file for each core | Every kind of test draws on one pool, whatever its size. | Chosen. nextest's own times then include the wait, so `scripts/on-cores` records its own. |
| Builds and the simulator at idle priority, beside the timed tests | It would hide the first phase. But with the kernel's autogroups a priority counts only within a session, and a compiler's writes hold up etcd's syncs. | Not built, since sureness comes first. |
| Two cores for each timed test | Half the time, and all passed. | Kept in reserve: the cluster and its workers then leave no slack. |

So there are two phases, with a `sync` between them. Each timed Rust test also gets a network namespace under root, since several tests find a free port, let go of it, and bind it later.

The Python, C and Slurm tests build the command without the tests' features, which would replace the `farline` that the Rust tests are running. They build in a folder of their own.
Cargo runs one build at a time in a folder, and at first five different sets of features queued there, for 389 s on a busy machine. The one that only proves the README's command now builds apart and unoptimised, in 48 s.
That check paid for itself at once: it found a second `default-run`, which had broken the README's first command.

## What it cost

- A test sees four cores where it saw 32. A local cluster would then give each agent one thread, and not two, so the tests' usual cluster asks for two. Clusters that a test starts with `farline up` or node by node get one.
  Where a test leaves the number of workers to the command, it gets fewer.
- The known issues that show only mostly, 25 rows of 32, moved to `scripts/check-long`. They could not fail the suite. A row that shows always now also fails it if it could not run.
- The three folders of builds and the virtual environments take about 8 GB.

## One proxy

Chaos and the witness, the failover tests, and the Python checks had three TCP proxies. Two of them had separately learnt not to start a thread for each call.
They now share the gate of `checks/lab`, and each says only what becomes of calls and bytes. The witness's namespaces moved there too. These things differ from before:

- The failover tests' proxy buffered for a receiver that did not read, and let a stream's end through a cut. The gate pushes back, and holds the end too, as a network does.
- Chaos's gates were woken when a cut healed. They now look every 5 ms.
- The Python proxy dropped what a dead process had sent into a cut. The one check that cuts never heals, so the gate does not.

Afterwards the 71 failover tests and the witness's drills with gates passed. The two known issues that use the proxy still showed, one with a wait of 15.3 s where 11 to 15 s were on record, and the audit's three such rows had their former verdicts.

Three things were left apart. The audit's scenarios need a bridge, a packet filter and root, where the witness routes packets and needs no root. The transport's test proxy forges frames and proofs. The configuration store's tests have small proxies of their own in front of etcd.
