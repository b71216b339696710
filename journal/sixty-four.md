# Design D on 64 machines

Each run below borrowed 64 virtual machines of 8 cores, and each begins with the question that one machine could not answer.

## First look: where do the waits go, once members may lag?

The simulated fleet says that lagging gains 16%, that a cut still takes 28 ms, and that the commit is the longest stage. Its trips were recorded beside bare messages, and its budget of messages is a guess.
Steps 1 and 5 are about to be fitted to it. So: do real machines give the same stages, how often does the map still change, and what does a relay gain by sweeping two or four times as often?
