# Under a quota, a checkpoint removed older ones in vain

**How it showed.** With a quota too small for the new checkpoint, every older one but the newest was removed, and the checkpoint failed all the same.

**Cause.** Whether removal would help was reckoned from the disk's free space, which knows nothing of most quotas.

**Fix.** A save that the system refuses notes how much had been accepted, and that stands for the node's free space. It counts to its end even if another node's failure has
abandoned it, since quotas differ. `quotactl` was no option, because it does not work on NFS.

**Test.** `crates/cli/tests/checkpoints/quota.rs` failed before the fix. Its quota is a preloaded library, and no real one was tried.

**Cost.** A quota that accepts nothing may be overdrawn by any amount, so nothing is removed then, even if it is only just full. Nodes that share one quota are each judged by what
they got of it, so a checkpoint can be refused that would just have fitted.

**What is left.** A node that is abandoned before it has met its quota learns nothing. If another's failure then costs a checkpoint, that one may have gone in vain.
