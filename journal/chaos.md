# Faults on real processes

The simulator runs the state machines, but not the sockets, threads, relay, register or signals around
them. `farline chaos` (crates/chaos) and the tests in crates/cli/tests/failover cover those.

All figures are from one 32-core machine that other builds and runs were using, at load averages of 30 to 320.

## How to cut a network

| option | why or why not |
| --- | --- |
| network namespaces, nftables | Real packet loss, but it needs privileges that an ordinary user lacks. Not tried. |
| a switch inside the fabric | Tests a code path that no real cut takes. Not tried. |
| a proxy in front of each node | Chosen. Real connections fall silent or are reset, for any user. |

A proxy must know who is calling. So each machine has an address of its own in 127/8, and its node
(`farline node --source`) and its worker bind their links to it. A cut holds the bytes of one direction and
delivers them when it heals. The register stays within reach of a node that is cut off, which is the harder
case: that node can still claim.

A cluster named with `--cluster` has no proxies, so it gets every fault but cuts and resets.

## How to check an hour

The simulator's checker needs a whole history in memory. Serial orders that respect real time compose, so the
workload moves to a fresh *page* of records every second, and no operation touches two. A page's history is
checked and dropped when its operations are over. Its digest stays, and is compared with later reads. The parent
process hands out every operation, so a killed worker takes no evidence with it. The simulator's workload is
written on the protocol's own types, so `chaos` has a smaller one for the public client, without snapshots.

| promise | what breaks it |
| --- | --- |
| one state; later reads see it; exactly once | no serial order explains a page |
| nothing acknowledged is lost | the same, or a closed page changes |
| a stopped writer settles in 2 s | its update shows later than that, or another operation waits longer |
| 5 s in a failover | any longer wait, counted from its own start even if a second fault came meanwhile |

At the default 10,000 operations a second, all processes together took 3 cores, and the parent 70 MB.

A wrong guess: the first runs all reported violations, because a killed worker's successor had the same number
in the history, and its updates were held to the dead one's 2 s.

## Does it catch anything?

Built with `sabotage`, `FARLINE_WITHOUT=RULE farline chaos --seconds 60 --seed 1 --rate 5000`, once each:

| without | result |
| --- | --- |
| R3, R6, R13 | no serial order, after 3 s |
| R4 | a closed page differs, at once |
| R5 | loading the table fails |
| R11 | an operation hangs, after 75 s |
| R12 | a closed page differs, after 20 s |
| R7 | **not caught**, nor in two runs of 50 s with nothing but cuts |

The likely reason for R7 is that a cut-off worker's reads share rounds with reads that are stuck on other nodes,
so its own node never answers one alone. R7 rests on the simulator. The suite keeps the run without R13.

## Two of five killed at full load

`scripts/lose-two`: `moves` on 2 million records with 16 workers for 20 s, and the sequencer and one more node
killed together. Five runs in a row, with no violation. The targets are 2 s and 20 s.

| load average before | moves a second | longest stall | three copies after |
| --- | --- | --- | --- |
| 75 | 1,027,000 | 0.85 s | 1.1 s |
| 99 | 207,000 | 1.04 s | 1.8 s |
| 191 | 196,000 | 0.99 s | 2.5 s |
| 272 | 216,000 | 1.05 s | 1.5 s |
| 321 | 232,000 | 0.96 s | 1.6 s |

These are killed processes, whose links are refused at once. A machine that falls silent is noticed only after
1.5 s: in `chaos` one costs about 1.8 s, and two in a row about 3.5 s.

## An hour

One run, built from 7f50a8f, with seed 87142258924237: **no violation**, and the longest stall was 3.35 s. Of its
28,149,627 operations, 15,029,315 were reads, 10,925,543 committed and 1,309,098 were refused. 883,985 timed out (one in 16
is given a deadline of under a second). 1,686 ended as unknown, of which 1,048 proved committed and 638 void.

