# A restored extension reported the metrics of other weights

**Found by** an independent test of the clients.

**Symptom.** A job that had returned its best model was extended, backed up and restored. An export before its next checkpoint had the last weights, with 72.75%, but reported the best model's 73.25%.

**Cause.** The backup has the extension's settings, which select the last weights. Its model state keeps the metrics of the earlier result until the next step, and the summary always copied them.

**Fix.** The summary has saved metrics only if training has finished under the checkpoint's settings.

**Test.** `test_export_has_no_metrics_of_the_earlier_result`.
