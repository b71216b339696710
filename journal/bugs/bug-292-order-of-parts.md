# Bug 292: `load` refused the parts `1-1`, `1-2`, `2-1`, and put January before November

Both were known issues of 49c0676d. 1839ed06 had loaded the first folder rightly.

**Cause.** A later number could begin again only at 0, and each shape of date had a test of its own.

**Fix.** `calendar.rs` has one rule: numbers prove no order if some way of writing dates gives them another.

**Tests.** Those in `order.rs`, and `parts_may_be_counted_twice_over_but_not_by_months_that_span_a_new_year`.

**Cost.** The parts `1`, `2`, `12` are refused. All twelve months are still taken from `01` on, because twelve counted
parts have the same names.

**The rest.** Those names have two readings, so a whole round of months, weeks or days now proves no order, unless the names have a year or call themselves parts.
`a_whole_round_of_the_calendar_may_have_begun_anywhere` shows it, and checks/files draws a year that begins in July, which the old command loaded wrongly. It costs a
renaming for `1.csv` to `12.csv` with no index. Programs that count their parts begin at 0.

**What that broke.** A tester (a model) found that be7a6580 refused `data_1.csv` to `data_12.csv` though an index ran through them, because such names were left in the order 1, 10, 11,
12, 2. They are now sorted by their numbers, and still prove no order. The same test shows it.
