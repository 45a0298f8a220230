# Old or foreign weights were applied to other input without an error

**Found by** a review of the known limits. Each file lacks a fact about its training input. Where the new input shows that this fact matters, it is now refused.

| Unrecorded fact | Now |
|---|---|
| A model of 0.2.0 or earlier: the order of columns such as `t+1` and `t-1` | Any input with such names is refused without `--allow-mismatch`, unless it gives the training dataset. |
| The same model: which of several unequal parallel edges got a reverse | `prepare` records if the rule of 0.2.0 would have added other edges. The model refuses such a dataset. |
| A link model of 0.4.0 with a given split and no training negatives: whether the column `label` was read | Rows with 0 need `--ignore-columns` or `--allow-mismatch`, as with a drawn split. |

For the last row, comparing the splits of the zeros with the model's was tried first. It fails, because `predict` discards the labels of links that are edges.

Two cases stay open, because no input distinguishes them from the documented use.

- **Another program's `act` and `aggr`.** With one seed, `GraphSAGE` gave byte-identical safetensors files with its defaults, `act="gelu"` and `aggr="max"`, so no reader can tell them apart. No setting could express GELU either. A refusal would meet every foreign file, and its flag could only repeat the documented condition. `export_model` captures and verifies such a model instead.
- **A dataset that 0.2.0 prepared** does not record whether any value was missing, or how reverses were added. It is refused if the model's training input is known to have had missing features, since the same source probably has them again. A refusal for every model would meet every such dataset, also complete ones, and its owner could check nothing without the input files, which can be passed instead. The stored values cannot tell either, because a 0 or a mean may be real data. Datasets of 0.3.0 and 0.4.0 lack only the record of parallel edges.

**Cost.** One flag for the first and the last row, also where the input was right.

**Tests.** `test_swapped_columns_that_differ_only_in_punctuation_are_refused`, `test_a_model_of_0_2_0_refuses_other_reverses_of_parallel_edges` and `test_model_without_a_record_of_its_labels_needs_a_flag`. `test_foreign_weights_of_another_activation_are_refused` and the second case of `test_a_dataset_of_0_2_0_with_other_replacements_is_refused` are expected to fail.
