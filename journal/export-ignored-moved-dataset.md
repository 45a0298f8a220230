# `export --scores --dataset` failed after the dataset was moved

**Found by** an independent check of client records.

**Cause.** The named copy was used only if another dataset had replaced the job's.

**Fix.** It is also used if the job's dataset is missing from a directory that the client sees. Without that directory, the client may merely lack the cluster's file system.

**Test.** `test_export_computes_scores_on_the_named_copy_of_a_replaced_dataset[False]`, which failed before the fix.
