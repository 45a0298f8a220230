# A comparison of jobs showed misleading values

**Found by** an independent test of the dashboard.

**Symptom.** 100000 wrapped into "10000" and "0", an automatic `checkpoint_interval` read 0, and a title was "Hits_at_10".

**Cause.** Every cell could wrap anywhere, and both texts were shown as stored.

**Fix.** Numbers do not wrap, and the texts are "auto" and "hits@10".

**Test.** `test_a_comparison_keeps_numbers_on_one_line_and_names_automatic_values`.
