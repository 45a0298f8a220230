# Exported metrics were not exact

**Found by** the outside check of 0.2.0, in clients.

**Symptom.** One digest had a validation accuracy of 0.407, and 0.409 with `--model best`. `--scores` changed the training loss of a job with class weights.

**Cause.** The summary fell back to metrics from training, which have the job's precision. The inference job lacked `class_weights`.

**Fix.** A summary's metrics come only from an exact pass over its weights, and are null without one. The inference job has the class weights.

**Test.** In `tests/e2e/continuation/test_continued_exports.py`, `test_the_same_weights_have_the_same_metrics_in_every_export`, which fails on 0.2.0.
