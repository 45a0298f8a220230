# The rows of a Parquet part without the split column were in no split

**Found by** an independent test of the clients, as a lead.

**Cause.** An edge column without a role is passed on in case its values show a split, and a part that lacks it gives nulls, so that an unused column never causes an error.

**Fix.** If such a column has the values of a split in the other parts, it must exist in all of them, like one that is named `split`.

**Cost.** One sample per part, only for a column that some part lacks.

**Test.** `test_part_without_the_inferred_split_of_the_edges_is_refused`.
