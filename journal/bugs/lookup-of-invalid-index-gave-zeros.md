# A captured `nn.Embedding` gave zeros for standardized indices

**Found by** an independent test of the clients. With `--standardize on`, a column of 40 kinds was standardized too, and the job succeeded with one prediction for all nodes. An index beyond the table also gave zeros, where PyTorch raises an error.

**Cause.** A program looks up an entry by comparing the index with each position, and an invalid index matches none.

**Fix.** The program lists the input columns that index a table, and each worker checks their values as the model gets them. One check thus covers the standardization, replaced missing values and unknown kinds. Making the result NaN instead would have given no cause, and no error in `predict`.

**Limit.** An index that the module computes, such as `x[:, 0] - 1`, is not checked, and neither is a program that 0.4.0 exported.

An independent retest found a refusal of `table[index]` with a masked -1, which PyTorch counts from the end. Programs now do so too, and accept such indices. See `test_negative_index_of_a_tensor_counts_from_the_end`.

**Cost.** One optional key in program.json, and one pass over each such column.

**Tests.** `test_index_outside_its_table_fails_the_job`, whose case `computed` is expected to fail.
