# `export --embeddings` omitted the scores that the job had requested

**Found** by an independent test of the clients. `read_scores()` failed after `export --embeddings` or `--model best` of a job with `--scores`.

**Cause.** The job's outputs were added to the selection only if the saved results sufficed.

**Fix.** They are always added.

**Test.** `test_the_best_model_has_the_outputs_of_its_job` and `test_export_and_predict_give_equal_files_and_metrics` in tests/e2e/export/test_inference_routes.py.
