# `predict` accepted swapped columns with similar names

**Found by** an independent test of the clients.

**Symptom.** With `flow_t+1` and `flow_t-1` in the other order, accuracy fell from 84 to about 50% without a message.

**Cause.** Names were hashed without punctuation and letter case.

**Fix.** Names that are equal in that form are also hashed exactly, in a new optional key. Other names still match in any spelling. Models of earlier releases lack the key and cannot be checked.

**Test.** `tests/e2e/export/test_name_checks.py`: `test_swapped_columns_that_differ_only_in_punctuation_are_refused`.
