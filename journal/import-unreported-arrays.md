# Arrays of DGL and `.npz` inputs were dropped without a report

**Found by** an independent test of the clients, as a lead.

**Symptom.** DGL's `node_data` or `edge_data` under another type than the declared one was ignored, and so was `attr_matrix` beside a sparse `attr_*` matrix.

**Cause.** Only the declared type was visited, and a sparse matrix claimed every member with its prefix.

**Fix.** Data of an undeclared type is refused. A sparse matrix claims only its own components, so any other member is reported or refused as usual.

**Test.** `test_dgl_data_of_an_undeclared_type_is_refused` and `test_dense_attributes_beside_sparse_ones_are_refused`, which failed without the fix.
