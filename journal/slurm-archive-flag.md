# A requeued Slurm job restarted at step 0

**Found by** the outside check of 0.2.0 (operations).

**Symptom.** With the job flag `--archive-directory`, each allocation began again.

**Cause.** The user's flag overrode the script's, which then found no archive.

**Fix.** The script refuses the flag before it starts anything. It deletes old archives, which it must not do in a directory of the user.

**Test.** `tests/e2e/deployment/test_slurm_script.py`: `test_another_archive_directory_is_refused`.
