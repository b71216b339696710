# Bug 208: the result of a small read kept 16 MiB alive

A model that tested 1839ed06 found it. Sixty kept reads of one record grew the process by 951 MiB, and now by 35 MiB.

**Cause.** A round took any spare buffer, and its results held all of that.

**Fix.** A round that has used less than an eighth of its buffer hands over a copy, and the buffer stays spare. The
first draft let the large buffer go instead, which would allocate it again whenever large and small rounds alternate.

**Test.** The last of `bindings/python/tests/test_records.py`.

**Cost.** Such a round's records are copied once more. That was not measured.
