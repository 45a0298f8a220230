# When a checkpoint is taken, and what the last one holds

## A checkpoint is due while the previous one is uncommitted

| Option | Consequence |
|---|---|
| Wait for the commit | Saved steps are exact multiples of the interval, but steps stop during a leader failover, and while one disk is full |
| Skip it | Never waits, but a job with short steps saves an arbitrary subset, and can lose two intervals of work |
| **Wait up to 0.5 s if a leader is in contact, then take it at the first step after the commit** | Multiples in the normal case. A silent leader costs one wait, and a dead one none |

The wait is local and precedes the step. The decision is collective: "due" and "pending" both ride that step's
all-reduce. The five-minute timer spans generations; otherwise a fault every four minutes would prevent every save.

Three cases replace a pending checkpoint instead of waiting for it: the final checkpoint, that of a move, and SIGTERM
without a leader, where the archive needs the latest step and no commit can follow.

## The final checkpoint includes the caches

Before the exact forward pass overlapped with this transfer, with 19 MB per worker at 400 Mbit/s, the time outside all worker phases was
0.46 to 0.66 s in five runs, of which the link explains 0.39 s. The main job's largest partition has 39 MiB, which
is 0.8 s by calculation.

| Option | Saves | Cost |
|---|---|---|
| **Save the caches at full link speed** | | The time above |
| Save empty caches at the last step | All of it | `resume --steps N` starts with a cache rebuild, so an extended job differs from one submitted with N steps |
| Report `succeeded` with the results, and `saved_step` once the caches follow | All of it | A succeeded job whose saved step is not its last, two manifests of one step, and workers that are still busy with a finished job |
| Report both at once, and replicate the caches afterwards | All of it | Breaks promise 2 for that step |

Only the first was built. For a job of days the transfer is negligible, and an exact extension is worth having.

A wrong guess: the caches are handed to the writer before `compute_results`, to overlap with the exact forward pass.
But the trainer ran that pass inside the last step, so nothing overlapped. The pass now runs in `compute_results`
([one-host-speed.md](one-host-speed.md)), and no longer in
the last step. That pass is limited by the same link in any case.
