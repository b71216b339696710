# Batches that overtake those which wait for a slow member

## The question for 64 machines

Deferring gains 60% beside one simulated machine that is steadily late. In four separate runs on real machines it gained nothing that could be told from their noise, and the post's stage did not fall.
The simulated lateness is not caused by load, and the real one may be. So: when does each member really answer each post, what does deferring gain when settings take turns within one run,
and does a late machine recover if its own relay, or all the others, write less often?

The first look showed a gain from deferring only while one member stood far out, and some from a late machine's writing less often. Does a stricter choice keep the first gain without the losses, and does the second grow if that machine holds back far more?

The second draw had no late machine, so it showed only that neither costs anything there. Do the two gain as they are now written, beside machines that are late or are confined to one core?
