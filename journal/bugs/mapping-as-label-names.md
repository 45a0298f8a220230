# A dictionary as `label_names` gave the classes other names

**Found by** an independent test of the clients. With a map from names to indices, a third of the predictions had the right name.

**Cause.** The names were taken in the order of iteration.

**Fix.** A set, a string, or a mapping whose values are not 0, 1, 2 and so on is refused as `label_names` or `node_ids`.

The first version also refused `keys()` and a dict whose values count its entries, which are ordered. An independent retest found that, and `test_keys_of_a_dict_in_the_order_of_its_indices_are_names` covers it.

**Cost.** None.

**Test.** `test_invalid_arrays_are_refused_by_name_and_leave_no_files`.
