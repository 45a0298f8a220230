# Two exports to one directory both succeeded

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** The second replaced the first job's results without `--overwrite`.

**Cause.** The directory was checked only before its lock was taken.

**Fix.** `StagedResults` checks under the lock, at the start and again before it publishes.

**Test.** `tests/e2e/commands/test_result_ownership.py`: `test_an_export_keeps_the_results_of_one_that_overtook_it`.
