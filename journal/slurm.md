# train.sbatch under a real Slurm

`tests/slurm/run.sh` runs Slurm 22.05.8 with four nodes in namespaces. Its last run passed in 306 s: three allocations computed each of 4,900 steps once.

| Problem | Change |
|---|---|
| A lost node ended the allocation, and a site's `KillOnBadExit` or default memory could end the workers | `--no-kill`, `--kill-on-bad-exit=0` and `--mem=0` |
| A failed or slow export prevented the requeue | No export: the archive has the checkpoint. Saving has a timeout, and its failure is only reported |
| `--initial-weights` contradicted `--resume-from` in the second allocation | The script drops it when an archive exists |
| Archives piled up | Each start and the end delete all but the newest |

One problem appeared only in the run. With `--no-kill`, Slurm does not requeue a job whose script's node stays dead: it removes the node, and the workers train on with nobody to export. A first version of the test missed this, because it restarted the node at once. A step on the last node now watches the allocation's node list and requeues. If both of those nodes died, the allocation lasted until its time limit; [slurm-lost-nodes](bugs/operations.md#a-slurm-job-idled-or-ended-after-the-loss-of-nodes) has the fix.

## The detailed rules of 0.4.0

| Event | Result |
|---|---|
| Another job or array task owns WORK_DIRECTORY, also while it is requeued, or `squeue` keeps failing | It exits with status 2 and changes nothing. To chain jobs, use `--dependency=afterany:JOB` |
| The owner was killed, and belonged to another user or Slurm cluster | The same, until you delete `.owners` |
| `run/` has results, but no archive is left | It exits with status 2 instead of replacing them |
| Ten minutes before the time limit | It waits up to 8 minutes for an archived checkpoint, and requeues itself |
| Both the final archive and the export fail | It repeats the export until the time limit |
| A node or a worker fails before the job starts | The job starts on the others, once no further worker has joined for `HALOGRAPH_JOIN_TIMEOUT` (30) seconds |
| It fails later | The job continues on the others. If it has been stalled for two minutes, the script requeues itself. With an `archive_error`, it first exports the saved step to the archive, restarting crashed workers if it needs their replicas, and keeps the allocation while that fails |
| Three allocations without a failed node end at the same archived step, as when the workers always run out of memory | It exits with status 75 instead of a requeue |
| The script's own node fails, or one node of a two-node allocation, or so many that the cluster cannot answer | The script is requeued, and continues from the latest archived step |
