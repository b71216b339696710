# Breaks of the store that were none

C11 takes two things for a break of the store that are none. One made a cluster wait for an operator (bug 427), and the other sent all its members to etcd (bug 458).
`model/breaks.pml` has both new rules. It finds two sides that serve if either of their conditions is left out.

## A silent member (427)

One member of etcd is restarted while another is silent. One that has run on against one that has not is a break, and nothing took that back.

| Option | Why not |
|---|---|
| Give no verdict while the silent could outvote | If the silent machine never returns, nothing is put in doubt, so `repair --confirm-ended` has nothing to end. Nor would the node ask the members while they are there. |
| The same, with a time limit | A machine that is away for longer still needs an operator. |
| Let any node that has seen no break end a doubt | It is sound by C11. But a map that is put back is the only defence against a restore that the checks miss, and this would undo it. |
| **Report the break, and withdraw it if the late answers would have prevented it** | It was chosen. |

Only a node that had no other reason to distrust the store may end the doubt. Otherwise a false break that is withdrawn would end the doubt of an earlier, real one (`WITHOUT_C11_TRUST`).

**A wrong guess.** The first version gave that trust only after a response with the node's own map. The story passed, since it had the node read once, and the real cluster stayed stuck:
a calm node never reads after its map has opened. The response that comes with the break now counts, and the story no longer reads.

**Another wrong guess.** It was enough that the late answers would have prevented the break. One old member could so withdraw a real restore ([bug 503](bugs/bug-503-old-member-withdraws-a-restore.md)).

**What is left.** The appeal is in the node's memory. If every node that has put the map in doubt ends before the silent machine returns, an operator is still needed.

## A first look (458)

A plain member of a crowd never checks the store, so a new witness has not watched the time before its first check. It asked all to vouch, and the sealed members then
had to renounce the very map that was being made.

| Option | Why not |
|---|---|
| Pass the lives of etcd's members on with the probes | It needs a new message, and a deputy that follows five dead witnesses still has a first look. |
| Put the request off while a proposal is under way | The witness then cannot propose, and if the coordinator dies it has to ask the sealed after all. |
| **Count only unsealed answers, until the proof is needed** | It was chosen. Only a map that leaves out members with every shard needs the proof, and any other was already made without a check. |

To count sealed answers too would be wrong (`WITHOUT_C11_UNSEALED`). The node insists before it proposes such a map, since sealed witnesses could no longer vouch.
Clusters of up to 16 machines keep the old rule, since all their nodes watch from the start. After a real break, sealed members still read etcd.
