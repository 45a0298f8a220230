# After a cut, a job stalls although one side has enough workers

**Open.**

**Found** by an independent test of recovery. Two jobs of 5 workers with `--rebalance off` ran on 13 machines, which were cut into sides of 8 and 5. One job continued on the larger side. The other reported `no spare is idle` until the cut healed, and lost no data. It is partly a regression of [the avoidance of the smaller side](wide-cut-kept-restarting.md): before it, the job kept restarting and trained again in 1 of 3 runs, and since then in 0 of 4.

**Causes.**

- The job avoids the members on one side, and `choose_recovery_workers` also drops the suspect of each broken link, which may be on the other side. A suspect is not idle, so it cannot fill a vacancy.
- The stalled generation keeps reporting its broken links. That renews `link_expiry_time`, so the avoidance does not expire as the design states.
- The sides are compared by size, not by whether they can run the job or hold its checkpoint.

**Failed attempt.** Keeping a suspect whose peer is on the avoided side made the unit test pass. On real processes the job then started further generations, but their workers could not fetch the model piece across the cut, and it did not advance within 40 failure timeouts in 2 of 2 runs. The change was not kept. A complete fix must also make the checkpoint available to the chosen side.

**Test.** `WideCutTest.JobThatCannotShrinkMovesToTheOnlySideWithEnoughWorkers`, an expected failure. It covers the placement, not the restore.
