# `--add-features` with an array disabled the check of names

**Found by** an independent test of the clients.

**Symptom.** `predict` accepted the original columns in any order.

**Cause.** One unnamed column cleared the hashes of all names.

**Fix.** The hashes stay, with the number of unnamed columns after them. Input files for such a model are hashed over the same columns. Cost: a prepared dataset with another number of unnamed columns cannot be compared, and needs `--allow-mismatch`.

**Test.** `tests/e2e/export/test_name_checks.py`: `test_the_named_features_are_checked_after_an_array_was_added`.
