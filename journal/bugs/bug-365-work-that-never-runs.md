# Bug 365: `Group.run` of an `async def` ran nothing, and closed the group

**Cause.** To call such a function only makes a coroutine. `transact` looked at the function, but so missed a lambda that returns one.
The sink of `export_to`, the `receive` of `exchange` and the observers had no check.

**Fix.** Every callback passes `eager`, which looks at the function and at each result. It refuses a coroutine, a generator, a `map`
or a `filter`, or a list that begins with one. Work and a transaction's body must have finished, so they may not return a future either.

To await the work instead would have had `run` own an event loop, which fails in a notebook. `asyncio.run` in a lambda does the same in the open.

**Test.** `bindings/python/tests/test_misuse.py`.
