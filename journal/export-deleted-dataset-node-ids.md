# `export` into a dataset's directory deleted its node IDs

**Found by** an independent test of the clients.

**Symptom.** After `export --output DATASET --overwrite`, a later export without predictions removed the dataset's `node_ids.txt`, and exited with 0.

**Cause.** The first export recorded that file as its own result. Only `train` and `predict` checked that results replace no input, and only for their own input.

**Fix.** All three refuse an output directory that is a prepared dataset with node IDs. The check reads only the output directory: comparing it with the job's dataset location would miss other datasets, and could block on a mount that the export does not need.

**First attempt.** It recognized a dataset by `dataset.json`, and an independent test of the fix found that it refused a RUN_DIR with a copy of that file. It now looks for the shard table.

**Test.** `test_export_keeps_the_node_ids_of_a_dataset`.
