# Cheaper meetings, and fewer

## The problem

On 64 machines [the job](fewer-meetings.md) held about 68 meetings. A gathering took 0.45 s there and a small exchange 0.9, which made a third of the run.
