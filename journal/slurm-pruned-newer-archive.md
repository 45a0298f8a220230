# The Slurm script deleted the newer archive

**Found by** an independent test of operations.

**Symptom.** After a work directory was copied without its times, the next allocation deleted step 396 and continued from step 207.

**Cause.** The script compared the manifests' modification times.

**Fix.** It compares the steps in the directories' names.

**Test.** `test_the_highest_step_is_kept_whatever_the_times_of_the_files`, which failed without the fix.
