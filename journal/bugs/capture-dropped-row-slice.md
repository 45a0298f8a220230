# A capture dropped `x[:5000]`

**Found by** an independent retest of the fixes for captures.

**Symptom.** `x - x[:5000].mean(0)` was exported with small example data. On 9,000 nodes the job's scores differed from the module's by 0.38.

**Cause.** `slice_axis` took every slice that covered all rows of the traced graph for the identity.

**Fix.** Each bound on the axis of the nodes or edges must be open or exactly at the end of that axis, on both traced graphs.

**Cost.** A bound that no real graph reaches, such as `x[:10**9]`, is refused too.

**Test.** `test_slice_that_has_all_rows_only_on_small_graphs_is_refused`.
