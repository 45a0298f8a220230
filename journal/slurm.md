# train.sbatch under a real Slurm

`tests/slurm/run.sh` runs Slurm 22.05.8 with four nodes in namespaces. Its last run passed in 306 s: three allocations computed each of 4,900 steps once.

| Problem | Change |
|---|---|
| A lost node ended the allocation, and a site's `KillOnBadExit` or default memory could end the workers | `--no-kill`, `--kill-on-bad-exit=0` and `--mem=0` |
| A failed or slow export prevented the requeue | No export: the archive has the checkpoint. Saving has a timeout, and its failure is only reported |
| `--initial-weights` contradicted `--resume-from` in the second allocation | The script drops it when an archive exists |
| Archives piled up | Each start and the end delete all but the newest |

One problem appeared only in the run. With `--no-kill`, Slurm does not requeue a job whose script's node stays dead: it removes the node, and the workers train on with nobody to export. A first version of the test missed this, because it restarted the node at once. A step on the last node now watches the allocation's node list and requeues. If both of those nodes died, the allocation lasted until its time limit; [slurm-lost-nodes.md](slurm-lost-nodes.md) has the fix.
