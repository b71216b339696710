# The slowest 1% at a fixed rate

## The questions

With `--rate`, every machine has the same share, so the four slowest of 64 make 6% of the moves. In the simulated fleet the slowest 1% is then wholly theirs. But the fleet's slow machines are late whatever their load,
and it has no threads. So only 64 real machines, with their hosts' own noise, can answer these.

1. Does a slow machine wait in the queue of its link, which less work would shorten, or for its threads to be woken?
2. What does a commit gain when the sequencer's machine makes no visits?
3. What do asking for a contested lock's words in turn, writing less often to slow machines, and earlier copies each gain by themselves?
4. What is waited for at twice the window, and in large calls?

The first race left these, which again need real slow machines.

5. Do slow members lag because their posts are withheld, and is that what stops everybody?
6. What happens on a slow machine around a rebuild (bug 462), and how soon does service return after a rack?
