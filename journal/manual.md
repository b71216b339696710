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

## From 58,000 words to under 50,000

At 3550dc01 the README, docs/ and the bindings' pages had 58,200 words by `wc -w`, after the redo log, the stewards and keyed tables had each
added pages. The aim was 50,000, with every reason, limit, format and upgrade step kept.

| Step | Words saved |
| --- | --: |
| The design pages cite a rule where they had retold it, and leave the operator's view to the operators' pages. The glossary keeps the words that no first page defines. Paths of source files go. | 5,080 |
| The operators' and users' pages give each step on one page, and the known issues do not repeat their headings. | 1,930 |
| Two further passes over sentences that announce a page, or repeat a script's own usage. | 1,050 |

The rest was left to the page of figures.

A wrong guess was that the deleted restore machinery would pay for much of it. Its pages had been rewritten with the code, and only the changelog's
`"newest"` and two help texts still described it.

About 250 paths went from the design pages. Every rule that had one is a variant of `Rule`, so a search for `Rule::R4` finds all its code, where the
list of paths could go out of date. ARCHITECTURE.md names the code of each step, and a test checks those names.

What went without being said elsewhere in the manual retold the code, and no promise or reason rests on it:

- Some thresholds, such as the 32 founders from which one adds the others, and the exact margin by which an unsent update is given up.
- Which fields the first trip of a read leaves out, and that a small lone read goes to few members.
- The names of the client's two background threads, of a stop's record, and of the steps that end an epoch where members may lag.
- Three diagrams that repeated the text beside them, two samples of output, a sample run of `one-of-many`, and the guide's example of `louvain`, which has its own page.

Two ways to a lower count were not taken. Moving the layouts or the models' differences to pages that are not counted would leave as much to read.
Writing tables without blanks round their bars would only have fooled `wc`.

**A second reader compared the diffs with what was left,** and mended about 65 places for 470 words. Most were reasons that had gone with a clause, or sentences that had become hard to read.
Four had changed their meaning. A ruling seemed to hold 6,500 values, which takes a writer's 16 batches. Every posted update seemed to end as `Unknown`.
A refused salvage was to be followed by a forced restore even if the missing nodes could come back. And the limits no longer said that the promises rest on their assumptions.
