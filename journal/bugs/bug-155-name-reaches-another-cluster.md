# Bug 155: a command that named one cluster was carried out on another

A model that tested 1839ed06 found it.

**How it showed.** Two clusters were started as the manual says, so both were named `lab`. On a machine of the first, `farline table drop` with all the addresses of the second dropped the first one's table.

**Cause.** The secret and the remembered members of etcd were found by the name's last word alone, and those members were asked before the ones in the name.

**Fix.** A printed name ends in a mark of the secret, and reading the secret fails if the two disagree. The remembered members count only for a name with a mark. A name without one gets it from `ClusterName::identified`, which every client and every use of the store passes through:

- If all its addresses are those of present members, nothing is asked.
- Otherwise each address is asked. It answers under our authority, or under another, or not at all.
- The supervisors keep every member's address in etcd, and each machine has a copy. `means_ours` weighs the two kinds of evidence.

| option | why, or why not |
| --- | --- |
| Ask only the addresses in the name | A name would die with its machines. |
| Follow a name that has any address of a former member, as the finder proposed | A machine that goes from one cluster to another makes each name fit both. |
| The mark alone | The names that 1839ed06 has printed lack it. |
| Follow a name whose addresses are all silent | The other cluster may only be stopped. |

**Homes of 1839ed06** have no former members. After an upgrade, the supervisors enter the names that they were joined by. The first machine's address is proved by etcd's cluster id, which is a hash of it in 3.4 and in 3.6.
So no `--initial-cluster-token` is given at the first start, though the finder had that as a lead. Two etcds that are founded at one address have different secrets, and cannot talk to each other.
This was run once by hand: three machines were started and replaced under 1839ed06, and after the upgrade both printed names worked, and a stranger's address was refused.

**Tests.** `a_command_that_names_another_cluster_is_not_carried_out_on_this_one` and `names_outlast_all_the_machines_in_them` in `cli/tests/start/names.rs`, and the table in `config/src/identity.rs`.

**Cost.** A name without a mark costs up to 0.5 s for each connection if a former member in it is silent. It is refused if another cluster answers at one of its addresses and ours at none, since it may then be that cluster's name.
So is a name of 1839ed06 whose machines had all left before the upgrade, unless it has the first machine or a machine was joined by it. The refusal prints the name to use.

**What no rule can tell.** A name without a mark, all of whose answering machines have gone over to the cluster of this machine's secret, is also a name of that cluster.
