# `submit` printed nothing while its own mount was blocked

**Found by** a review, as a lead.

**Symptom.** With the dataset on a mount that never answers, `submit` was silent for the two minutes of the test.

**Cause.** The client resolves the path and reads the checksum, and such a mount blocks both.

**Fix.** After 10 s it names the dataset in a warning. It still waits, and a signal ends it: without the checksum, the job could train on an outdated copy.

**Test.** `test_submit_names_a_dataset_that_blocks_the_client`, which failed without the fix.
