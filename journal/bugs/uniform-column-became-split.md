# A column whose only value was "train" became the split

**Found by** an independent retest of the Parquet reader. With an edge column `vehicle` of the value "train", there were no validation or test links. Tables of nodes and text tables had the same fault. A column of "dev" was refused.

**Cause.** A column of any name was a split if its first 200 values were names of splits. The sample cannot demand two of them, because a table may be sorted by its split.

**Fix.** If the sample of a column without a split's name has only one split, `erase_false_splits` reads the whole column. If every row has that value, the column is unused. If its other rows are empty, they may be held out, so `prepare` refuses and names the flag, unless another column has the other splits. The first version lacked that exception, which an existing test showed. For Parquet nodes, the Python package puts the column's distinct values in the sample from which the binary assigns the roles.

The first version also ignored a column of "train" and later "tram". An independent retest showed that this dropped a sorted split of "train" and "holdout", so that is an error again.

**Cost.** One more pass over such a column. A changed input of a checkpoint, or of an earlier release's run, is now prepared three times for every task, to try the earlier rules.

**Tests.** `test_edge_column_with_one_value_is_no_split`, which was expected to fail, and `test_all_rows_decide_whether_a_column_is_a_split`.
