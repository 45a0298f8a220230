# A job succeeded on the submitter's outdated copy of its dataset

**Found by** an independent test of known issues. One idle worker had a newer dataset at the job's path. The client, the coordinators and the other workers had the earlier one, on which the job succeeded.

**Cause.** `submit` sends the checksum of its own copy, and the cluster took that for the user's choice of a version. So it skipped [the comparison of the copies](outdated-dataset-on-all-participants.md).

**Options.**

| Option | Outcome |
|---|---|
| Fail whenever two copies differ | One machine that missed an update would fail every job on that path. |
| Follow the majority | The outdated copies are the majority in this very case. |
| Store the time of preparation in the dataset | Existing datasets lack it, and earlier releases would include a new key in the checksum and refuse the dataset. |
| Order the copies by the modification time of `dataset.json` | Chosen. Every dataset has it, whether a copy keeps the time of preparation or gets that of the transfer. |

**Fix.** Commands add `requires_latest_dataset` to their checksum. The leader then compares the copies of all coordinators and workers, and ignores another version only if it is older than the earliest known copy of the job's version. Equal times count as a conflict. A continuation, a replay and an export's scores need the earlier job's version, and are not compared.

**Limit.** A wrong time mostly causes an error that names the machine, as after an old version is restored with `cp`. A newer version goes unnoticed only if its time precedes that of every copy of the outdated one, which then looks like a rollback that one machine missed.

**Cost.** Every worker and coordinator opens the dataset once per submission. A silent coordinator delays a submission by up to 2 s, and a silent worker the success of a short job by up to one failure timeout. The API, the job's record and the workers' answers each have one more field.

**Tests.** `test_submitted_job_fails_if_a_worker_has_a_version_that_is_not_older` and `test_newer_version_on_a_coordinator_refuses_only_new_work` fail without the fix. `test_submitted_job_ignores_a_worker_that_missed_an_update` covers the opposite case. The outdated copy of `test_job_ignores_an_outdated_copy_of_the_dataset_on_the_leader` was prepared after the current one, and now gets an earlier time.
