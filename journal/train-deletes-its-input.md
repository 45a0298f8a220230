# `train --overwrite` deleted its own input

**Found by** the outside check of 0.2.0 (inputs).

**Symptom.** `train graph --features graph/embeddings.npy --output graph --overwrite` deleted that file.

**Cause.** Every file with the name of a result counted as outdated.

**Fix.** Only recorded results are removed. `train` and `predict` also refuse an input file that a result could replace, even with `--overwrite`. Fine-tuning a RUN_DIR's own model in place stays possible.

**Test.** `tests/e2e/commands/test_result_ownership.py`: `test_train_and_predict_keep_their_input_also_with_overwrite`.
