# An export had one model's weights and another's predictions

**Found by** the outside check of 0.2.0, in clients.

**Symptom.** A whitened job that was exported while its extension was queued had 503 of 5,000 predictions from other weights.

**Cause.** The export chose the weights by the job's present settings, and the predictions by the checkpoint.

**Fix.** `download_saved_job` takes the settings from the manifest.

**Test.** In `tests/e2e/continuation/test_continued_exports.py`, `test_the_export_of_a_queued_extension_has_the_finished_model`, which fails on 0.2.0.
