# Some bf16 jobs exceeded their reserved memory

**Found by** an independent test of the clients, among about 55 random job shapes.

**Symptom.** With `--precision bf16 --synchronous-steps 0`, a worker peaks above its reservation:

| Job | Ratio | Peak |
|---|---|---|
| 4 layers, 200 classes and a high cut | 1.10 | 121 MiB |
| `--embeddings`, 300 features and 90% training nodes | 1.05 | 260 MiB |

**Cause.** Both jobs peak in the fp32 final pass, for which the estimate assumed that the drift predictors' memory had returned to the system. The missing bytes match that term, and the estimate now keeps it ([plan.md](plan.md#after-the-exact-savings)). No heap profile confirmed this.

**Test.** `test_bf16_job_stays_within_its_reservation`.
