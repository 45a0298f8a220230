# `export --scores` was refused on the cluster that had trained the job

**Found by** an independent test of operations.

**Symptom.** Training reserved 435 MiB per worker, and the forward pass asked for 554.

**Cause.** A job of no steps reserved the memory of fp32 training.

**Fix.** It reserves that of the final pass, and `resume` estimates again when it gives such a job steps. MiB per worker for 200,000 nodes on two workers, with `--hidden 256 --steps 0 --staleness 0 --scores`:

| Model | Reserved before | Reserved now | Peak |
|---|---|---|---|
| GraphSAGE | 570 | 412 | 346 |
| GAT, 4 heads | 1,403 | 826 | 699 |
| GIN | 1,659 | 963 | 434 |
| Two layers, `--input-projection` | 391 | 354 | 304 |

A first version reserved 290 for the last row, so the projection has its own term. Scores or embeddings that the job did not save still need memory that training did not.

**Test.** `tests/e2e/commands/test_temporary_jobs.py`: `test_a_forward_pass_reserves_no_memory_for_training`.
