# Healthy workers were excluded when the training nodes lay in one region

**Found by** an independent test of stragglers. With 172 classes and a geographic split, one of four partitions had all training nodes. Its worker "computed slowly" and was excluded, and so was the spare. Then shards moved, which changed the digest without any fault.

**Cause.** The last layer and the loss run only for training nodes. The expected work gave every partition the graph's share of them, charged the last layer to all nodes, and had no term for the loss.

**Fix.** The estimate has a part that is proportional to the training nodes or pairs. Each worker reports its density of them, by which the leader scales that part.

| Option | Outcome |
|---|---|
| The leader counts the training nodes when it plans | Not built: the split is stored with the features, so every plan would read the whole dataset |
| Blame the partition if its spare is as slow | Not built: it costs a move and an exclusion, and does nothing without a spare |
| **The workers count them while loading** | No further read |

The least busy times of a step on that graph, in ms, one run each on a loaded host with AVX-512. They give 0.8 to 2.3 ns per output of the loss, and the estimate uses 2.

| Settings besides 2 layers and 172 classes | All training nodes | None | Named |
|---|---|---|---|
| Defaults | 8.3 | 1.0 to 1.9 | No |
| `--hidden 16` | 2.6 | 0.5 to 0.7 | No |
| `--hidden 256` | 50 | 32 to 37 | No |
| 3 layers, 1,000 classes | 42 | 9 to 12 | No |
| GCN | 3.9 | 1.0 to 1.4 | No |
| GAT | 28 | 17 to 19 | No |

**Limit.** With `--hidden 256` the last layer transforms all rows first, which the estimate does not follow. It then overestimates the dense partition. An independent retest showed that this hid a worker that ran for a quarter of the time. Starvation needs no estimate, so it now counts as the slowdown, up to what the estimate would give with the job's lowest density. A slow processor [needed a measurement of its own](slow-processor-hid-behind-training-nodes.md).

**Cost.** Four bytes per partition in a job's layout. A job that 0.4.0 planned keeps its old estimate until its partition map changes.

**Tests.** `ExpectedWorkTest` and `WorkerControlTest.EachMemberReportsItsDensityOfTrainingNodes`.
