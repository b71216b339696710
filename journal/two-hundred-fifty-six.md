# On 256 machines

Each run borrowed 256 virtual machines of 2 cores, with two workers on each.

## First look

The [simulator](counting.md) says that the walls at etcd and at the sequencer are gone, but its budget for two cores is a guess. Do real machines carry a load now, and what binds?
