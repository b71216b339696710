# The shape of the manual

**The problem.** At a7a3bf1d the manual had 57,000 words. Each change had added its sentence in as few words as it
could, so many sentences made sense only to somebody who knew the code. Three pages had over 7,000 words each, and three
had a table of words of their own.

**The options.**

| Option | What came of it |
| --- | --- |
| Compress further. | Not tried, because that is what had made the pages hard to read. |
| Drop the limits and corner cases. | Not tried, because an operator needs them on the day that they apply. |
| Write whole sentences, divide the pages by reader and task, and leave tuning to the code. | Chosen. |

**What it cost.** A wrong guess was that dropping repeats would pay for the longer sentences. It did not: the same pages
grew to 60,400 words, and leaving tuning thresholds to the code took back only 900. What shrank is what one reader needs
for one task.

| Page | Words before | Words after |
| --- | --: | --: |
| The README | 1,760 | 1,320 |
| The changelog | 3,100 | 2,260 |
| The longest page for operators | 8,880 | 1,550 |
| The design's first page | 8,710 | 4,690 |
| Recovery | 7,280 | 4,000 |

**What following the pages to the letter found.** No command gave a wrong result.

- The tutorial told its reader to kill a worker by hand, but its program ends in 1.7 s.
- The steps for changing the secret left a cluster of `farline start` unable to start.
- The steps for mending a table loaded a file that a salvage often does not write, and left the table under another
  name.
- One page said that updates are in doubt after the loss of 56 machines of 64, and another said 44. The code gives 44.
- `farline chaos` was described only in the journal, and the security page named two files that had moved.

Nothing had checked the links between pages, so `scripts/checking/links.py` does that with the linters.

## The design pages keep to rules and reasons

At cf4386d2 the design pages had 33,900 words. Much of that retold constants and the steps of one file, which went out of date
with each change. They now have 25,200, against an aim of 20,000. Thresholds went back to `timing.rs` and the `policy.rs` files,
and tuning to the comments of the files that do it. Every named rule and every stored format stayed. Those are about a quarter of
what is left, and the rest could not go without the reasons for them.

The users' pages were shortened at the same time, and that went too far at first. It dropped accepted titles of columns, rules for
numbers, defaults, exit statuses, and the names of JSON fields and metrics. A program can rely on those, so they were put back.
