# Bug 302: `status` advises an empty start beside a checkpoint

A model that tested the fix of bug 152 found it. A node reads its newest checkpoint only as it starts, and `status` goes by that.
The advice removes no checkpoint. It is open, and has no test.
