# A thread that carries on while the program is away

## The problem

A client moved only in its calls, so any gap between two of them might have been a stop. To keep promise 4 it had to treat each as one.
A transaction whose closure slept for 1.3 s ended as `Paused`, though an older guide had said that a closure may take as long as it likes.
Bugs [93](bugs/bug-93-hidden-pause.md), [135](bugs/bug-135-starved-client-is-paused.md), [138](bugs/bug-138-ctrl-c-waits-for-a-shared-client.md)
and [139](bugs/bug-139-short-stop-behind-a-callback.md) had the same cause. Three mechanisms excused single kinds of gap: a lookout for the
library's own long work, a watcher for a call's wait, and accounts that carried the stops of such a wait over to the engine.

## The options

Only the last was built, so the others have no numbers.

| Option | Why not |
|---|---|
| One thread owns the sockets, and calls send it messages. | Every operation would cross cores twice, and a lone one would wait for two wakings. |
| A thread for each client, which waits on its sockets. | A program that came back would have to wake it first, which takes one more descriptor in every poll. A process with 1,500 clients would have 1,500 more threads. |
| One thread for the process, which both watches and takes turns. | While it is in a long turn, nobody notes that the process runs. That is bug 135 again. It is what happens if no second thread can be started. |
| **A watcher and a carrier for the process.** | Chosen. |

The watcher notes every 20 ms that the process runs, while anything is in hand. A gap in the notes of all threads is a stop, and the engine's
rules for stops are unchanged. Each client says when its next turn is due, 30 ms after the last. Only if it misses that does the carrier touch its lock,
and take turns that never wait, 1 to 10 ms apart. An idle client is due every minute or two, to read the witnesses' clocks.

A program that polls pays one uncontended lock for each submission and poll. Completions are fetched a queue at a time, and the tables are
checked against a copy of the view, so neither takes the lock.

A client with `on_commit_step` is watched but its updates are not carried. The C header promises that hook the caller's thread, and a hook that blocked would hold up
every other client of the process.

## What it costs

Four runs of each commit in turn, on 32 cores (AMD EPYC), in the order in which they ran. In the second pair the host took 25 s of the cores' time, and 4.5 s in the third run before and the fourth after.

| | Before (4abde728) | After (0208e5c5) |
|---|---|---|
| `bench moves`, million a second | 2.97, 1.99, 2.69, 2.97 | 3.01, 1.96, 2.91, 2.47 |
| its slowest 1%, ms | 13.3, 22.5, 16.3, 13.2 | 13.4, 22.2, 14.0, 18.1 |
| `bench lone`, moves a second | 817, 710, 771, 826 | 866, 727, 808, 842 |
| Python, rounds of 256, thousand moves a second | 113, 101, 116, 120 | 114, 108, 112, 120 |
| Python, rounds of 4,096 | 404, 386, 371, 358 | 383, 367, 381, 414 |
| Its Rust rival, rounds of 256, thousand moves a CPU second | 290, 278, 291, 300 | 285, 275, 280, 287 |
| Its Rust rival, rounds of 4,096, the same | 705, 729, 624, 629 | 658, 631, 617, 670 |

Every median is within the earlier range, or better. The rival's rounds of 256 took 1 to 4% more CPU in each pair, which may be the lock and the watcher's 50 wakings a second.

## What went wrong on the way

- Tests that staged a fault between a submission and the next poll had relied on nothing moving. They were given a hook that does nothing. The 31 failover tests in the files that used it pass without, since each fault follows its submission at once, so they now run with the carrier.
- The audit hides a pause by entering a time namespace, which Linux allows only to a process of one thread. Its writer is now kept from starting the watcher.
- A `Handover` is `Copy`, so nothing tells when its work is over. After `Client::hand_over`, the watcher stays awake for the client's life. The library's own work uses a guard instead.

**The benchmark itself relied on an update staying put until the next poll.** With 1,000 workers on 32 cores, 2 runs of 12 reported a wrong fingerprint, and nothing else. A worker that was kept from polling had an update sent and answered
by the carrier, while its page of the intent log was still being filled. That page was then freed twice, and two updates shared one entry. Such early answers came 26 times in seven runs.
With sleeps put in the worker's loop, 2 runs of 5 reported it, and none of 5 once the driver held its updates back until their entries were saved. Seven runs of 1,000 workers were then clean too. The log now asserts that order.

## What remains

A hidden pause was still missed if it struck while the client connected, or if all three witnesses had gone since the last reading. [That has been mended](bugs/bug-93-hidden-pause.md#the-rest).
One carrier serves all the clients of a process in turn, so a long turn of one can get another evicted, which costs only time.
