# Results replaced their own job's archive

**Found by** an independent test of the commands.

**Symptom.** With `--archive-directory RUN/checkpoint`, `train --overwrite` after an earlier `--checkpoint` deleted the new archive and exited with 0. So did `export --checkpoint --overwrite`.

**Cause.** Only `train --checkpoint` compared the two paths.

**Fix.** `train` also does when the earlier results own that directory, and so does `export --checkpoint`.

**Test.** `tests/e2e/storage/test_archive_in_output.py`, which fails on 0.2.0.

**A second case.** An independent test of replicas found that `export --overwrite` without `--checkpoint` still removed the archive, with the `checkpoint/` of earlier results. Only `train` had that condition; it is now part of the shared check. `test_export_keeps_an_archive_in_an_earlier_exported_checkpoint` shows it.
