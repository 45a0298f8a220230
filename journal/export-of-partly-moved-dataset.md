# `export --dataset` waited for a partly moved dataset

**Found by** an independent test of the clients.

**Symptom.** The job's location still has `dataset.json` but lacks a data file, as after an interrupted move. `export --scores --dataset COPY` then stalls, although the copy is intact. Removing the old `dataset.json` ends that.

**Cause.** The export's temporary job uses the copy only if the cluster refuses the job's own location, and the leader read no data file.

**Fix.** The leader reads the last byte of each local data file, so a submission for an incomplete dataset is refused with the file's name, and the export then uses the copy. A URL is not checked, because a server's 404 may be an outage that the workers' caches outlast. Two fixes in the client were rejected. Always preferring the copy breaks a client whose copy the workers cannot read. Switching to it at any stall would turn a passing outage of the job's location into such a lasting stall.

**Test.** `test_export_uses_the_copy_of_a_partly_moved_dataset`. The same test for a URL, whose name ends in `_on_a_server`, is expected to fail.
