# Bug 213: with as many updates in flight as the limits allow, over half timed out

A model that tested 1839ed06 found it. 1,048,576 updates of 100 hot records committed in 5 to 6 s if 65,536 were in flight
at a time. If all were, about 600,000 timed out after 30 s.

Every 20 ms the writer looked at the deadline of every update. Once a look took longer than that, every turn had one.

Now it keeps the earliest deadline, and looks only when that has come. That alone would bring the trouble back as soon as
deadlines pass one after another, so two looks are also at least 200 ns apart for each update. The script then took 11.5 s
with all in flight and 11.0 s with a sixteenth, in a development build on busy cores, and every update committed.

`a_deep_queue_costs_no_time_until_a_deadline_has_come_and_then_each_is_kept` shows it. Without the fix its turns took 63 s,
where submitting the updates took 0.19 s.

The cost is that with a million updates in flight, one may end up to 0.2 s after its deadline, or still be sent in that time.
Its result says what happened.
