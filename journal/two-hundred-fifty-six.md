# On 256 machines

Each run borrowed 256 virtual machines of 2 cores, with two workers on each.

## First look

The [simulator](counting.md) says that the walls at etcd and at the sequencer are gone, but its budget for two cores is a guess. Do real machines carry a load now, and what binds?

They did not. At `8627f878` the cluster was founded within seconds, and collapsed as soon as the benchmark began to load. Each witness in turn fell silent for over a second. Nearly every member then became a monitor and probed all the others.
Rivals proposed, etcd fell silent, and no map opened for 127 s, until the clients had gone. After that the map changed 45 times in 35 s. The census had loaded only 128 KiB on each machine, so it had shown none of this.

## Second look

Relays now form a grid, cuts go by a tree ([steady-traffic.md](steady-traffic.md)), and few members become monitors. Does that carry real machines through loading, and at what rate?

It does. At `e7aaa413`, 128 million records were loaded in 8 s. The median machine lost 6% of its time, and the worst eight 17 to 38%. We do not know what the first look's machines lost, so the draw may have helped.

With a window of 4,096, it made 4.55 M moves a second for 120 s, with no change of map, and 16% of the tries were refused. A move took 277 / 497 ms, and a read 101 / 221. The stages were 14, 34, 93 and **137** ms.
The simulator had said 7.2 M and a p99 of 331. Machines were 68% busy, and sent 6,000 packets and 30 MB a second.

A window of 8,192 made 6.3 M for 20 s. Then one machine was cut off from 51 others. It was set aside within 6 s, and some well machines' workers waited for 5.5 s.
About 8 s later the sequencer's machine and another were destroyed, 2 to 3 s apart. The map changed ten more times in 31 s, five of them because there "may be room for more replicas".
The rate stayed near 1.5 M for the 17 s that were left, and updates waited for up to 12.1 s. Three copies were back after 12 s, and no answer was wrong. We have not traced those waits.

## Third look

The simulated fleet shows the long waits as a flood of the combiner, and no longer has them. Do real machines agree, and does the rate gain now that the witnesses are no gateways?

Partly. With 256 million records, a window of 4,096 made 3.76 M moves a second, which is less than on the second look's machines. Two of these lost over half of their time, and the new packing costs CPU; we did not tell the two apart.
A window of 6,144 made 5.06 M for 60 s. Even with no fault, single updates waited for 3 to 4 s.

The same three faults kept updates waiting for 6.0 s at most, and 4.6 s on the median machine. The rate stayed at about half for 25 s, while updates spent 260 ms on average in their writers' queues. We have not traced that.
