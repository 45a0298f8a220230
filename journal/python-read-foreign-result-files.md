# Python's `Results` read files of another result

**Found by** reading the code.

**Symptom.** `export --overwrite` keeps a `node_ids.txt` or `label_names.txt` that is not its own. `read_predictions_by_id` then returned those IDs and names without an error, and `read_scores` a foreign array.

**Cause.** `Results` tested only whether a file exists, and ignored `files` in `summary.json`.

**Fix.** It uses only listed files. A summary of 0.2.0 or earlier has no list, and stands for every file as before.

**Test.** `test_python_reads_only_the_files_that_the_summary_lists`.
