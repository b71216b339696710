# Handles, rounds and inputs: a group is told, and does not guess

## The problem

Three wrong answers of groups outlasted many fixes, because each fix had to keep every program working.

- A queue was known by its name, and `forget` began its next use. Two programs that need different results after a change make the
  same calls (bug 260), so every rule about stages and commits was wrong for one of them.
- The fence followed work from thread to thread. A pool's old job makes the same calls as a new one (bugs 172, 298, 336, 337, 339, 356).
- A group knew nothing of its input, so it resumed on another and mixed the two (bug 368).

## What was chosen

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Which use of a queue is this? | A required `round`. | The stage as the round: a setup queue is done again after each change, with no error on a calm run. An optional round: bug 260's two programs would both stay unchanged. |
| Which generation does an update belong to? | That of its handle. The client has one field for the present call's handle, which a borrow or a binding sets. | A client for each view: each would be another writer. Letting the joining thread keep the plain client: in a model of seven scenes, its old job and an old task of asyncio both committed. |
| A thread swallows the plain client's refusal | The next collective call fails. | Doing so for an old view's refusal too: that is the fence at work, and stragglers would end each new generation. |
| Who may use the plain client afterwards? | The threads that have left. | Everybody, if the group had one generation: that is exact, but a program would then fail only after a fault. |
| A loop does not change its round | It is refused if the same thread or task has heard the round's end, or a collective call has come since. | Refusing once the member has heard it: of several threads that drain one round, all but the first failed. |
| Where are the inputs? | Their digest follows the plan in the roster. The head's token says whether it is there, so an older group takes the first that it gets. | A table or a field more: the roster's fields are how a group without marks is recognised. Checking only in `create`: a worker that only opens would pass. |
| Members' calls differ | All meet once more before any of them returns the error. | Returning at once, as before: see bug 385. |

## What is left

- A round whose count depends on the members is refused only after a change, since a calm run cannot show that.
- An unfinished round keeps its table until the group is closed, since any later generation may come back to it.
- The inputs of a group that an earlier release has stored cannot be checked the first time.
- `gather` does not compare the types of its values, since those differ between the languages by design.

## Wrong first versions

Any second claim behind a round's end was refused. `a_round_that_lasts_several_stages` then failed now and then: its first stage takes
one task, and after two deaths found none left, so the second stage was refused. That was an error that only a fault brought out. Now
an end counts only if this generation has opened the round, or has given the member one of its tasks. With the first condition alone, a
loop that never changes its round would pass whenever a member arrived during its first stage.

`adopt` first took any old table that was not discarded. But 3f631199 drops a forgotten queue only after the commit, so a member that
died between the two left a finished table. That would have been adopted as the next stage's round, whose tasks were then skipped.
