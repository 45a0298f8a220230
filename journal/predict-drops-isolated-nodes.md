# One unusable label removed nodes from the output of `predict`

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** With an edge list and a label table in which one label was misspelled, 100 of 1,000 nodes had no prediction.

**Cause.** The second attempt, without labels, skipped the table, which alone listed the isolated nodes.

**Fix.** Where no other file lists every node, the IDs of an ignored label table are still read. If those cannot be read either, the input is refused.

**Test.** `tests/e2e/export/test_repeated_preparation.py`: `test_predict_keeps_the_isolated_nodes_of_unusable_labels`.
