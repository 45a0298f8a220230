# `train.sbatch` deleted the archive of its latest allocation

**Found** by an independent test of operations. An archive had step 1,500 of generation 1, which was never saved, and step 113 of generation 2. The next allocation archived step 455, and the third deleted that and continued from 113 again.

**Cause.** The script ranked archives by their highest step, but `--resume-from` takes the latest generation.

**Fix.** Each archive counts with the highest step of its latest generation, and the script passes that directory itself to `--resume-from`. Ranking all entries by generation was rejected: a script that outlives its allocation may raise its generation at a lower step.

**Test.** `test_an_unsaved_step_does_not_outrank_a_later_archive_which_gets_the_earlier_history` in tests/e2e/deployment/test_slurm_script.py.
