# Unix times became edge weights beside a label column

**Found by** an independent test of the importer.

**Symptom.** Rows `u,v,time,label` with `--edge-label-columns 4` gave weights of 1.7e9.

**Cause.** The check for times was skipped once any column had a role, but column 3 still became the weight.

**Fix.** The check runs whenever column 3 is the weight by its position. Taking a weight only from three columns would have dropped the weights of `u,v,weight,label`.

**Cost.** None.

**Test.** `test_third_of_four_columns_is_a_weight_unless_it_may_be_a_time` in tests/e2e/importing/test_edge_columns.py.
