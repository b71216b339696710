# Bug 235: `run` returned nothing for a result that had counted

A model that tested 1839ed06 found it.

**Cause.** If `close` failed after the group was closed, the next `join` returned nothing, and so did `run`.

**Fix.** `run` keeps the result, and returns it if the group was closed in its generation. A failure to drop the group's
tables no longer fails `close`, and whoever joins a closed group drops what is left.

**Test.** The last of `bindings/python/tests/test_fence.py`.
