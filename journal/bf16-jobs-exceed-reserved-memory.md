# Some bf16 jobs exceed their reserved memory (open)

**Found by** an independent test of the clients, among about 55 random job shapes.

**Symptom.** With `--precision bf16 --synchronous-steps 0`, a worker peaks above its reservation:

| Job | Ratio | Peak |
|---|---|---|
| 4 layers, 200 classes and a high cut | 1.10 | 121 MiB |
| `--embeddings`, 300 features and 90% training nodes | 1.05 | 260 MiB |

**Cause.** `estimate_memory_bytes` lacks terms that were not isolated. No fix was tried: that needs a heap profile of each job, and a larger margin would refuse other jobs that fit.

**Test.** `test_bf16_job_stays_within_its_reservation` is expected to fail.
