# The gaps between the interfaces

## The problem

The [first table](columns.md#every-interface) had ten features, uniform ids and no checks. `tools/interfaces` now has 23, and
[the present figures](../docs/performance.md#every-interface). The workers take their ids from one file, so the driver can work out what the table must hold afterwards.
Four mistakes were planted in the Python worker, and each was caught: a lost addition, a short load, a restore that did nothing, and a limit that was off by one.

## What each change gave

These are from four cores of a crowded machine. The figures before are of one run, and those after are medians of three, so only large differences mean anything.
A share is Python's rate for each second of CPU, against Rust's.

| Gap | Change | Before | After |
| --- | --- | --: | --: |
| Python's `read_each` of 4,096 sets | It keeps the sets as they come, and copies them once. It had filled one buffer and cloned that. | 25% | 84% |
| `farline get` of 100,000 ids | It makes no string for each field. | 239,000 a second | 471,000 |
| Python's `all_reduce` of one number | The members agree on a type in the meeting that combines their values. Where their types differ, it now takes three meetings in place of two. | 48% of Rust's rate | 76% |
| Python's small calls | Plain arrays skip the checks for lists, the limits of types are cached, and a small copy keeps the GIL. | 65% | 58% |
| Python's update of 10,000 additions | Its steps are copied once less. | 65% | 71% |

The last two showed no gain beyond the noise. A call with a few records spends its time in the kernel and in about twenty Python functions, none of which stands out.

Part of Python's first gaps was the measurement's. OpenBLAS's idle threads spin after NumPy is imported, and had 12% of the worker's samples. The driver now allows it one thread.
That came between the two figures of the third and of the last row, so the last one's may be owed to it.

## What did not help

`farline load` makes 2.3 times the rate of b1e808a7 on four quiet cores, and 3.9 times on 32. The aim was three. These are median seconds for 4 million records on four crowded cores, of five runs in turn.

| | Seconds |
| --- | --: |
| As it is | 2.12 |
| The clients take turns with single ids, or with runs of 4, in place of 1,024 | 2.12, 2.43 |
| 16 updates in flight, of the same size or of half | 2.19, 2.16 |
| Updates of twice the size | 2.10 |
| Six clients | 2.09 |

The command and the nodes each take about 3 s of CPU there. A quarter of the command's is in forming batches, word by word. An edit that sets a run of words would change the inboxes' layout, and was not tried.

## What is left

- Threads that share a Python client gain nothing on updates and little on reads, since a blocking call keeps its turn while it waits.
- Python's large fetch-and-adds have 67% of Rust's rate for each core, and its reads of a few records 46 to 62%. The aim for arrays was 70%.
- A table that has grown still [costs more](growth.md#what-it-costs). Nothing was tried.
