# Figures for operators

## The problem

Reads and commits are one-sided, so no node's code sees an operation go by. Only the writer knows how many
updates a batch held, or how long it took. And messages are the scarce thing, so none may be added.

## What was chosen

| figure | from where | why not otherwise |
| --- | --- | --- |
| updates, conflicts, waits | the four spare words of the writer's ready line | They ride in a WRITE that is sent anyway. Outcomes are counted when the batch is ready, not when it closes: a writer that then rests sends nothing more, and its last batch would never be counted. |
| hottest records | one in 32 of the applier's runs of edits, at the primary | The applier writes a record once in a cut however hot it is, so sampling slots would rank all the warm ones alike. |
| most contended records | one in 32 of the forwarded updates | An update that keeps losing ends up at the combiner, so nobody else need be asked. |
| reads | the agent's count of lines | The agent knows no record, so the most *read* records are not known. |

The samples go into a Misra-Gries summary of at most 3,000 records, for a second at a time.

The node's thread leaves a report for the metrics thread five times a second, and never waits for it. That
thread serves HTTP by itself, with `httparse`, so that it can bound the connections and drop the oldest.

## Cost

One profile of five nodes and four workers under `bench moves`, 389,000 moves a second, in the optimised test
build: 17 of about 43,000 samples were in the new functions. That leaves out the summary's hash table, which the
profile does not tell from others, and what was inlined: a multiplication and a branch for each run of edits, and two additions
for each update. No run with and without was made.

## A wrong guess

The histograms' last bucket was first given the limit `f64::MAX`, taken for the library's way of saying
`+Inf`. It is not, and Prometheus's own Python parser refused the whole page. A test now asks for that bucket.

## Lag, lost packets, clients and tables

One machine that lost 1% of its packets doubled the time of `louvain`, while `top` called it healthy.

| Figure | From where | Why not otherwise |
| --- | --- | --- |
| A node's lag | The sequencer times each member over each cut. | Probes are too few for a slowest 1%. |
| Packets sent again | The kernel's socket diagnostics, by peer, once a second on a thread of their own. | The totals in `/proc` blame the senders of a machine that loses what it receives. `TCP_INFO` needs unsafe code, and misses the workers' own links. |
| A client's rates | The times that writers already report, with a word for their machine. | We first took the ready line's counts, and a test showed that those leave out whatever the combiner decides. |
| A table's rates | One counter for each region, and the sample that finds the hottest records. | An exact count of changes would cost the applier a step for each. |

With four machines in namespaces, `top` named the one whose incoming packets were dropped after 1.3 s in both runs. It named the next, whose outgoing ones were, after 2.0 and 2.7 s.
The test first dropped those on the machine itself, and nothing was sent again: TCP hears of such a drop at once, and does not count it.
The cost of the new counts was not measured. A client that only reads is still not listed.
