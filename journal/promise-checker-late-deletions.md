# The promise checker reported late deletions in a `wide` run

**Found by** a developer's run of `tests/promises run --workload wide --seed 302` on eight cores. Nine files of deleted jobs were removed after the deadline of 20 failure timeouts, or 60 s. Its records were not kept.

**The cause is not proved.** The same command on eff809b passed. No auditor saw a file more than 14 s after its job's deletion, and that file's worker had been down. A review of the leader's and the worker's deletion code found no defect. The run did show two ways in which the check could blame a correct system.

| Defect of the check | Evidence | Fix |
|---|---|---|
| The timeout ran while the file's disk was frozen. A freeze lasts until both jobs have saved two steps. | Faults with that condition lasted 6 to 100 s. With a freeze forced to 86 s on seven workers, five files stayed for 32 s, until the thaw. Three further freezes of `wide` lasted at most 27 s and reproduced nothing. | The timeout stops for that worker's files while its disk is frozen. |
| A removal had the time of the scan that noticed it. | Auditors went up to 44 s without a scan while they copied traces. All 112 share one scheduler autogroup, while each worker has its own. | An auditor keeps each job directory open, and records its `ctime` after the removal. |

A second full run, on later code, passed under both the old and the new check. In both runs, a job with files on the frozen disk was deleted 2 s into the freeze, which lasted 6 and 12 s. A long freeze is therefore the likeliest cause.

A session for each auditor was not tried, because it would change the load of the run. The faults, their durations and the timeout are unchanged.

**Tests.** `test_deletion_timeout_stops_only_while_the_holder_has_a_frozen_disk` and `test_deletion_is_judged_by_the_time_of_the_removal_and_not_of_the_next_scan`. `keep_files_of_deleted_job` is still reported as a violation.
