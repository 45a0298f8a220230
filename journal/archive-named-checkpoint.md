# `train` refused its results if its archive was RUN_DIR/checkpoint

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** The job succeeded, and the command failed without results.

**Cause.** Every foreign entry with the name of a result was refused, even a `checkpoint` that the command would not write.

**Fix.** That entry counts only with `--checkpoint`. Combining that flag with such an archive is refused before training.

**Test.** `test_the_archive_directory_may_be_named_checkpoint` in tests/e2e/storage/test_archive_in_output.py.
