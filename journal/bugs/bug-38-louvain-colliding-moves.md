# Bug 38: Louvain ended with negative modularity when two workers swapped labels

One edge, listed 200,000 times, gave two communities and modularity -0.5. It was found by the review of 25be620. The developer who
fixed it found a worse case: three leaves that each gain by joining their hub all did so at once, and modularity fell from 0.25 to
0.

Both have one cause. Each worker reckons a move's gain as if the others stood still, and the run trusted the sum of those gains.
Now a level with several owners is checked: the next level's modularity, with each vertex alone, is what this one really reached.
If it merged nothing or got worse, its moves are undone and it is solved again with half as many owners. As a last guard, a final
result that is worse than every vertex alone is replaced by that. No test reaches this guard.

The tests are in `crates/cli/tests/louvain/collisions.rs`. Each level with several owners costs two more meetings, and a top level
with several owners is coarsened once more. On a planted graph of 400,000 vertices with three workers, the time and the modularity
were the same as before in five runs. There were about 530 communities in place of 495, since the top level's few moves were
undone.

**A tester broke that fix.** From 2,048 vertices on, one worker has several blocks under way, and those collide just as workers do. One edge among 4,000 vertices gave modularity -0.5 in every other run.
Such a level is now checked too, and solved again with one block at a time. The last test in `collisions.rs` shows it. After such a collision the rest of the run is slower on levels with one owner, which was not timed.
