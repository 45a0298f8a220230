# Python refused valid keyword options

**Found by** an independent test of the clients.

**Symptom.** `new_output_layer=False` raised `UsageError`, and `predict_nodes(directed=True)` raised `TypeError`.

**Cause.** CLI11's `needs` and `excludes` count a flag whose value is off. `predict_nodes` had a fixed list of options.

**Fix.** The three such rules test the values, and `predict_nodes` passes other options on.

**Test.** `tests/e2e/commands/test_flag_values.py`: `test_a_false_option_needs_and_excludes_no_other` and `test_predict_nodes_passes_on_input_flags`.
