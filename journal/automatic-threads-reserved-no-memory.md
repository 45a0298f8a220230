# Automatic threads reserved the memory of one thread

**Found by** an independent test of the clients.

**Symptom.** Without `--threads`, a worker with 3 cores peaked at 57 MB against a reservation of 52 MB. With `--threads 3`, the same job reserved 80 MB.

**Cause.** Admission estimates the memory before the job has workers, and assumed one core each. The [per-thread terms](jobs-exceeded-reserved-memory.md) therefore applied only to an explicit `--threads`, which all of their tests passed.

**Fix.** A submission or resumption reserves for the most threads that a choice of the known workers could give it.

**Cost and limit.** On unequal machines the reservation can exceed the need. A job that is submitted before enough workers have joined, or was queued by an earlier release, still reserves for one thread unless it has `--threads`. A fix must estimate again between the choice of workers and the start. The new estimate after an upgrade runs before that choice, so it cannot be reused as it is. No change of the scheduler was tried.

**Tests.** `test_automatic_threads_reserve_as_much_as_explicit_ones`. `test_job_submitted_before_a_worker_joins_reserves_for_its_threads` shows the limit, and is expected to fail.
