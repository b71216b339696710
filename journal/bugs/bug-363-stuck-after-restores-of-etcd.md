# Bug 363: a simulated cluster stayed stuck after four restores of etcd and a salvage

The simulator found it with seed 9034020453, the only one of about 30,000 new seeds that failed. etcd went back four times, among three crashes
and a join. The operator then ordered a salvage. Maps opened, and two nodes that joined afterwards trailed as late for good. No answer was wrong.

**Open.** The cause has not been traced, and it has not been tried on real processes. `checks/known/stuck-after-restores.ron` shows it.
