# A slow processor was not named if its partition had the training nodes

**Found by** the retest of [an earlier fix](training-nodes-made-false-stragglers.md). With AVX2 beside AVX-512, the owner of all training nodes took 81 ms per step instead of 45, and was named in none of 50 samples.

**Cause.** The estimate of that partition's work was far too high. The table has the owner's CPU time over that of the others, with 2 layers, 16 features and `--hidden 256`, in one run each on a loaded host.

| Model, classes | Estimated | Fresh step | Stale step |
|---|---|---|---|
| GraphSAGE, 172 | 10 | 2.3 | 3.6 |
| GraphSAGE, 8 | 2.7 | 1.9 | 1.6 |
| GCN, 172 | 6.5 to 7.2 | 1.6 | 2.9 |
| GIN, 172 | 1.7 | 4.0 | 3.3 |

The last row is the opposite bug: a healthy owner looked over twice as slow as it was, because only 2 × hidden × outputs weights counted as the last layer's.

**Fix.** Four times a second at most, each worker times the same small matrix product. Within the estimate's uncertainty, that time decides, together with the starvation. The slow owner is now named in 46 of 50 samples, and the healthy one in none. All weights of the last layer and the head count for the training nodes, which gives 3.6 for GIN.

| Option | Outcome |
|---|---|
| Follow the last layer's form in the estimate | By calculation it fits fresh steps within 10%, but stale ones were still overestimated up to threefold |
| Compare a worker with its own past | Not built: it misses a processor that is slow from the start |

**Limit.** The product fits into the cache, so slow memory still hides there.

**Cost.** About 0.1 ms per measurement, and a field in the report.

**Tests.** `SlowProcessorOfTheOwnerOfTheTrainingNodesIsNamed` and `HealthyOwnerOfTheTrainingNodesIsNotNamedWithGin` of `ExpectedWorkTest`.
