# Bug 268: a restarted machine joined the other cluster of its home

A model that tested 49c0676d found it. Two clusters shared a home, and one used `FARLINE_SECRET_FILE`. One of its machines was
started again without that variable. It joined the other cluster with status 0, and printed that cluster's name.

`farline start` compared the secret with the one that its folder knew, but refused another only if the folder had etcd's data,
as five machines have. Now it refuses on every machine, unless a new `--join` or a secret on standard input asks for the change.

`a_machine_without_a_member_is_not_started_again_with_another_clusters_secret` shows it, and fails without the fix. The cost is
that after a change of secret the folder `start/` must be removed on every machine, as the manual already said.
