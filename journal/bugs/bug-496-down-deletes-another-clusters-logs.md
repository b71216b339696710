# Bug 496: `farline down` deleted the logs of another cluster

Found by a tester who read the rules of disks, on real processes. It came of the fix of bug 416, and was never released.

**How it showed.** Two local clusters used one `--redo` folder in turn. The second synced and lost power, and `down` of the first then took its only copy away.

**Cause.** `dispose_of_logs` took every log under each folder that the directory had ever used.

**Fix.** Before the store is removed, the directory notes the clusters that it knows. Outside the directory, only their logs are touched. Descent would not do, since the second cluster had come back from the first's logs.

**Test.** `down_leaves_the_logs_of_another_cluster_that_has_used_the_same_folder_since`.
