# Probing workers before they are assigned

**Problem.** One of three machines restarted without its dataset. The job took no step for 7 failure timeouts with one worker per machine, 81 with four and 206 with eight. With eight workers that reached only the leader, it took none for 297. Each attempt blamed one worker, each worker needed three faults, and the first exclusions expired meanwhile. After a dataset returned only to spares, the job never tried them.

**Decision.** Idle workers [probe](#the-detailed-rules-of-040) all the time, so a recovery finds the results ready. With four workers per machine, the job now continues within the test's limit of 30 timeouts.

| Option | Outcome |
|---|---|
| Count a fault for all workers of its machine | Not built. A machine may be a whole rack, so one host's fault would shrink the job by a rack. |
| Blame every member that reports the error | Not built. Waiting for more reports delays every recovery, and covers neither spares nor links. |
| Probe between the choice of workers and their assignment | Not built. It adds a state, a timeout and a round trip to every recovery. Its advantage is a job's first start, which can now cost one failed generation. |
| Let a damaged copy fail the probe | Not built. A dataset that is damaged everywhere would stall its job instead of failing it. |
| A failed link probe makes the worker unusable | Built first. Where links open slowly, it excluded healthy workers in 9 of 20 simulation seeds. |
| A failed link probe ranks the worker last, and excludes it once its machine has a broken link | Chosen: none of those seeds fails. |

The probe only opens the dataset, so the [rule for common causes](bugs/failure-detection.md#a-past-dataset-outage-hid-the-one-machine-that-still-lacked-the-dataset) stays for errors in data files.

## The detailed rules of 0.4.0

While any job is unfinished, all idle workers probe what it needs, every six timeouts. They do so five times per timeout after an error, or while a job has a silent peer or failed attempts. Members probe too after a failed run or a broken link. A job's first start does not wait for probes, so it can cost one failed generation.

| Probe | Fails if | The worker is then |
|---|---|---|
| Open the job's dataset | `dataset.json` or its index is unreachable, or blocks for three timeouts | Given no partition of a job on that dataset, until a probe passes |
| Connect to workers of two to five other machines | None accepts within half a timeout | Chosen last, and not taken for a move. If a worker of its machine fails the probe too and is the suspect of a broken link, all of them are excluded at once |
