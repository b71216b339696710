# Bug 87: a `LocalCluster` outlived its owner if that had forked workers

It was found by the review of 25be620. The reaper waited for a pipe to close, and the workers held it open. It now also looks five
times a second whether it has another parent. It is told whether the cluster is temporary, so that such a cluster's checkpoints go
too.

The test is `test_a_local_cluster_goes_with_its_owner_though_that_has_children_and_a_checkpoint`.
