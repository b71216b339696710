# Bug 419: a lock on a file server kept nobody out

Found by a tester of what farline assumes of other software.

**How it showed.** Five nodes with their folders on a file server were cut off, and five others were started on the same folders. Those came back unasked, both clusters served, and an update that `sync` had confirmed was lost.

**Cause.** Only the directory was locked, and NFS keeps such a lock on the client. The label's earlier holders were still taken for ended.

**Fix.** `FolderLock` also locks a file wherever the file system is not known to be local. A server takes that lock away from a machine that is cut off, so there the label keeps no holders: neither the earlier ones nor the present one, which a later node on the server itself would take for ended.
The local file systems are listed, and not the others, since a mistake then costs only a command. A local folder gets no lock file, which would need room and could be deleted.
With bindfs for each machine, the new nodes now wait. Where it forwards locks, a second node is refused. No real NFS server was tried.

**Test.** `a_folder_on_a_file_server_is_refused_to_another_machine_until_its_holder_lets_go` in `crates/node/src/folder_lock.rs`, and the story `a_lock_on_a_file_server_proves_the_end_of_no_holder_before_it_or_after`.

**Cost.** After a power cut, logs on a file server come back only with the `recover --without` that `status` prints. That lost nothing on bindfs, and a stop needed no command. A server that passes on no locks still lets two nodes into one folder.
