# Bug 231: a crowd of clients kept scheduled checkpoints from being taken

A model that tested 1839ed06 found it. While clients held every descriptor that a node allows them, their updates went on,
but no scheduled checkpoint was taken. The schedule connects as a client from within the sequencer's process, and was turned
away like any other. The loaders of a restore connect in the same way.

Now every link that a node's process opens counts as a node's, and may use the descriptors that are kept for the cluster. An
option of the client was not chosen, because each new caller within a node would have had to remember it.

`a_crowd_of_clients_keeps_no_scheduled_checkpoint_from_being_taken` shows it, and fails without the fix. No test covers the
loaders. The cost is that a checkpoint takes up to two descriptors for each node out of the sequencer's reserve while it runs.
An operator's command is still a client, and can be turned away.
