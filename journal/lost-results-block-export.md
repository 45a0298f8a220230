# A lost results piece blocked the export of intact weights

**Found by** an independent test of operations, as a lead.

**Symptom.** With both replicas of one piece gone, `export` ended with status 5 and wrote nothing.

**Cause.** Saved results were the only source that it tried.

**Fix.** After the retry timeout it computes them again from the weights.

**Test.** `tests/e2e/commands/test_temporary_jobs.py`: `test_export_computes_results_whose_replicas_are_all_lost`.
