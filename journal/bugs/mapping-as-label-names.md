# A dictionary as `label_names` gave the classes other names

**Found by** an independent test of the clients. With a map from names to indices, a third of the predictions had the right name.

**Cause.** The names were taken in the order of iteration.

**Fix.** A mapping, a set or a string is refused as `label_names` or `node_ids`.

**Cost.** None.

**Test.** `test_invalid_arrays_are_refused_by_name_and_leave_no_files`.
