# A captured `nn.Embedding` gave zeros for standardized indices

**Found by** an independent test of the clients. With `--standardize on`, a column of 40 kinds was standardized too, and the job succeeded with one prediction for all nodes. An index beyond the table also gave zeros, where PyTorch raises an error.

**Cause.** A program looks up an entry by comparing the index with each position, and an invalid index matches none.

**Fix.** The compiler finds the input columns that are compared with the positions of a table, and each worker checks their values as the model gets them. One check thus covers the standardization, replaced missing values and unknown kinds. Making the result NaN instead would have given no cause, and no error in `predict`.

The first version listed those columns in program.json, and the second also counted negative indices from the end. An independent retest showed that a script which exports its module again could then not resume a run of 0.4.0, because programs are compared as text. The text is now unchanged, which also covers the programs of 0.4.0.

The third version took every comparison with 0, 1, 2 and so on for a lookup, and a retest found correct modules that it refused. Without the sum over a table, only a standardized column is now refused.

A version that failed every negative index refused modules that mask it, and was reverted. A negative index now fails the job only if the program cannot mask it: no operator besides the lookups compares, selects or scales by a function of the input columns or, since a retest found such a mask, by a looked-up entry, and no table is computed, as by appending a row of zeros. Counting from the end in the compiler was rejected, because it would silently change the results of stored models and of comparisons that have the same program.

Another independent test of the clients found that a lookup of several columns in one table, as in `table(x.flatten())`, was not checked. The compiler now finds each column of such a view.

**Open.** These indices are not checked, and an invalid one selects zeros:

| Index | Reason |
|---|---|
| Negative, in a program with any mask | Whether the mask covers it depends on the values. |
| Computed, such as `x[:, 0] - 1`, or of reordered columns | It exists only inside the executor, and a check there needs a new operator, which changes the program's text. |
| Of `one_hot`, or of a table per node | Its program equals that of `==`, for which any value is valid. |
| Gathered along edges, as in `message` | A check of the whole column would refuse other values at nodes that are no such endpoint, as in a bipartite graph. |

**Cost.** One pass over each such column. A model of 0.4.0 that got zeros for an unmasked negative index is now refused on that input, and so is one whose frozen table ends in zeros. A written-out `where(x == arange(n), table, 0).sum(-1)` has the program of a lookup, so it is refused for a value outside the table although it is correct. That refusal was preferred to silent zeros in every real lookup.

**Tests.** `test_index_outside_its_table_fails_the_job`, `test_negative_index_without_a_mask_fails_the_job`, `test_negative_index_gives_the_result_of_pytorch` and `test_index_among_several_columns_must_be_in_its_table`. Their cases `one_hot`, `computed`, `other_mask`, `comparison`, `per_edge` and `rearranged` are expected to fail.
