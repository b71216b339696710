# Bug 287: an index in a plain NumPy array became the sources

A model that tested 49c0676d found it. `reset_index().to_numpy()` was read as source, target and weight, though the same
array was refused as text.

**Cause.** The check took rows of text.

**Fix.** It takes the values of any format. It also applies under titles that say nothing, such as `V1,V2,V3`, and to an
index written as `1.000`.

**Tests.** `a_real_doubt_is_named`, and `numpy_with_an_index` in checks/files.

**Cost.** An array that text would leave in doubt needs `--columns` too.
