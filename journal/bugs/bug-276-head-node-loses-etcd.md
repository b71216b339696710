# Bug 276: a machine without a node lost etcd once all its members had moved

A model that tested 49c0676d found it. All five machines of a cluster's name were drained in turn. A head node still read
records, but its `status` said that etcd had no quorum. Its `stop` could not clear the map, so the next start reported a power cut.

Only a supervisor looked for members beside the nodes that it knew. That search is now the roster's, and `status` and `stop`
use it when no known member answers. A checkpoint from such a machine before either is confirmed as if etcd were down.

`a_machine_without_a_node_finds_etcd_after_all_its_members_have_moved` shows it, and fails without the fix. While etcd is really
down, `status` in a cluster of over five machines can take 1.5 s longer.
