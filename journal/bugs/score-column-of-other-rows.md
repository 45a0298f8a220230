# `predictions.csv` had other pairs' scores

**Found** by an independent test of the clients. `predict --scores` with a model of edge classes on a link prediction dataset gave 99 of 100 rows another pair's score.

**Cause.** The dataset's task decided whether there is a `score` column, and the writer read one value per row whatever the width.

**Fix.** `predict` takes the task from the model, and the writer requires scores of width 1.

**Test.** `test_only_a_link_model_has_a_score_column` in tests/e2e/export/test_inference_routes.py.
