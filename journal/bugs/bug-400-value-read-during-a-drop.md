# Bug 400: the arbiter could read a counter's old value while a table was dropped

**How it showed.** It did not. A tester found it by reading, and 556 drops on real processes did not bring it out. It was never released.

**Cause.** When a table with bounded counters is dropped, the arbiter forgets all its values. It relied on the drop's cut settling before any writer could ask for one again.
But a writer of other tables keeps its session, and the arbiter now [looks ahead](../looking-ahead.md) while cuts are open. It could then read a value before the last changes had been applied, and keep it. A limit could be passed, or a ticket given twice.

**Fix.** No value is read until the drop's cut has settled, as after a blind batch.

**Test.** `a_value_that_a_drop_has_made_it_forget_is_not_read_until_the_drop_has_settled`, among the arbiter's own tests. No test has the whole race.

**Cost.** Bounded updates that come just after a drop wait for one cut.
