# The promise tests required stale rows of a job on one partition

**Found by** continuous integration, in one run of `test_promises_hold_under_process_and_disk_faults[2]`.

**Symptom.** The checker found no violation, but one of 36 jobs had `max_staleness` 0, and the test required stale rows of every job. Seven further runs with that seed had no such job.

**Cause.** The test was wrong. `drain_without_spare` can drain a machine that has two of the elastic job's three workers. If that happens during the synchronous start, the job continues on one partition, which has no boundary rows. The failed run's records were not kept, but its counts match: one move, and one job without a return to stale rows. Three runs with 25 such drains each had four of these jobs, and no other job without stale rows. The first guess, that crashes and an exclusion had left one worker, did not reproduce.

**Fix.** `check_stale_rows` takes the first stale step from the undisturbed run. A job must have stale rows if it still had several partitions at that step, and must have none otherwise. Faults, seeds, workloads and limits are unchanged.

**Test.** The records of those three runs fail the old assertion and pass the new one.

**A second case.** That replacement failed once with seed 1, whose job has an automatic synchronous start. After a numerical change, its guard decided to stay fresh. Such a job must now have that decision in its history, a digest that is not comparable, and no stale rows.
