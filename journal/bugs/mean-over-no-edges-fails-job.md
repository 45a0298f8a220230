# A mean over an empty set of edges failed the job

Found by an independent test of captured models. A module normalized the messages of self-loops, and the graph had none. PyTorch trained it, but the job failed with "the gradient is not finite".

**Cause.** The report guessed a division in the backward pass, but that NaN reaches no row. The running statistics became NaN, while PyTorch keeps them for an empty batch. A search for the same kind found that `rows * rows.mean(0)` fails too: the compiler moves such factors from the edges to the nodes, where 0 met the NaN mean.

**Fix.** A global operand that may be non-finite is replaced with 1 where it leaves an empty domain, as node operands already were. The captured batch normalization keeps its statistics without rows; a program of 0.4.0 needs a new export for that. The cost is one count of edges in the set-up.

**Test.** `test_mean_over_no_edges_affects_no_node`.
