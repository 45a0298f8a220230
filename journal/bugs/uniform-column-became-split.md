# A column whose only value was "train" became the split

**Found by** an independent retest of the Parquet reader. With an edge column `vehicle` of the value "train", there were no validation or test links. Tables of nodes and text tables had the same fault. A later "tram" was refused, as was a column of "dev".

**Cause.** A column of any name was a split if its first 200 values were names of splits. The sample cannot demand two of them, because a table may be sorted by its split.

**Fix.** If the sample of a column without a split's name has only one split, `erase_false_splits` reads the whole column. With still only one, the column is unused. If its other rows are empty, they may be held out, so `prepare` refuses and names the flag, unless another column has the other splits. The first version lacked that exception, which an existing test showed. For Parquet nodes, the Python package puts the column's distinct values in the sample from which the binary assigns the roles.

**Cost.** One more pass over such a column. To resume a node task that 0.4.0 trained on it, select it with `--split-column`.

**Tests.** `test_edge_column_with_one_value_is_no_split`, which was expected to fail, and `test_all_rows_decide_whether_a_column_is_a_split`.
