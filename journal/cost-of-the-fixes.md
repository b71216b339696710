# What the fixes since 25be620 cost

Each bug's entry says what its own fix cost. This one has the sum, at 2cd5c44.

**Speed.** `farline bench moves --seconds 10`, on one machine of 32 cores, seven times for each commit, alternately. The host was busy with other work in several runs.

| | Million moves a second, in the order of the runs | Median | Slowest 1% in the best run |
|---|---|---|---|
| 25be620 | 2.74, 2.64, 1.24, 2.88, 2.07, 1.62, 2.70 | 2.64 | 18.2 ms |
| 2cd5c44 | 1.79, 0.84, 2.17, 2.25, 2.29, 2.45, 2.40 | 2.25 | 21.0 ms |

So a calm cluster is about 15% slower, both by the medians and by the best runs. Which fixes took that was not traced. A rebuild [costs more too](bug-17-whole-records-on-spares.md). Separate machines were not measured.

**Formats.** The versions of the fabric and of the protocol have both risen, so all nodes and clients must be of the new build. etcd has [a second key](bug-50-etcd-bit.md), with a checksum.
Checkpoints of 25be620 restore as they are, into a cluster that is started under a new name.

**The fixes from 8b71b02 to 3eca7e6** cost a calm cluster nothing that the same benchmark shows. In five runs of each on a quiet host, the median of its reads was 22.6 million records a second before and 22.8 million after,
and that of the slowest 1% of moves 12.9 ms and 12.6 ms. The protocol's version rose from 32 to 37 and the fabric's from 9 to 10, and etcd has a third key.

**The fixes from 1342eb5 to 7970e92** cost a calm cluster nothing that it shows either. In five runs of each on a quiet host, the medians were 3.12 and 3.10 million moves a second, and 12.4 ms and 12.5 ms for the slowest 1%.
The protocol's version rose from 37 to 43 and the fabric's from 10 to 13. A node may need [more memory for history](bug-78-long-reads-use-up-a-snapshot.md), so the default `--memory` is smaller, and a restore [asks for `--force` more often](bug-07-restore-behind-firewall.md).
