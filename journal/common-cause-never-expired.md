# A past dataset outage hid the one machine that still lacked the dataset

**Found by** an independent test of the promises.

**Symptom.** The shared file system returned on all machines but one. The job placed a partition there in 18 attempts in a row, although spares were idle.

**Cause.** The set of failed machines only grew until the job made progress. With three in it, each later failure counted as common, and against no worker.

**Fix.** After a common input error, the leader lets the next failed generation run until three machines, or all, have failed in it. If they have not after four timeouts, the set starts anew. The original case now continues after 13 timeouts with a spare, and after 24 without. A real common outage has no added delay beyond the spread of its reports.

**Rejected options.** Forgetting the set each time would blame the worker that always reports first, since a backoff ends the generation at the first report. Removing a machine once it has loaded its shards fails for the same reason: the error comes before any load ends.

**What remains.** A second independent test found that the set stays if its other machines have only spares, because only members can contradict it. [Probes](candidate-probes.md) fix that for a dataset that cannot be opened.

**Tests.** `ExclusionTest.JobContinuesWithoutTheMachineThatStillLacksTheDatasetAfterACommonOutage` fails without the fix. `CommonOutageThatOneMachineAlwaysReportsFirstExcludesNone` covers the opposite error.
