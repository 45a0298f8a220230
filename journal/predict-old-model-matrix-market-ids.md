# A model of 0.2.0 still got shifted Matrix Market IDs

**Found by** a review, as a lead.

**Symptom.** Release 0.2.0 trained on adj.mtx with labels whose IDs began at 0. On adj.mtx alone, `predict` wrote IDs from 1 without a message, in that release and in this one.

**Cause.** Such a model has no `matrix_first_id`.

**Fix.** Its `has_node_ids` shows that the IDs began at 0, but not that the graph was a Matrix Market file. Counting from 0 would silently change documented results, so `predict` refuses unless a table or an array decides. `--allow-mismatch` counts from 1.

**Test.** `test_a_model_of_0_2_0_does_not_shift_the_ids_of_a_matrix_without_other_files`, which failed without the fix.
