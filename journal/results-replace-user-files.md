# Results replaced a user's files

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** Without `--overwrite`, `train` and `export` replaced a `best_model.safetensors`, `model.json` or `history.jsonl` of the user.

**Cause.** The check and the writer had separate lists of names, and nothing recorded which files a result had.

**Fix.** `summary.json` lists its `files`. `StagedResults` removes only those, replaces another only with `--overwrite`, and names any that it leaves. An older summary stands for every name that its command could write. `best/` is removed only if it holds nothing but the replaced job's results.

**Test.** `tests/e2e/commands/test_result_ownership.py`: `test_a_file_of_the_user_is_replaced_only_with_overwrite` and `test_files_that_the_user_added_to_a_result_are_never_removed`. `StagedResultsTest` now creates its earlier result by publishing it, because unrecorded files are no longer removed; its assertions are the same.
