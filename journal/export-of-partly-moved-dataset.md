# `export --dataset` waited for a partly moved dataset

**Found by** an independent test of the clients.

**Symptom.** The job's location still has `dataset.json` but lacks a data file, as after an interrupted move. `export --scores --dataset COPY` then stalls, although the copy is intact. Removing the old `dataset.json` ends that.

**Cause.** The export's temporary job uses the copy only if the cluster refuses the job's own location, and the leader read no data file.

**Fix.** The leader reads the last byte of each local data file, so a submission for an incomplete dataset is refused with the file's name, and the export then uses the copy. A URL is not checked, because a server's 404 may be an outage that the workers' caches outlast. Two fixes in the client were rejected. Always preferring the copy breaks a client whose copy the workers cannot read. Switching to it at any stall would turn a passing outage of the job's location into such a lasting stall.

**For a URL** the export tries the copy first, and returns to the URL if the cluster refuses the copy or stalls on it. The first attempt kept the URL first and switched at its stall. That took over 20 s, for which workers repeat a failed download before they report it.

**Tests.** `test_export_uses_the_copy_of_a_partly_moved_dataset`, and the same with `_on_a_server`.
