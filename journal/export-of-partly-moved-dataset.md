# `export --dataset` waits for a partly moved dataset

**Found by** an independent test of the clients. It is not fixed.

**Symptom.** The job's location still has `dataset.json` but lacks a data file, as after an interrupted move. `export --scores --dataset COPY` then stalls, although the copy is intact. Removing the old `dataset.json` ends that.

**Cause.** The export's temporary job uses the copy only if the cluster refuses the job's own location, and the leader reads no data file.

**Why it stays.** No fix was run. Always preferring the copy breaks a client whose copy the workers cannot read. Switching to it at any stall would turn a passing outage of the job's location into such a lasting stall.

**Test.** `test_export_uses_the_copy_of_a_partly_moved_dataset`, which is expected to fail.
