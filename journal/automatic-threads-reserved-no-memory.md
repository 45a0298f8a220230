# Automatic threads reserved the memory of one thread

**Found by** an independent test of the clients.

**Symptom.** Without `--threads`, a worker with 3 cores peaked at 57 MB against a reservation of 52 MB. With `--threads 3`, the same job reserved 80 MB.

**Cause.** Admission estimates the memory before the job has workers, and assumed one core each. The [per-thread terms](jobs-exceeded-reserved-memory.md) therefore applied only to an explicit `--threads`, which all of their tests passed.

**Fix.** A submission or resumption reserves for the most threads that a choice of the known workers could give it.

**Cost and limit.** On unequal machines the reservation can exceed the need.

**Workers that join later.** A layout records the thread count of its estimate. If the chosen workers give a new job more, the scheduler marks the estimate as outdated, as after an upgrade, and the job keeps its turn until the new one arrives.

**Tests.** `test_automatic_threads_reserve_as_much_as_explicit_ones`. `test_job_submitted_before_a_worker_joins_reserves_for_its_threads`.
