# What the fixes since 25be620 cost

Each bug's entry says what its own fix cost. This one has the sum.

**Speed.** This is `farline bench moves --seconds 10`, on one machine of 32 cores, seven times for each commit, alternately. The host was busy with other work in most runs, which is why they vary so much.

| | Million moves a second, in the order of the runs | Median | Slowest 1% in the best run, and in the worst |
|---|---|---|---|
| 25be620 | 1.00, 0.94, 3.08, 3.00, 1.46, 1.62, 3.77 | 1.62 | 11.1 ms, 64.5 ms |
| e35ecf89 | 0.46, 1.01, 2.78, 3.21, 1.35, 1.45, 3.31 | 1.45 | 11.9 ms, 119.0 ms |

So a calm cluster is 10% slower by the medians, and 12% by the best runs. A move takes 1,426 bytes on the wire, where it took 1,350. The few fixes after e35ecf89 were not timed.
An earlier comparison, at 2cd5c44, gave 15% both ways:

| | Million moves a second, in the order of the runs | Median | Slowest 1% in the best run |
|---|---|---|---|
| 25be620 | 2.74, 2.64, 1.24, 2.88, 2.07, 1.62, 2.70 | 2.64 | 18.2 ms |
| 2cd5c44 | 1.79, 0.84, 2.17, 2.25, 2.29, 2.45, 2.40 | 2.25 | 21.0 ms |

Which fixes took that was not traced. Those from 8b71b02 to 3eca7e6, and from 1342eb5 to 7970e92, cost nothing that the same benchmark showed in five runs each on a quiet host.
A rebuild [costs more too](bugs/bug-17-whole-records-on-spares.md). Separate machines were not measured.

**Formats and protocols.**

- The protocol's version is now 53 and the fabric's 13, so all nodes and clients must be of the new build.
- Programs in C or C++ must be compiled again, since `FarlineRestore` has a new field.
- etcd has [a second key](bugs/bug-50-etcd-bit.md), with a checksum, and a third.
- Checkpoints of 25be620 restore as they are, into a cluster that is started under a new name. A tester showed that again at e35ecf89, byte for byte, into four nodes and into seven.

**Operating.** A node may need [more memory for history](bugs/bug-78-long-reads-use-up-a-snapshot.md), so the default `--memory` is smaller. A restore [asks for `--force` more often](bugs/bug-07-restore-behind-firewall.md),
and for `--confirm-ended` after the machines have been rebooted (bug 115).
