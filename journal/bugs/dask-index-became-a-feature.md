# Dask's unnamed index became a feature

**Found by** an independent test of the clients, as a lead.

**Cause.** Only pandas' name for an unnamed index was known, and Dask stores it as `__null_dask_index__`.

**Fix.** Both names are ignored, unless a selection of node columns names one. An independent retest found that exception missing.

**Cost.** None.

**Test.** `test_unnamed_index_of_dask_is_no_feature`.
