# GAT dropped duplicate edges together

**Found by** an independent test, as a lead from the code.

**Symptom.** With attention dropout, all edges between one source and one destination were kept or dropped together. PyTorch Geometric drops each by itself, so a multigraph got more noise than its `--dropout` says. Inference was right.

**Cause.** An edge's mask was a hash of its two nodes alone.

**Fix.** The hash includes the edge's index among its duplicates. Those are adjacent, and in the same order, in every partitioning and in the transpose, so the kernel counts them. Graphs without duplicates keep their masks.

**Test.** `AttentionMaskTest`, and the GAT cases of `NetworkTest`, whose reference now counts duplicates. Its partitions list a node's sources in ascending order, as datasets do.
