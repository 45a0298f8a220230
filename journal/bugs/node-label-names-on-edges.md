# The nodes' `label_names.txt` named the classes of edges

**Found by** an independent follow-up test.

**Symptom.** Beside `labels.npy` and `edge_labels.npy` with three classes each, an edge's prediction was `roundabout`.

**Cause.** The one file of names was read for whichever labels were the targets.

**Fix.** Beside node labels, it names the pairs' classes only if its length fits those and not the nodes'. Otherwise the results have class indices, with a warning.

**Cost.** A pass over both label arrays in that case.

**Test.** `test_names_that_may_be_the_nodes_do_not_name_edge_classes` in tests/e2e/importing/test_pair_arrays.py.
