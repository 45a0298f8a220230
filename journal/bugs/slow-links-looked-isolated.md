# Workers whose links were slow to open were excluded as isolated

**Found** by the simulation, in 1 of 81 seeds in which links open on demand, one at a time per host. Five healthy workers of eight were excluded. It was not shown on real processes.

**Cause.** The spares' probes opened their links first, so no link of the job opened for 12.5 s, and the leader took them for broken. The members' own probes then waited behind their mesh links, and failed after 5 s. A failed probe of a broken link's suspect excluded it at once.

**Fix.** That holds only if the generation has trained, so that the silent link has been open. Otherwise the worker's probes must have failed for four failure timeouts, which the leader allows elsewhere for a link to open.

**Failed attempt.** Skipping the exclusion while the job's connections still open changed nothing, because none opened.

**Cost.** If a job starts on a machine that reaches only the leader, that machine's workers are excluded together up to four failure timeouts later.

**Test.** `IsolationMustLastToExcludeAMemberWhoseLinksHaveNeverOpened`, and `LinksThatQueueBehindProbesExcludeNoWorker`. With the slowest links of the scenario, 8 of 100 seeds failed before, and none of 200 after.
