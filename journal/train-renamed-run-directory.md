# `train` did not resume in a renamed RUN_DIR

**Found by** a review, as a lead.

**Symptom.** It asked the user to move the dataset back, which may be impossible after a move to another host.

**Cause.** A run on input files keeps its dataset in RUN_DIR, and a job's dataset location could not change.

**Fix.** A resumption may name another location, with the same checks of the roots and the checksum. `train` passes its current one.

**Test.** `test_a_renamed_run_directory_continues_with_the_same_weights`, which failed without the fix.
