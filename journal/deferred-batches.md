# Batches that overtake those which wait for a slow member

## The question for 64 machines

Deferring gains 60% beside one simulated machine that is steadily late. In four separate runs on real machines it gained nothing that could be told from their noise, and the post's stage did not fall.
The simulated lateness is not caused by load, and the real one may be. So: when does each member really answer each post, what does deferring gain when settings take turns within one run,
and does a late machine recover if its own relay, or all the others, write less often?
