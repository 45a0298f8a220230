# `export` counts the workers only once

**Found by** an independent test that checked clients' requests against the promises. It is open.

**Symptom.** A job had run on all four workers. The inference job of `export --scores` was queued behind another job when one machine was drained or its worker killed. After 60 s the export still waited, with three workers idle: "the job needs 4 workers, but the cluster has 3 usable ones". No data is lost.

**Cause,** from reading the code. `select_inference_worker_count` runs once, before the submission. `handle_worker_shortage` shrinks only a job that has run or has `accepts_fewer_workers`, which only `resume` sets.

**No fix was built or tried.** It was found too late to test a change of scheduling.

**Workaround.** Interrupt the export and repeat it, which succeeded in one trial.

**Test.** `test_export_ends_after_a_drain_while_its_job_is_queued`, expected to fail. It passes if the drain precedes the export.
