# A requeued Slurm job rejected or ignored its flags

**Found by** the outside check of 0.2.0 (operations).

**Symptom.** The second allocation failed with "--new-output-layer requires --initial-weights". A lead of the same check was that a reused WORK_DIRECTORY ignores new `--initial-weights`.

**Cause.** The script dropped two of the five flags that name the initial state, without comparing them.

**Fix.** It drops all five, records them in the first allocation, and refuses others later.

**Test.** `tests/e2e/deployment/test_slurm_script.py`: `test_a_requeued_job_continues_from_its_archive_and_from_no_other_weights`.
