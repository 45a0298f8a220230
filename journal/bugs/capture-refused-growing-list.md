# `export_model` refused a module that logs its activations in a list

**Found by** an independent retest of earlier fixes. Release 0.4.0 accepted such a module.

**Cause.** No pass may change Python state, and a list's length can serve as a counter.

**Fix.** State that no pass reads cannot change the result. Once a list has grown between two passes, its owners get an object that only appends, and returns the current pass's entries by negative index. Any other read is refused as before, and so is a list that a tuple keeps reachable. The original list and its contents are restored afterwards.

**Cost.** None.

**Tests.** `test_activations_may_be_appended_to_a_list` and `test_growing_list_that_is_read_is_refused`.
