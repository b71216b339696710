# The gaps between the interfaces

## The problem

The [first table](columns.md#every-interface) had ten features, uniform ids and no checks. `tools/interfaces` now has 23, and
[a whole table](#the-whole-table-of-712e1c21). The workers take their ids from one file, so the driver can work out what the table must hold afterwards.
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

## The whole table of `712e1c21`

This is what one worker gets through each interface, and not what a cluster can carry. It was measured with `712e1c21`, on a
virtual machine with 32 AMD EPYC cores that ran nothing else.

    pip install ./bindings/python
    python tools/interfaces/table.py --seconds 0.5      # about 12 minutes; --only picks features

- Five local nodes hold a million records of 96 bytes. Each run draws new records and ids, and 1% of the records get 30% of the ids.
- The worker waits for each call before it makes the next, except in `moves`. The rows from `barrier` to `apply` are for each of a group's four members.
- Every record that is read must have the right id, and every fetched or combined value must be right. After each run, every byte of the table is compared with what it should hold.
- The command's time is that of one call, with its start and its connecting. Its files are NumPy's unless the row says otherwise.

Each cell is items a second, and the median of three runs, which often differ by a fifth. The last column is Python's rate for each
second of its own CPU, as a share of Rust's.

| Feature and items | In a call | Rust | C | Python | Command | Python's share |
|---|--:|--:|--:|--:|--:|--:|
| `read`, records | 1 | 7.3k | 7.26k | 4.57k | 142 | 56% |
| `read`, records | 100,000 | 10.8M | 9.2M | 10.4M | 561k | 100% |
| `read`, records, 8 threads with a client each | 1 |  |  | 6.04k |  |  |
| `read`, records, 8 threads with one client | 1 |  |  | 7k |  |  |
| `read`, records, 256 tasks of asyncio | 1 |  |  | 33.4k |  |  |
| `read`, records, 8 threads with a client each | 100,000 |  |  | 44.4M |  |  |
| `read`, records, 8 threads with one client | 100,000 |  |  | 11.1M |  |  |
| `fields`, records of one field | 1 | 6.92k | 6.63k | 4.62k | 122 | 62% |
| `fields`, records of one field | 100,000 | 13.2M | 11M | 14.1M | 958k | 110% |
| `range`, records | 16 | 92.9k | 89.1k | 54.4k | 1.69k | 56% |
| `range`, records | 100,000 | 9.9M | 9.12M | 12M | 769k | 106% |
| `read_each`, sets of 7 | 16 | 88k | 90.2k | 55.4k |  | 61% |
| `read_each`, sets of 7 | 4,096 | 975k | 926k | 860k |  | 94% |
| `snapshot`, records | 1 | 1.22k | 1.15k | 990 |  | 46% |
| `snapshot`, records | 100,000 | 7.6M | 5.87M | 7.69M |  | 107% |
| `update`, additions | 1 | 963 | 976 | 903 | 90 | 89% |
| `update`, additions | 10,000 | 2.05M | 2.02M | 1.89M | 351k | 99% |
| `update`, additions, 8 threads with a client each | 1 |  |  | 4.42k |  |  |
| `update`, additions, 8 threads with one client | 1 |  |  | 1.01k |  |  |
| `update`, additions, 256 tasks of asyncio | 1 |  |  | 19.7k |  |  |
| `update_each`, updates of 2 records | 16 | 10.9k | 11.5k | 9.74k |  | 79% |
| `update_each`, updates of 2 records | 16,384 | 705k | 667k | 658k |  | 91% |
| `varying`, updates of 2 to 16 records | 16 | 11.2k | 11.4k | 9.29k |  | 73% |
| `varying`, updates of 2 to 16 records | 16,384 | 272k | 292k | 268k |  | 101% |
| `moves`, moves | 256 | 121k | 133k | 99.9k |  | 75% |
| `moves`, moves | 4,096 | 331k | 318k | 324k |  | 93% |
| `transact`, records | 1 | 794 | 727 | 615 |  | 75% |
| `transact`, records | 1,000 | 343k | 335k | 328k |  | 98% |
| `bounded`, additions below a limit | 1 | 752 | 756 | 691 | 92.1 | 77% |
| `bounded`, additions below a limit | 16,384 | 952k | 930k | 996k |  | 96% |
| `fetch_add`, on one counter | 1 | 828 | 880 | 745 | 91.3 | 71% |
| `fetch_add`, on one counter | 16,384 | 2.34M | 2.36M | 1.7M |  | 67% |
| `min_max`, records | 1 | 919 | 950 | 775 | 88.3 | 72% |
| `min_max`, records | 16,384 | 1.67M | 1.54M | 1.55M |  | 92% |
| `barrier`, barriers | 1 | 507 | 497 | 471 |  | 86% |
| `all_reduce`, numbers | 1 | 413 | 394 | 363 |  | 84% |
| `all_reduce`, numbers | 10,000 | 2.25M | 2.28M | 2.09M |  | 89% |
| `exchange`, words to each member | 1 | 416 | 416 | 346 |  | 80% |
| `exchange`, words to each member | 8,000 | 905k | 905k | 920k |  | 96% |
| `tasks`, additions in a task | 1 | 303 | 318 | 259 |  | 74% |
| `tasks`, additions in a task | 10,000 | 1.03M | 1.01M | 1.03M |  | 95% |
| `apply`, additions under a key | 1 | 549 | 531 | 479 |  | 84% |
| `apply`, additions under a key | 10,000 | 1.54M | 1.51M | 1.41M |  | 93% |
| `load`, records | 1 | 874 | 963 | 787 | 57.6 | 89% |
| `load`, records | 1,000,000 | 1.77M | 1.86M | 1.71M | 2.59M | 93% |
| `load`, records, csv | 1,000,000 |  |  |  | 882k |  |
| `load`, records, parquet | 1,000,000 |  |  |  | 1.72M |  |
| `export`, records | 1,000,000 | 9.39M | 9.26M | 8.27M | 4.73M | 86% |
| `export`, records, csv | 1,000,000 |  |  |  | 1.5M |  |
| `export`, records, parquet | 1,000,000 |  |  |  | 1.93M |  |
| `grow`, records | 1 | 730 | 693 | 652 | 94.5 | 80% |
| `grow`, records | 100,000 | 13.9M | 13.8M | 14.1M | 6.77M | 86% |
| `checkpoint`, records | 1,000,000 | 3.16M | 3.01M | 2.99M | 3.05M | 72% |
| `restore`, records | 1,000,000 | 2.36M | 2.43M | 2.34M | 2.34M |  |

For small operations from Python, use arrays or asyncio. Threads gain much only with a client each, and those that share one take turns.

The same machine gave these, with the five nodes and their clients all on the same cores. They are medians, with the range of the runs.

| | On 4 cores | On 32 cores |
| --- | --: | --: |
| `farline load` of 4 million records, in seconds | 1.76 (1.55 to 2.23) | 1.11 (1.08 to 1.19) |
| The same with b1e808a7 | 4.11 (3.94 to 5.25) | 4.38 (4.05 to 4.53) |
| `farline bench tickets`: millions of fetch-and-adds a second on one counter, over 10 s | 2.3 (2.2 to 2.7) | 12.1 (12.0 to 13.1) |
| The same with the sequencer killed midway. No value was given twice or skipped. | 2.3 (2.2 to 2.6) | 11.9 (11.7 to 12.5) |

## Some rows again, with `44fef260`

This ran three times on an otherwise idle virtual machine with 32 AMD EPYC cores, and each cell lists the runs in order. The items are those of the table above.

    python tools/interfaces/table.py --seconds 0.25 --turns 1 --only read update_each varying moves load update

Each run was interrupted after 60 s, so only one reached a row of `update`. No check failed. The machine is not that of the table above, and the runs are half as long, so only large differences mean anything.

| Feature | In a call | Rust | C | Python | Command | Python's share |
|---|--:|--:|--:|--:|--:|--:|
| `read` | 1 | 7.07k, 6.84k, 6.96k | 8.06k, 7.96k, 7.36k | 4.82k, 4.54k, 3.42k | 107, 124, 79.2 | 57%, 59%, 44% |
| `read` | 100,000 | 11.1M, 11.5M, 8.3M | 9.73M, 7.98M, 7.35M | 11.3M, 9.54M, 6.63M | 637k, 595k, 497k | 104%, 82%, 83% |
| `read`, 8 threads with a client each | 1 |  |  | 5.92k, 6.32k, 4.55k |  |  |
| `read`, 8 threads with one client | 1 |  |  | 6.85k, 6.94k, 5.93k |  |  |
| `read`, 256 tasks of asyncio | 1 |  |  | 39.1k, 34.8k, 27.8k |  |  |
| `read`, 8 threads with a client each | 100,000 |  |  | 36.2M, 40.4M, 36.7M |  |  |
| `read`, 8 threads with one client | 100,000 |  |  | 7.02M, 9.75M, 8.36M |  |  |
| `update_each` | 16 | 11.3k, 12.5k, 13.7k | 8.77k, 14.3k, 14.9k | 7.55k, 12.7k, 12.1k |  | 55%, 86%, 65% |
| `update_each` | 16,384 | 757k, 1.04M, 1.28M | 772k, 1.01M, 1.15M | 862k, 894k, 1.08M |  | 105%, 91%, 88% |
| `varying` | 16 | 11k, 12.4k, 12.5k | 10.5k, 11.4k, 12.5k | 9.95k, 11.8k, 10.2k |  | 64%, 83%, 57% |
| `varying` | 16,384 | 320k, 274k, 251k | 318k, 354k, 286k | 269k, 375k, 321k |  | 94%, 145%, 138% |
| `moves` | 256 | 113k, 152k, 140k | 113k, 165k, 145k | 112k, 121k, 131k |  | 78%, 67%, 73% |
| `moves` | 4,096 | 421k, 500k, 556k | 474k, 549k, 531k | 386k, 523k, 507k |  | 76%, 92%, 84% |
| `load` | 1 | 978, 1.09k, 1.07k | 991, 1.07k, 894 | 910, 838, 960 | 52.6, 54.9, 51.3 | 65%, 50%, 66% |
| `load` | 1,000,000 | 1.89M, 2.1M, 2.39M | 1.88M, 2.24M, 2.3M | 1.77M, 1.8M, 2.22M | 2.37M, 2.56M, 2.34M | 98%, 88%, 93% |
| `load`, csv | 1,000,000 |  |  |  | 913k, 972k, 877k |  |
| `load`, parquet | 1,000,000 |  |  |  | 1.33M, 1.25M, 1.4M |  |
| `update` | 1 | 1.17k | 1.23k | 908 | 94.2 | 63% |
