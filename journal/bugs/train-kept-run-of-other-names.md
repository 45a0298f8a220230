# `train` kept a finished run after its categories were renamed

**Found** by an independent test of the clients. After `A` and `B` became `highway` and `local`, `train` reported its earlier run, and `predict` on the same files had an accuracy of 0.51 instead of 0.88.

**Cause.** Only the dataset's checksum was compared. It omits the names by which a model reads later input.

**Fix.** A run also records checksums of its category, feature and label names. For a finished run of 0.4.0, the categories come from its summary. Adding the names to the dataset's checksum would have made every stored checkpoint unusable.

**Test.** `test_an_input_with_other_names_is_another_input` in tests/e2e/continuation/test_repeated_flags.py.
