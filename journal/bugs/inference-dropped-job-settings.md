# `export --scores` reported other metrics than `export`

**Found** by two independent tests, of the clients and of jobs. With `--negative-edges 5 --class-weights balanced`, the same weights had a `validation_loss` of 0.782 or 0.237. `predict` and `--export-best` had the second value too.

**Cause.** The short job that computes results got a list of the job's settings, which lacked `negative_edges` and `seed`.

**Fix.** It inherits all settings, and resets only those that train, save, or reserve resources for training. A future setting is thus inherited by default.

**Test.** `test_export_and_predict_give_equal_files_and_metrics` in tests/e2e/export/test_inference_routes.py, for every kind of model under seeded settings.
