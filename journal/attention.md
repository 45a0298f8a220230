# Attention without arrays per edge

## Problem

GAT's textbook backward pass keeps a coefficient per edge and head, and takes a dot product per edge and head. For a
partition of 94 million edges and 4 heads, the coefficients alone are 1.5 GB per layer. They are produced in the order
of destinations and consumed in the order of sources, which needs a permutation of all edges or atomic additions, and
the latter would end determinism.

## Options

Only the last was built; the others were rejected on paper.

- **Stored coefficients:** the memory above, plus 8 bytes per edge for the permutation.
- **Factored exponentials.** `exp(LeakyReLU(s + d))` is `max(e^s e^d, e^(s/5) e^(d/5))`, so no edge would need an
  exponential. It overflows for scores above 88 with no per-row maximum to subtract.
- **Scores copied to every column** would avoid permutations, but cost an exponential per 16 columns and double the
  bytes that an edge reads.
- **Recomputed coefficients and dot products per node.** The score gradients are linear in the rows, so the dot
  product moves out of the sum over edges (`kernels/attention.h`). Both passes then accumulate two weighted sums, with
  and without the LeakyReLU's slope, in one kernel. The cost is one more stored row per destination.

The forward pass stores the difference `q`, not its two terms: they cancel wherever a node's edges share one slope,
and subtracting after rounding to bf16 would leave only noise.

A permutation spreads an edge's heads over the columns, so any head count and width work without padding each head. Sums over a head's columns are products with a constant matrix in the GEMM kernel. The mean over heads was
one too at first, but that matrix grows with the square of the class count.

Attention dropout hashes the two endpoints' node IDs, so both passes and every partitioning derive the same mask.
Duplicate edges therefore share a mask, unlike in PyTorch; telling them apart would need an ID per edge.

## Figures

`model_step --nodes 300000 --hidden 64`, bf16, one thread of a busy machine, minimum of 6 steps:

| Model | ns per node | Peak MiB |
|---|---|---|
| GraphSAGE | 384 | 321 |
| GAT, 1 head | 2,018 | 617 |
| GAT, 4 heads | 2,177 | 755 |

GAT cannot precompute its first aggregate, so it visits the edges of three layers instead of two. The edge kernels are
about 60% of its user time. In that version a vector held the heads of one edge, so one head cost as much as four.

## Several edges per vector

GAT was the slowest of the shapes that had not been tuned: 13 times GraphSAGE at hidden 32. The kernel now copies the
terms of up to 64 edges next to each other, computes their coefficients with every lane in use, and broadcasts a
coefficient from memory where a vector's columns share a head. The earlier estimate for this was 15% of the kernels.

Both versions ran at the same time on the same core, on four cores, with 100,000 rows. Thread CPU time, ns per node:

| Shape | Before | After |
|---|---|---|
| Hidden 32, 1 head | 1,417 | 1,080 |
| Hidden 32, 4 heads | 1,728 | 1,450 |
| Hidden 64, 4 heads | 2,488 | 2,091 |
| Hidden 32, 1 head, AVX2 | 2,169 | 1,821 |

The edge kernels are still half of the step. Most of that is now one dependency chain per row (maximum, exponential,
sum, logarithm), which staging several rows at a time would overlap. That was not built.
