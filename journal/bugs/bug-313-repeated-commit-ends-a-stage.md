# Bug 313: a commit at a loop's top ended its stage when it was made again

A tester (a model) found it. The stage's tasks then happened twice. It took `commit_with_next_call`, or a state with the time in it.

**Cause.** The first always counted as the end of a stage, and so did a `commit` with another state once any name had been used.

**Fix.** A commit of the stage from which the members have resumed ends nothing until they have come to one of the queues that
the stage had used. The members vote on that, so both calls go by the same answer. A tester then lost a round whose second try
needed no queue, so a `forget` of one counts too if the state is new. That loop showed an older fault as well. If the first try had
not forgotten the queue, the second one's `forget` left it to the next stage. It now ends with its stage, unless it is claimed from again.

**Tests.** `a_queue_that_the_second_try_only_forgets_ends_with_its_stage` and
`a_commit_at_the_top_ends_no_stage_when_it_is_made_again` in `crates/cli/tests/group/resumed.rs`.

**Cost.** In a stage that is done again, each collective call before its first `claim` takes one more barrier.

**Later.** A commit with the same stage number now ends the stage once the try has claimed from or forgotten any queue of the earlier tries. That
takes no meeting of its own.
