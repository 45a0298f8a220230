# Workers used more memory than admission reserved

**Found by** independent tests of accuracy and of the clients.

**Symptom and causes.** The estimate omitted these terms. The figures are a worker's peak over its reservation.

| Job | Omitted | Before | After |
|---|---|---|---|
| int8, or 2 layers, with a high cut | The frames of a start-up pass. With more exchanged points, those of an evaluation are as large and covered them | 1.10, 1.05 | 0.92, 0.89 |
| 4,096 features and 64 threads | The gradient sums of each chunk, and the threads' scratch memory | 2.72 | 0.80 |
| GIN or GAT with 349 classes | The layers of fp32 training, which stay allocated in the final pass | 1.31, 1.18 | 0.88, 0.95 |
| GIN without a head; GAT after its synchronous start | Matrices as wide as the scores, for fresh and for stale passes | 1.34, 1.34 | 0.68, 0.93 |
| `--staleness 64` | The predictors' samples in snapshots | 1.06 | 0.98 |
| A low cut and 80% training nodes, once stale rows begin | The last layer's second pair of matrices | 1.18, 1.28 | 0.97, 0.98 |
| One layer, 256 features and a high cut | The frames of the halo's features at set-up, up to 90 MB | 1.16 | Below 1 |
| Two layers with a head and norms; GCN at degree 400 | The head's matrices for stale passes; edge weights at set-up | 1.15, 1.09 | Below 1 |

**Wrong guess:** that int8 lacked only the final pass's exchange of point 0. It is now counted, but the peak is in training.

**Fix.** `estimate_memory_bytes` has these terms. Such jobs need more free memory to be admitted.

**Test.** `test_reserved_memory.py`.
