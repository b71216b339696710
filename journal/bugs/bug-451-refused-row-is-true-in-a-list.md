# Bug 451: a refused row was true after `tolist` or `asarray`

Bug 364 had left this open, and a tester (a model) showed it in acc21263.

**Cause.** The rows were NumPy records. Any array without our class calls a record true if a field is not zero, and `tolist` makes a tuple of it, which is always true.

**Options.** A row of zeros, with the condition hidden in its padding, is still a tuple after `asarray(rows).tolist()`. A result that is no array would break slicing and joining too.

**Fix.** The array holds objects, whose truth NumPy always asks for. A field's name still works on the array and on each row. It no longer works on `asarray(rows)`, and the rows are no tuples.

**Test.** `test_nor_is_a_refused_row_true_in_whatever_is_made_of_the_array`.

**Cost.** To make the array and read one field takes 26 to 32 ns a row, against 2 to 17 before, on a busy machine. Without the comparison of addresses it took 59 to 71 ns.
