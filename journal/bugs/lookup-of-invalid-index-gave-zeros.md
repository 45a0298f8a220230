# A captured `nn.Embedding` gave zeros for standardized indices

**Found by** an independent test of the clients. With `--standardize on`, a column of 40 kinds was standardized too, and the job succeeded with one prediction for all nodes. An index beyond the table also gave zeros, where PyTorch raises an error.

**Cause.** A program looks up an entry by comparing the index with each position, and an invalid index matches none.

**Fix.** The compiler finds the input columns that are compared with the positions of a table, and each worker checks their values as the model gets them. One check thus covers the standardization, replaced missing values and unknown kinds. Making the result NaN instead would have given no cause, and no error in `predict`.

The first version listed those columns in program.json, and the second also counted negative indices from the end. An independent retest showed that a script which exports its module again could then not resume a run of 0.4.0, because programs are compared as text. The text is now unchanged, which also covers the programs of 0.4.0.

The third version took every comparison with 0, 1, 2 and so on for a lookup, and a retest found correct modules that it refused. Without the sum over a table, only a standardized column is now refused.

**Limit.** An index that the module computes, such as `x[:, 0] - 1`, is not checked. A negative index selects zeros, unless the example has one and the export is refused; failing the job refused modules that mask such an index. `one_hot` of an invalid index gives zeros, because its program equals that of `==`; of several columns at once, it is not checked at all.

**Cost.** One pass over each such column.

**Tests.** `test_index_outside_its_table_fails_the_job` and `test_negative_index_gives_the_result_of_pytorch`, whose cases `one_hot`, `computed` and `last` are expected to fail.