| fault | times | fault | times |
| --- | --- | --- | --- |
| kill | 130 | cut | 67 |
| two kills at once | 48 | one-way cut | 80 |
| power off | 69 | partial cut | 48 |
| pause | 77 | two cut off together | 48 |
| slow node | 67 | link resets | 48 |
| restart at once | 48 | add | 48 |
| restart at the same address | 148 | drain | 48 |
| restart at a new address | 147 | worker killed | 119 |
| worker paused | 113 | **all** | 1,353 |

## Two more hours

After the work on speed, on a machine that was busy with other tests: **no violation**.

| commit | minutes | seed | operations | faults | longest stall |
| --- | --: | --- | --: | --: | --: |
| 36d6d6a | 60 | 106029685915779 | 28,588,270 | 1,321 | 3.51 s |
| f705498 | 30 | 115075286798579 | 14,225,605 | 640 | 3.43 s |
| f705498 | 30 | 142288735054582 | 14,230,486 | 659 | 3.50 s |

| fault | 36d6d6a | f705498 |
| --- | --: | --: |
| add | 46 | 46 |
| cut | 68 | 67 |
| drain | 46 | 46 |
| kill | 128 | 132 |
| link resets | 46 | 46 |
| one-way cut | 72 | 71 |
| partial cut | 47 | 46 |
| pause | 72 | 71 |
| power off | 70 | 67 |
| restart at a new address | 136 | 152 |
| restart at once | 46 | 46 |
| restart at the same address | 154 | 137 |
| slow node | 69 | 67 |
| two cut off together | 47 | 46 |
| two kills at once | 46 | 45 |
| worker killed | 117 | 108 |
| worker paused | 111 | 106 |

## After the work on cuts

Again on a busy machine: **no violation**.

| commit | minutes | seed | operations | faults | longest stall |
| --- | --: | --- | --: | --: | --: |
| 25f3d01, three small changes earlier | 60 | 139011890426875 | 28,732,769 | 1,319 | 3.37 s |
| 35639b1 | 30 | 210942227318356 | 14,223,318 | 643 | 3.22 s |
| 35639b1 | 30 | 178084811410125 | 14,288,958 | 633 | 3.14 s |

The faults of the last two: add 45, cut 76, drain 45, kill 125, link resets 45, one-way cut 72, partial cut 46, pause 66, power off
58, restart at a new address 145, restart at once 46, restart at the same address 128, slow node 68, two cut off together 45, two
kills at once 45, worker killed 116, worker paused 105.

## With links that stall

`chaos` now also stalls single links. On an overloaded machine, **no violation**:

| commit | minutes | seed | operations | faults | longest stall |
| --- | --: | --- | --: | --: | --: |
| 6498e04, three small fixes before the last | 60 | 270102763753719 | 28,701,759 | 1,282 | 3.45 s |
| de6ed58, two before | 25 | 117236528254780 | 11,917,005 | 525 | 3.49 s |

The faults of the first: add 44, cut 60, drain 44, kill 119, link resets 44, link stalls 44, one-way cut 64, partial cut 43, pause 64, power off 73,
restart at a new address 144, restart at once 43, restart at the same address 134, slow node 64, two cut off together 44, two kills at once 43,
worker killed 99, worker paused 112. Two runs of earlier commits were ended after 28 and 20 minutes, with no verdict.

## Around the work on overload

**No violation** in any. The last two ran side by side.

| commit | minutes | seed | operations | faults | longest stall |
| --- | --: | --- | --: | --: | --: |
| 067cd9c | 60 | 157801380212657 | 28,686,812 | 1,252 | 3.54 s |
| b497d50, one fix before the last | 60 | 252755275892320 | 28,924,331 | 1,242 | 3.32 s |
| 68b3da7 | 30 | 178547101415789 | 14,373,621 | 646 | 3.52 s |
| 68b3da7 | 30 | 187040398558639 | 14,519,991 | 654 | 3.15 s |

The faults of the last two: add 44, cut 67, drain 44, kill 120, link resets 44, link stalls 44, one-way cut 74, partial cut 43, pause 65, power off 58, restart at a new address 131, restart at once 44, restart at the same address 135, slow node 63, two cut off together 44, two kills at once 44, worker killed 109, worker paused 127.
Three runs of earlier commits were ended after 17, 12 and 10 minutes, with no verdict.

