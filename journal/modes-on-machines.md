# Fresh and stale steps on separate machines

## Question

After the exact savings, stale rows gain only 1.07x over `--staleness 0` on one host. That host has no latency, no cost
per packet and no difference between its cores. Two decisions depend on what separate machines show:

1. Do coded stale rows still gain enough to be the normal mode, or should the mode be chosen by cost?
2. Which part of the main job is now the largest: the fresh steps, the stale steps, or the time outside steps?

A step lasts as long as its slowest machine, so fewer than the job's 64 machines would not answer them.
