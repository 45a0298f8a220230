# Continuing from the survivors' last step

## Problem

With one crash per 30 s, a job of 32 workers in release 0.3.0 lost 1 s per fault to the restore and 8 to 10 s to repeated steps. It returned to its saved
step even when it shrank and so discarded that step's caches, although every survivor held newer weights.

## Who chooses the step

| Option | Consequence |
|---|---|
| The leader ends the generation, collects the survivors' steps, has one save, and then starts the next generation | A new leader state that must survive a failover, a timeout for a survivor that fails meanwhile, and an evaluation that no generation can run |
| Each worker writes its model when its run is aborted | The same, and several different models of one generation on the disks |
| **The members of the next generation agree among themselves** | Their mesh is the fence: a member offers its state only after it has left the old generation. The leader commits ordinary receipts and gains no state. A further fault is an ordinary one, which repeats the agreement |

Only the last was built. It costs every recovery one all-reduce of two numbers per partition. Only partitions that lack the chosen state receive it, each from another holder.
Its price is that the step stays unsaved until the new generation has loaded its shards. A loss of all survivors in that time returns the job to its saved step.

## Details that mattered

- **A fault can interrupt an evaluation.** The update is then applied, but its metrics, the best model and early stopping are not. At first the new generation evaluated before it saved.
  That rounds differently on another map, while a replay evaluates on the step's own map: with an evaluation after every step and three shrinks, two of four jobs differed from their replays.
  A job that shrank after its last step likewise computed its results on a map that its history did not name. Recording that map would have needed replay segments without steps.
  So a trainer copies its state before each step that has an evaluation, and offers that copy until the evaluation has ended, or if the job is finished. This repeats at most one step.
  A test aborts a job at each of its messages and compares the whole final state with that of the undisturbed job, or of the replay.
- **The job waits for the save.** Training on would gain one commit's latency, but a recovery would then start from a step that is not saved.
- **Descent is checked by content:** the survivor's history must contain the restored step's generation and digest. A worker that returns from a long pause may hold a higher step of an abandoned history.
- **The map can change twice at one step,** when a job shrinks and takes the worker back before its next checkpoint. The caches are then rebuilt although the history shows one map.
  The simulation permits that only after a survivor checkpoint on another map.
- **Empty cache pieces** would have left the archive's code unchanged, but cost two files and a transfer per partition. Exports already omit lost caches, so every reader accepts a manifest without them.

[checkpoint-schedule.md](checkpoint-schedule.md#the-period-under-faults) has the measurements.

## The detailed rules of 0.4.0

1. Once all have entered the new generation, they agree on the highest step whose history continues the restored one. Every worker takes that step's whole model state.
2. They save a checkpoint as above, but without cache pieces, so the next step sends every row. The job is `recovering`, and runs no step until that checkpoint is saved. A cancellation, a preemption or a SIGTERM waits for it.

A survivor keeps its state until it has completed another step, so a further fault repeats this procedure. The job returns to its saved step instead if it keeps
its map and has caches, if no survivor is left, in a replay, and if an unsaved checkpoint had begun a history piece.

## Not adopted yet: one change of members

Commits f7c67f88 and 0f397189 send a recovery's logs in one round, hand blocks over in the background on a drain or when a job grows, and replace the moves between generations, replay segments and trial shares by one `MembershipChange`. They were reverted, because the recovery, storage and promise tests and most of the simulation had not run on them. Nothing is known against the design.
