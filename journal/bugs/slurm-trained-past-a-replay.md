# A chained `train.sbatch` trained past the end of a replay

**Found by** an independent test of operations.

**Symptom.** The script replayed the export of an unfinished job, and stopped at its step 100 of 6,000. The next Slurm job with the same command trained to step 6,000, and replaced `run/` and the archive.

**Cause.** The script replaces `--replay` with `--resume-from` once it has an archive. A replay's last checkpoint has no record any more, and has the original's `steps`, so it is an ordinary unfinished job.

**Fix.** With `--replay` of an unfinished job whose last step the archive has reached, the script exits with status 2 and changes no result. The reporter's script expects status 0 there, and so still fails, with the right weights. The first version read the original in every allocation, so a further independent test made it train on by exporting the original again or deleting it. The first allocation now records that step in WORK_DIRECTORY.

**Rejected.** Continuing with `--steps` equal to that step. A job that has all its steps may return its best model after a loss spike, which the unfinished original did not.

**Cost.** If an allocation ends between that replay's last checkpoint and its export, the next one is refused too, and `run/` is missing. The replay must then be repeated in a new directory.

**Test.** `test_the_replay_of_an_unfinished_job_is_continued_only_within_its_record`.
