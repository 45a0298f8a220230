# The lock on train.sbatch's WORK_DIRECTORY

**Problem.** Each allocation deletes what earlier ones left. A second job on the same directory thus deleted the credentials of a running one, which ended without results.

Only the last option was built; the others were rejected by reasoning.

| Option | Objection |
|---|---|
| `flock` | Some mounts lack it, or keep it local to a node. It also ends at a requeue, when another job could take over the archive |
| A subdirectory per Slurm job | A later job could no longer continue an earlier one |
| A lease with a time stamp | A requeued job may wait for days without a process that renews it |
| One lock directory, removed when its owner has ended | Two jobs may both find it stale, and the slower one removes the faster one's lock |
| **Numbered symbolic links that are never removed** | Two links per allocation at most |

Creating link N + 1 is atomic, stores the owner in the same operation, and succeeds for one job only. `squeue` decides whether the owner of link N has ended. An error other than an unknown job ID proves nothing, and neither does the answer about a job of another user or cluster, so a script that ends without a requeue adds the link `released`.

A requeued job takes a new link too. Its earlier script may survive on a node that Slurm cannot reach, and checks that its link is the highest before it deletes, exports or requeues.

One task of an array has the array's job ID, which names all tasks in `squeue` and `scontrol requeue`. The script therefore names a task with its index, as in `12_3`.
