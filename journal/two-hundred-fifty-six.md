# On 256 machines

Each run borrowed 256 virtual machines of 2 cores, with two workers on each.

## First look

The [simulator](counting.md) says that the walls at etcd and at the sequencer are gone, but its budget for two cores is a guess. Do real machines carry a load now, and what binds?

They did not. At `8627f878` the cluster was founded within seconds, and collapsed as soon as the benchmark began to load. Each witness in turn fell silent for over a second. Nearly every member then became a monitor and probed all the others.
Rivals proposed, etcd fell silent, and no map opened for 127 s, until the clients had gone. After that the map changed 45 times in 35 s. The census had loaded only 128 KiB on each machine, so it had shown none of this.

## Second look

Relays now form a grid, cuts go by a tree ([steady-traffic.md](steady-traffic.md)), and few members become monitors. Does that carry real machines through loading, and at what rate?
