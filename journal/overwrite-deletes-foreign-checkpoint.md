# `--overwrite` deleted the user's checkpoint/ beside results of 0.2.0

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** The directory was removed without a message.

**Cause.** A summary without a list of files stood for every name of a result.

**Fix.** It stands for `checkpoint` only if that holds a checkpoint of its job.

**Test.** The last test in tests/e2e/storage/test_archive_in_output.py.
