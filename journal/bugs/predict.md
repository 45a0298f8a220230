# `predict` and trained weights

Bug notes on `predict`, `--initial-weights` and the models of earlier releases. Each describes the code at the time of its fix. The [index](../README.md#bug-notes) lists the other subsystems.

## `--add-features` with an array disabled the check of names

**Found by** an independent test of the clients.

**Symptom.** `predict` accepted the original columns in any order.

**Cause.** One unnamed column cleared the hashes of all names.

**Fix.** The hashes stay, with the number of unnamed columns after them. Input files for such a model are hashed over the same columns. Cost: a prepared dataset with another number of unnamed columns cannot be compared, and needs `--allow-mismatch`.

**Test.** `tests/e2e/export/test_name_checks.py`: `test_the_named_features_are_checked_after_an_array_was_added`.

## A model with the classes false, true and unknown rejected a graph with only the first two

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** `predict` had no metrics, and `--initial-weights` failed.

**Cause.** A column of only booleans was renamed to False and True, whatever the model's classes were.

**Fix.** A label that is a class of the model keeps its spelling.

**Test.** `test_boolean_labels_get_the_classes_of_a_model_that_has_a_third` in tests/e2e/export/test_recorded_preparation.py.

## Corrected import values would have stranded runs of 0.2.0

**Found by** a review of the corrected degree features, before the release.

**Symptom.** `train INPUT` prepares its input again. Where 0.3.0 computes other values, the checksum differed from that of an interrupted run, a checkpoint or a replayed job, and the command was refused.

**Cause.** Nothing records which release prepared a dataset.

**Fix.** After such a difference, `train` prepares the input once more with the old values, and continues if that gives the expected checksum. Cost: a second preparation.

**Test.** `tests/fixtures/test_continued_preparation.py`.

## `predict` applied the missing value policy of added columns to all columns

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** 149 of 600 predictions differed after `--add-features --missing-features zero`.

**Cause.** A dataset recorded one policy.

**Fix.** Each derivation records the policy of its own columns, and `predict` applies them by column.

**Test.** `test_added_features_keep_their_own_missing_value_policy` in tests/e2e/export/test_recorded_preparation.py.

## Another program's weights needed `--directed`

**Found by** a review, as a lead.

**Symptom.** `--initial-weights` refused a directed input for a file from the safetensors library with the metadata `format=pt`. Release 0.2.0 accepted it.

**Cause.** Release 0.1.0 wrote the same metadata, and its files [need a direction](#weights-of-020-got-no-reverse-edges).

**Fix.** Every release sorts the keys of the header, whereas the library starts a tensor with `dtype`. Only a sorted header counts as a release's.

**Test.** `test_only_weights_of_a_release_need_a_direction`, which failed without the fix.

## `--initial-weights` discarded `--model-outputs`

**Found by** an independent test of the clients.

**Symptom.** A forward pass over an unlabeled graph was refused for the size of its weights.

**Cause.** Choosing the standardization also reset the outputs to the stored dataset's.

**Fix.** It is chosen for the dataset as the job sees it, and changes no other setting.

**Test.** `tests/e2e/export/test_repeated_preparation.py`: `test_initial_weights_compute_the_requested_outputs_in_the_units_of_training`.

## Non-finite scores were exported

**Found by** the outside check of 0.2.0, in training.

**Symptom.** `predict` succeeded with NaN scores, whose class is 0.

**Cause.** Only the loss of the training nodes was checked.

**Fix.** The final pass counts the non-finite scores of all partitions, and any fails the job.

**Test.** In `tests/e2e/continuation/test_continued_exports.py`, `test_non_finite_scores_of_unlabeled_nodes_are_not_exported`, which fails on 0.2.0.

## A model of 0.2.0 with the classes false, true and unknown got no metrics

**Found by** a review, as a lead.

**Symptom.** `predict` on a newly prepared dataset warned that the label names are not the model's.

**Cause.** 0.2.0 named those classes False and True, and names were compared exactly.

**Fix.** Between the two releases' preparations, booleans match in any letter case. If the spelling changes the order of the classes, as with `other`, the dataset still gets no metrics; its input files do.

**Test.** `test_boolean_classes_of_0_2_0_match_a_new_dataset_with_their_order` in tests/fixtures/test_stored_preparation.py.

## A model of 0.2.0 got means where it was trained on zeros

**Found by** a review, as a lead.

**Symptom.** `predict` and `--initial-weights` replaced missing features with means and exited with 0, although the model may have been trained with `--missing-features zero`.

**Cause.** Release 0.2.0 did not record the flag, and its absence was read as the default.

**Fix.** Such a model needs `--missing-features` for input files with missing values, and refuses a prepared dataset that got means, unless the checksum is that of its training dataset. A dataset that 0.2.0 prepared has no record of its replacements, so it cannot be checked. Cost: old models that were trained with means need the flag too.

**Test.** `test_a_model_of_0_2_0_needs_the_policy_for_the_missing_values_of_another_graph`, which failed without the fix.

## A model of 0.2.0 got other replacements for missing values

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** `predict` on the training input changed 62,481 of 140,000 predictions, with exit status 0.

**Cause.** The mean of a rarely filled column was corrected, and only the names of generated features told an old model from a new one.

**Fix.** Every dataset and model records `has_legacy_values`; no record means true. Input files get the values of the model's release. A dataset of the other kind is refused if the new one of the two has `has_corrected_features`. The record is inside `feature_name_hashes`, because 0.2.0 would report a dataset with a new top-level key as damaged. At first it had no checksum of its own, which `DetectsEveryFlippedBitAndTruncation` showed.

Limits: a 0.2.0 cluster drops the record of a new dataset. Other reverses of unequal parallel edges were [added later](old-weights-accept-other-input.md).

**Test.** `test_a_model_of_0_2_0_gets_its_replacements_of_missing_values` in tests/fixtures/test_stored_preparation.py.

## Old models without feature names got the new degree features

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** 412 of 600 predictions changed for weights of 0.1.0, and for a 0.2.0 model of degrees with an added array.

**Cause.** The formula was recognized only by the hash of the feature names, which these models lack.

**Fix.** The record of [old-model-missing-values](#a-model-of-020-got-other-replacements-for-missing-values) decides. Cost: weights of another program look like those of 0.1.0, so their input files also get the values of 0.2.0. A prepared dataset avoids that.

**Test.** The two tests of degrees in tests/fixtures/test_stored_preparation.py.

## Runs of 0.2.0 with the classes true and false beside others were refused

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** Repeating the command, `--export-best` and `--resume-from` failed with another dataset checksum.

**Cause.** `uses_legacy_values` did not reach the naming of classes.

**Fix.** It capitalizes the two names, as 0.2.0 did.

**Test.** `test_a_checkpoint_of_0_2_0_with_boolean_classes_accepts_its_input` in tests/fixtures/test_stored_preparation.py.

## Weights of 0.2.0 got no reverse edges

**Found by** an independent test of results.

**Symptom.** `--initial-weights` that 0.2.0 had trained with `--undirected` ran on the directed input, with exit status 0. So did `predict` for an old model whose reverse edges had unequal weights, and any initial weights on a prepared directed dataset.

**Cause.** Old weights files do not record the direction, and old summaries record only `is_symmetric`. Only `predict` checked a prepared dataset.

**Fix.** The summary.json beside the weights supplies `is_symmetric`. Without it, or if it describes an asymmetric weighted graph, both readings fit, so asymmetric input files need `--undirected` or `--directed`; `predict` also accepts the training dataset's checksum. The input of [another program's weights](#another-programs-weights-needed---directed) is read as given. `--initial-weights` checks a prepared dataset as `predict` does. Cost: the refusal comes after the preparation, and it also meets old models of directed weighted graphs.

**Test.** The last three tests of tests/fixtures/test_stored_degree_features.py, and `test_initial_weights_refuse_a_dataset_without_the_reverse_edges_of_training`.

## One unusable label removed nodes from the output of `predict`

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** With an edge list and a label table in which one label was misspelled, 100 of 1,000 nodes had no prediction.

**Cause.** The second attempt, without labels, skipped the table, which alone listed the isolated nodes.

**Fix.** Where no other file lists every node, the IDs of an ignored label table are still read. If those cannot be read either, the input is refused.

**Test.** `tests/e2e/export/test_repeated_preparation.py`: `test_predict_keeps_the_isolated_nodes_of_unusable_labels`.

## `predict` and `--initial-weights` omitted the reverse edges of training

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** After `train --undirected` on a graph in which one pair of nodes had two weights, `predict` on the same files fell from 99.5 to 62.9%. `--initial-weights` never added reverse edges.

**Cause.** `--undirected` was inferred from `is_symmetric`, which also requires equal weights, and weights files recorded neither.

**Fix.** A dataset records `has_unequal_reverse_edges` outside its checksum, and a weights file records that and `is_symmetric`. One function, `repeat_preparation`, applies the record for every command. Models of earlier releases have no record and are prepared as before. Cost: release 0.2.0 takes a dataset with the new key for damaged.

**Test.** `tests/e2e/export/test_repeated_preparation.py`: `test_predict_and_initial_weights_repeat_a_flag_of_training` and `test_predict_refuses_a_dataset_without_the_reverse_edges_of_training`.

## A large regression label made `predict` fail

**Found by** an independent test of the clients.

**Symptom.** With the fill value 9.96921e36 as a label, it exited with 3 and advised a lower learning rate.

**Cause.** A non-finite training loss failed a job without steps too.

**Fix.** Such a job fails only for non-finite scores.

**Test.** `test_a_label_with_an_infinite_loss_does_not_prevent_predictions` in tests/e2e/export/test_recorded_preparation.py.

## `predict` forgot `--missing-features mean` for arrays

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** It refused the training input.

**Cause.** Only `zero` was recorded.

**Fix.** `mean` is recorded if it replaced a value. Recording the flag itself failed: Python always passes it, so equal Parquet and CSV tables had unequal manifests.

**Test.** `test_an_array_gets_the_means_of_missing_values_without_the_flag` in tests/e2e/export/test_recorded_preparation.py.

## `predict` forgot `--missing-features`

**Found by** the outside check of 0.2.0 (clients), as a lead.

**Symptom.** A model trained with `--missing-features zero` got column means in `predict`, and fell from 99.0 to 93.2% on the same files.

**Cause.** Nothing recorded the flag.

**Fix.** The dataset records `missing_features` outside its checksum, and `repeat_preparation` applies it unless the user gives another value. A first version also recorded `mean`, which gave one table different manifests through Python and through `prepare`. It needs no record, since without the flag an input gets the mean or is refused. The means themselves were [recorded later](#predict-replaced-missing-values-with-the-new-graphs-means).

**Test.** `tests/e2e/export/test_repeated_preparation.py`: `test_predict_and_initial_weights_repeat_a_flag_of_training`.

## `predict` dropped isolated nodes after one bad label in an array

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** predictions.npy had 500 rows for 600 labels.

**Cause.** An ignored labels.npy no longer defined the nodes.

**Fix.** Its rows are the nodes if they include every other node. A short or unreadable array is still ignored.

**Test.** `test_an_unusable_label_array_still_adds_isolated_nodes` in tests/e2e/export/test_recorded_preparation.py.

## `predict` reported wrong metrics after `--text-labels`

**Found by** an independent test of the clients.

**Symptom.** With the classes 0 to 11, validation accuracy was 97% in `train` and 19% in `predict` on the same files.

**Cause.** The label 2 was read as class index 2, whose name is "10".

**Fix.** If one of a model's class names is a number, a table's labels are read as text. A dataset that has only class indices is ambiguous for such a model: `predict` gives no metrics, and `--initial-weights` needs `--allow-mismatch`.

**Test.** `tests/e2e/export/test_name_checks.py`: `test_numbers_are_class_names_for_a_model_trained_with_text_labels`.

## A model of 0.2.0 still got shifted Matrix Market IDs

**Found by** a review, as a lead.

**Symptom.** Release 0.2.0 trained on adj.mtx with labels whose IDs began at 0. On adj.mtx alone, `predict` wrote IDs from 1 without a message, in that release and in this one.

**Cause.** Such a model has no `matrix_first_id`.

**Fix.** Its `has_node_ids` shows that the IDs began at 0, but not that the graph was a Matrix Market file. Counting from 0 would silently change documented results, so `predict` refuses unless a table or an array decides. `--allow-mismatch` counts from 1.

**Test.** `test_a_model_of_0_2_0_does_not_shift_the_ids_of_a_matrix_without_other_files`, which failed without the fix.

## `predict` shifted the node IDs of a Matrix Market graph

**Found by** an independent test of the clients.

**Symptom.** With an unusable or absent labels.csv, the IDs of predictions.csv began at 1 instead of 0. Accuracy joined by ID fell from 0.990 to 0.492.

**Cause.** The tables decide whether the rows count from 0, but ignored label tables were not read, and the model did not record the choice.

**Fix.** The IDs of ignored tables still count. If no table decides, the model's `matrix_first_id` does.

A test of the fix found that the classes of an ignored file without IDs were read as IDs, so such a table needs two columns and distinct IDs. It also found that release 0.2.0 counted from 0 beside an array, against its documentation. Its models and unfinished runs now keep that.

A third test, of tables, found that ID lists did not count: beside arrays every split held the rows before the listed ones, so test nodes were trained on. Runs of 0.2.0 with ambiguous IDs were refused, because `train` tried the old values only after a checksum mismatch, not after an error. One rule replaced the cases: ID 0 or N in any table or list decides, else the model does, else any ID is ambiguous and refused. Without IDs the numbering of 0.2.0 applies again. Cost: the lists are read twice.

**Test.** The tests in tests/e2e/importing/test_matrix_market.py, which failed without the fix.

## `predict` replaced missing values with the new graph's means

**Found by** a review, as a lead, and by an independent test of the clients.

**Symptom.** Ten isolated nodes changed the scores of the others. A column without values became 0, and accuracy fell from 0.990 to 0.562.

**Cause.** Only the policy was recorded, not its values.

**Fix.** A dataset records the replacement of each column, also of a complete one, and models carry the record. Input files get those values. A prepared dataset has lost the positions of its missing values, so `predict` refuses one that used another value.

The record is part of the job's record, at 9 bytes per column, so it ends at 4,096 columns. `predict` refuses a missing value in a later column unless `--missing-features` is given. Datasets of 0.2.0 and earlier have no record, so their models still get the input's own means, and keep their predictions. `prepare` reads its sample of an array of features, and all of an array of edge features, once more.

An independent test of inputs found two gaps. With `--allow-mismatch`, `--initial-weights` gave other quantities the old columns' means, and accuracy was 0.57 instead of 0.96; it now uses the input's. It also lacked the check of a prepared dataset.

**Test.** `test_missing_values_get_the_means_of_training` and the three tests after it in tests/e2e/export/test_recorded_preparation.py.
Also `test_initial_weights_with_a_mismatch_use_the_means_of_their_input`.

## `predict` failed on labels of a class without weight

**Found by** an independent test of the clients.

**Symptom.** A model with `--class-weights 0,1,1` gave no predictions for a graph whose labels were all 0.

**Cause.** The check for a training loss without weight also ran for a job of no steps.

**Fix.** It applies only to jobs with steps.

**Test.** `test_labels_of_a_class_without_weight_do_not_prevent_predictions`, which failed without the fix.

## `predict` accepted swapped columns with similar names

**Found by** an independent test of the clients.

**Symptom.** With `flow_t+1` and `flow_t-1` in the other order, accuracy fell from 84 to about 50% without a message.

**Cause.** Names were hashed without punctuation and letter case.

**Fix.** Names that are equal in that form are also hashed exactly, in a new optional key. Other names still match in any spelling. Models of earlier releases lack the key, and [need a flag](old-weights-accept-other-input.md).

**Test.** `tests/e2e/export/test_name_checks.py`: `test_swapped_columns_that_differ_only_in_punctuation_are_refused`.
