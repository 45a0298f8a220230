# After a cut, a job stalled although one side had enough workers

**Found** by an independent test of recovery. Two jobs of 5 workers with `--rebalance off` ran on 13 machines, which were cut into sides of 8 and 5. One job continued on the larger side. The other reported `no spare is idle` until the cut healed, and lost no data. It was partly a regression of [the avoidance of the smaller side](wide-cut-kept-restarting.md): before it, the job kept restarting and trained again in 1 of 3 runs, and after it in 0 of 4.

**Causes.**

- The job avoided the members on one side, and also dropped the suspect of each broken link, which was on the other side. The stalled generation kept reporting those links, so the suspects stayed excluded.
- A worker was given four of the model's holders, which follow each other by name and were the same in every generation. All four could be across the cut.

**Fix.** A member on the avoided side is the suspect of its links. If none of the four sources is a member of the generation, a fifth is added: a member, or else a holder that the job does not avoid. The sides are ranked by whether they have several machines, then by whether they can hold the job, and only then by size.

**Wrong guesses.** The report blamed the choice of the side, and the cut's expiry, which the reports keep postponing. The job had chosen the right side, since the workers of other jobs do not probe its link. An earlier expiry would only repeat attempts across the cut, and could undo a preemption that is under way.

**Failed attempt.** Keeping the suspects in the placement alone passed the unit test, but not on real processes, because of the sources.

**Result.** Both jobs saved again after 35 to 41 s at a failure timeout of 2 s, in 5 of 5 runs. One job of 7 workers that lost five consecutive machines of 14 took 33 s instead of 70, in one run each.

**Limit.** A cache whose two replicas are across the cut costs two failed generations before it is rebuilt.

**Test.** `WideCutTest` and `RestoreSourcesTest`.
