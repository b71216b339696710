# Planning a cut while it is being stored

Rule C2 has the witnesses store each cut before anybody applies it. That round trip cost `moves` 4.3% on a quiet machine
(3.47 against 3.32 million a second, medians of five alternate runs on five nodes), which left little of the 5% that was allowed.

Gathering a cut's entries changes no replica, so it can be done during that trip. Two ways were raced, for 10 s each on one
machine of 32 cores. Other work disturbed the machine, above all in the first two rounds.

| version | million moves a second, by round | median | median of `lone`, ms |
| --- | --- | --: | --: |
| before members could trail | 3.51, 3.10, 3.49, 3.66 | 3.50 | 0.76 |
| nobody plans ahead | 2.83, 3.14, 3.38, 3.18 | 3.16 | 0.90 |
| the witnesses plan ahead | 3.00, 2.55, 3.16, 3.09 | 3.05 | 0.92 |
| every active member plans ahead | 3.15, 3.31, 3.47, 3.45 | 3.38 | 0.90 |

The last was chosen, since it beat both others in every round, although the ranges overlap. The first guess, that it would do for
the witnesses to plan, was wrong. The likely reason is that the sequencer is then busy planning when the responses come,
so the other members hear of the cut later than before and still have all their work to do.

The price is a second RPC to each member for each cut. On 16 machines of 4 cores it still paid: switched on and off in five pairs of 9 s, it gave
1.31 against 1.28 million moves a second, and a median of 84 against 89 ms. It has not been measured on 64, where messages are scarcer. A lone update gains
nothing, since its cut takes no time to plan.
