# Results replaced their own job's archive

**Found by** an independent test of the commands.

**Symptom.** With `--archive-directory RUN/checkpoint`, `train --overwrite` after an earlier `--checkpoint` deleted the new archive and exited with 0. So did `export --checkpoint --overwrite`.

**Cause.** Only `train --checkpoint` compared the two paths.

**Fix.** `train` also does when the earlier results own that directory, and so does `export --checkpoint`.

**Test.** `tests/e2e/test_archive_in_output.py`, which fails on 0.2.0.
