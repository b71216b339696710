# Bug 54: a transaction that read many fields passed its deadline, and could not be stopped

It was found by the review of 25be620. Each `get` went through every step so far, and added one, so a million took hours. The
transaction's own changes are now kept by record, and each is applied once. That costs a copy of each record that is both changed
and read.

The test is `a_transaction_reads_in_time_that_grows_only_with_what_it_reads`.
