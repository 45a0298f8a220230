# `--pairs` on a dataset reversed every pair

**Found by** an independent test of the clients.

**Symptom.** The edges had the columns `payee,payer`, with the source `payer`. Pairs with the same columns were scored from payee to payer on the dataset, and correctly on the input files.

**Cause.** A dataset recorded nothing about its edge table, so the first two columns decided.

**Fix.** It records the endpoints' names, and whether the flags reversed their order. Pairs follow the [same rules](pairs-reversed-against-edges.md) as beside the table, and are refused if a reversed order is all that is known. A dataset of 0.4.0 has no record, so its pairs still go by default names and positions.

**Cost.** Two optional keys in dataset.json, outside its checksum.

**Test.** `test_pairs_have_the_direction_of_the_edges`.
