# Jobs with many outputs exceeded their reserved memory

**Found by** independent tests of the clients and of operations.

**Symptom.** With 500 labels, a worker reserved 428 MiB and used 582. With `--metric roc_auc` and 3,000 classes it used 51% more than planned.

**Cause.** The estimate had no term for the targets or for the metrics' histograms.

**Fix.** It has both.

**Test.** `test_a_job_with_many_outputs_stays_within_its_reserved_memory`, which failed before the fix.
