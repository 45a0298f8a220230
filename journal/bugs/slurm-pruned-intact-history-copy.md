# `train.sbatch` deleted an intact history piece beside a damaged copy

**Found** as a lead by an independent test of the operator's tools, and reproduced by the test below.

**Cause.** Before it [deletes an earlier archive](slurm-pruned-last-history-copy.md), the script copies the history pieces that the latest one lacks. It judged that by their names alone.

**Fix.** If two files of the same name differ, the earlier archive stays. The script cannot tell which is damaged, so it replaces neither. That costs the disk space of that archive, and one read of each such pair.

**Test.** `test_an_earlier_archive_stays_if_the_later_one_has_other_bytes_for_its_history_piece`.
