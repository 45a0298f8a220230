# The dashboard omitted curves silently

**Found by** the outside check of 0.2.0, in the dashboard.

**Symptom.** Curves on stopped workers appeared as "No values yet", and a comparison showed only the oldest job's metric.

**Cause.** An empty history was taken for a job without steps, and the comparison had one metric chart.

**Fix.** A chart names the curves that it lacks for a job with saved steps. A comparison has a chart for each selection metric.

**Test.** `test_curves_that_cannot_be_loaded_are_not_called_absent` and `test_a_comparison_has_a_chart_for_each_selection_metric`. Both failed before the fix.