## With inheriting

An hour at 6e0ebfc, two small fixes before the last, with seed 10501: 28,568,853 operations, 1,289 faults, a longest stall of 3.70 s, and **no violation**.
The faults: add 42, cut 62, drain 42, kill 137, link resets 42, link stalls 42, one-way cut 55, partial cut 43, pause 62, power off 61, restart at a new address 141, restart at once 42,
restart at the same address 143, slow node 65, two cut off together 43, two kills at once 43, worker killed 114, worker paused 110.

## With members that trail

Five kinds of fault aim at them: `while-trailing`, `kill-two-at-waking`, `during-return`, `relapse` and `wake-when-lost`.
A cluster counts as whole only when no member trails, and the timeline has a lane for each cause of trailing.
Three runs of 270 s, side by side on a busy machine, with a build for tests: **no violation**.

| faults chosen from | seed | operations | faults | times a member trailed | times one came back | longest stall |
| --- | --: | --: | --: | --: | --: | --: |
| all | 11 | 2,004,191 | 96 | 85 | 27 | 1.14 s |
| the five | 12 | 1,950,420 | 91 | 95 | 43 | 1.12 s |
| the five, `add-and-drain`, `slow`, `partial-cut` and `during-rebuild` | 13 | 2,016,821 | 116 | 106 | 45 | 1.19 s |

At ee6144b six runs of ten minutes, each on a virtual machine of 8 cores, with seeds 172027 to 172032, had 25.0 million operations, 1,193 faults, a longest stall of 1.89 s,
and **no violation**. That adds up to an hour, but no one cluster has yet run for that long with members that trail.

The suite's run without R13 is now one without C6. The tests on real processes found two bugs in the new protocol:

- **A salvage gave up records that a member still had.** With new nodes to make up three machines, it left out a member
  that was serving its probation, and lost 249,856 of 1,048,576 records just after saying that it would lose none. A shard may now
  be stranded only if every member that is left takes part.
- **A timeout blamed a lost member.** Such a member stays in the map, so clients keep asking it for news, and its refusal hid
  the true reason, that updates wait for a third machine.

## Bugs found

1. **No new client could connect while etcd was down**, though the nodes were serving. Clients now keep the
   members' addresses beside the secret, and ask those. A machine that has never connected still needs etcd.
2. **A node that had just been cut off could claim, and the others waited 1.2 s for it** although they
   suspected it. Two silent faults in a row stalled for up to 4.5 s. They now wait 0.4 s for such a claim. The
   longest stalls of five seeds went from 4.1 to 4.5 s (150 s each) to 3.1 to 3.5 s (85 s each, on a quieter
   machine), but for one of 4.4 s, in which the second fault paused a worker's relay.
3. **A worker waited 3 s for a paused relay**, long after that node had left the map. It now waits 1 s for a
   relay that it no longer wants. The longest stall of such a pause went from 3.0 s to 1.8 s.
4. **Garbage ended nodes and clients.** The fuzz test (crates/protocol/tests/garbage) damages a small cluster's own
   traffic, and found these in its first 240 runs of each channel:
   - a map with a wrong index or count, in a call or in the register, panicked nodes and clients;
   - a cut that did not decode ended the node;
   - a cut or ledger that gave a seat twice panicked it;
   - an image with a huge offset overflowed a bounds check;
   - a damaged slot or older version tripped an assertion in the reader.

   Maps, tables, ledgers and the register's value are now checked as they are decoded, and a cut before it is
   applied. After that, 1,200 runs of each of nine channels passed. A lie that is well formed, from a holder
   of the secret, can still stall a cluster or spoil its records.

The tests of 2 and 3 are `the_claim_of_a_suspected_node_is_not_waited_for_like_that_of_a_live_one` and
`a_paused_relay_is_given_up_sooner_once_it_is_no_longer_wanted`. Each fails with its fix taken out.
