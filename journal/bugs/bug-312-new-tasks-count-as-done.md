# Bug 312: the new tasks of a forgotten queue counted as done

A tester (a model) found it. A stage had a task for each record of a table. It was done again after its `forget`, when the table had
grown, and the updates of the new tasks were left out too.

**Cause.** A turn with another count of tasks got a stand-in, in which every task has happened.

**Fix.** If no later turn has begun, a new table takes over the old one's entries, and the further tasks are open. Another tester (a model)
showed that the count may have grown by the tasks' own results. So the stage is refused if it has first read a record that they change.
A member that has read it refuses before any further task happens. Only a stage's first turn takes on more tasks.

**Test.** `a_forgotten_queue_that_has_gained_tasks_does_each_once` and
`a_queue_whose_count_comes_from_its_results_is_refused_before_a_further_task_happens` in `crates/cli/tests/group/resumed.rs`.

**Later.** The refusal went with all other inference (bug 296), and so did its test. A count that has grown by the tasks' own results now has the
further tasks happen. Such a stage is not safe to do again, and 1839ed06 did all its tasks twice. A smaller count gets a fresh queue.
