# The Python package

Bug notes on the Python package and its Parquet reader. Each describes the code at the time of its fix. The [index](../README.md#bug-notes) lists the other subsystems.

## A Delta Lake directory was read with its removed files

**Found by** the outside check of 0.2.0 (inputs). It was suspected from the code; 0.2.0 accepts a directory with
_delta_log.

**Cause.** The log was skipped like _SUCCESS.

**Fix.** Delta Lake and Hudi directories are refused. A list of their current files works.

**Test.** `test_delta_lake_directory_is_refused` in tests/e2e/python_client/test_python_conversion.py.

## Some names of edge features were refused

**Found by** the outside check of 0.2.0 (inputs). A feature `start` made the source ambiguous.

**Cause.** The converted file was read by default names.

**Fix.** The endpoints are passed by position. Unused edge columns are now listed too.

**Test.** `test_edge_columns_of_any_name_are_used_or_reported` in tests/e2e/python_client/test_python_conversion.py.

## `prepare_parquet` dropped the edge from "source" to "target"

**Found by** an independent test of the clients.

**Symptom.** A graph of words had 11 of its 12 edges.

**Cause.** That row equalled the header of the temporary CSV file, so `prepare` skipped it as a repetition.

**Fix.** The first name of each temporary header ends with a space, which no value may.

**Test.** `test_an_edge_may_equal_the_header_of_the_temporary_table`, which failed without the fix.

## Parquet columns that start without values were dropped

**Found by** the outside check of 0.2.0 (inputs). A feature vanished, or a split was drawn and its masks became
features.

**Cause.** Roles came from the first 256 rows of the first file.

**Fix.** A column without a value there is sampled from its first values in any file. Columns and types come from all
files, and several columns of split names are all used. Empty columns are listed.

**Test.** `test_split_columns_may_start_without_values`, `test_features_and_labels_may_start_with_missing_values` and
`test_column_of_only_later_parts_is_not_dropped` in tests/e2e/python_client/test_python_conversion.py.

## A Parquet mask of several splits raised a bare ValueError

**Found by** an independent test of the clients, as a lead.

**Symptom.** The error named no column.

**Cause.** The converted table had more columns than its header.

**Fix.** An `InputError` names the column and its width.

**Test.** `test_a_mask_column_of_several_splits_is_refused` in tests/e2e/python_client/test_python_conversion.py.

## Partition columns of Parquet directories were lost

**Found by** the outside check of 0.2.0 (inputs). With split=train/ directories, a split was drawn, and 118 of 196 test
nodes were trained on.

**Cause.** Only the files were read.

**Fix.** `key=value` directories below the given paths' common ancestor are columns. Arrow's own inference has only
integers and strings, so it would lose bool masks. A key is a feature [only if selected](#parquet-directory-keys-silently-became-features).

**Test.** `test_partition_directories_are_columns` in tests/e2e/python_client/test_python_conversion.py, which fails on 0.2.0.

## A named range index was not found

**Found by** the outside check of 0.2.0 (inputs). The table had no ID column.

**Cause.** pandas stores such an index in the file's metadata.

**Fix.** It becomes a column if its length is that of the file.

**Test.** `test_named_range_index_is_a_column` in tests/e2e/python_client/test_python_conversion.py.

## `prepare_parquet` skipped linked and unreadable partitions

**Found by** an independent test of the clients.

**Symptom.** The dataset had 3,000 of 4,000 edges, without a message.

**Cause.** `Path.rglob` enters no linked directory and suppresses permission errors, and `is_file` is false for a dangling link.

**Fix.** The listing follows links and reports every error. It refuses a directory that it reaches twice, which would duplicate rows or never end.

**Test.** `test_a_linked_partition_is_read_once_or_refused`, which failed without the fix.

## Parquet strings were read as numbers

**Found by** the outside check of 0.2.0 (inputs). A selected column "02139" became 2139.

**Cause.** Arrow's cast and the text importer both parse strings.

**Fix.** Features, weights and several targets must have numeric types.

**Test.** `test_strings_are_not_read_as_numbers` in tests/e2e/python_client/test_python_conversion.py.

## uint64 IDs were refused

**Found by** the outside check of 0.2.0 (inputs). The error asked for text_ids, which had no effect.

**Cause.** IDs from 2^63 looked like stray text among integers, and the converter's flags replaced the user's.

**Fix.** Such IDs are accepted. A user's option is kept, or refused if it contradicts the converted files.

**Test.** `test_uint64_ids_keep_their_values` in tests/e2e/python_client/test_python_conversion.py.

## Parquet directory keys silently became features

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** A table below `bucket=N` directories had one more feature than with 0.2.0.

**Cause.** Keys became columns, so that a split or label in them is found, and every numeric column is a default feature.

**Fix.** A key is a feature only in `feature_columns`; otherwise it is reported as unused.

**Test.** `test_a_partition_key_is_a_feature_only_if_selected` in tests/e2e/python_client/test_python_conversion.py.

## A full disk during conversion raised a bare OSError

**Found by** the outside check of 0.2.0 (inputs). The message had only two byte counts.

**Cause.** Only read errors were translated.

**Fix.** It is an `InputError` that names the directory. The directory's lock is also checked against its path after
`flock`, since the previous holder unlinks it; that race has no test.

**Test.** `test_failed_write_of_the_conversion_is_an_input_error` in tests/e2e/python_client/test_python_conversion.py.

## Python dropped `archive_directory=""`

**Found by** an independent test of the clients, as a lead.

**Symptom.** A job from `resume_from` kept writing to its checkpoint's archive.

**Cause.** An empty option was omitted, and this flag's default is the checkpoint's value.

**Fix.** The empty value is passed on.

**Test.** `test_an_empty_archive_directory_turns_off_that_of_a_checkpoint` in tests/e2e/python_client/test_python_conversion.py.

## Python's empty `class_weights` did not override a TOML file

**Found by** an independent test of the clients, as a lead.

**Symptom.** The job trained with the file's class weights.

**Cause.** Empty values were not passed on, except that of `archive_directory`.

**Fix.** An empty `class_weights` is passed on too.

**Test.** `test_empty_class_weights_override_the_toml_file`, which failed without the fix.

## Python refused valid keyword options

**Found by** an independent test of the clients.

**Symptom.** `new_output_layer=False` raised `UsageError`, and `predict_nodes(directed=True)` raised `TypeError`.

**Cause.** CLI11's `needs` and `excludes` count a flag whose value is off. `predict_nodes` had a fixed list of options.

**Fix.** The three such rules test the values, and `predict_nodes` passes other options on.

**Test.** `tests/e2e/commands/test_flag_values.py`: `test_a_false_option_needs_and_excludes_no_other` and `test_predict_nodes_passes_on_input_flags`.

## The first node ID lost a leading U+FEFF

**Found by** the outside check of 0.2.0 (clients). It was seen with `prepare_arrays`.

**Cause.** `prepare` took it for a byte order mark.

**Fix.** The converter writes a mark of its own.

**Test.** `test_first_node_id_keeps_a_leading_byte_order_mark` in tests/e2e/python_client/test_python_conversion.py.

## An ignored index was taken for the node IDs

**Found by** a review, as a lead.

**Symptom.** `prepare_parquet` asked for `id_column` although `ignore_columns` named the DataFrame's index. Release 0.2.0 accepted it.

**Cause.** The check for an ambiguous index did not read `ignore_columns`.

**Fix.** `halograph columns` reports the ignored columns, and the check omits them.

**Test.** `test_an_ignored_index_holds_no_node_ids`, which failed without the fix.

## Masked text labels were trained on

**Found by** an independent test of the clients, as a lead.

**Symptom.** A masked array of strings was accepted with all of its labels.

**Cause.** Text labels were encoded before the check for masks.

**Fix.** They get the same refusal as numbers.

**Test.** `test_masked_text_labels_are_refused` in tests/e2e/python_client/test_python_conversion.py.

## A named index lost the ID role to another column

**Found by** an independent test of the clients.

**Symptom.** With the index `segment_id` and a first column `opposite_id`, labels reached the wrong nodes.

**Cause.** Arrow stores the index last, and a first column that ends in `id` is the default.

**Fix.** That table needs `id_column`. Moving the index first would have changed the positions and feature order of other tables.

**Test.** `test_a_named_index_beside_another_id_column_is_ambiguous` in tests/e2e/python_client/test_python_conversion.py.

## Nullable string labels raised TypeError

**Found by** the outside check of 0.2.0 (inputs). They contained pandas.NA.

**Cause.** It has no truth value.

**Fix.** It means unlabeled.

**Test.** `test_nullable_string_labels_may_be_missing` in tests/e2e/python_client/test_python_conversion.py.

## A Data object's train_idx was replaced with a random split

**Found by** the outside check of 0.2.0 (clients). The splits had 882, 287 and 331 nodes instead of 150, 150 and 1,200.

**Cause.** Only masks were read.

**Fix.** Index attributes are used, others are reported, and one that may be an unused split is refused.

**Test.** `test_pyg_index_splits_are_used_and_other_names_refused` in tests/e2e/python_client/test_python_conversion.py.

## Python's `Results` read files of another result

**Found by** reading the code.

**Symptom.** `export --overwrite` keeps a `node_ids.txt` or `label_names.txt` that is not its own. `read_predictions_by_id` then returned those IDs and names without an error, and `read_scores` a foreign array.

**Cause.** `Results` tested only whether a file exists, and ignored `files` in `summary.json`.

**Fix.** It uses only listed files. A summary of 0.2.0 or earlier has no list, and stands for every file as before.

**Test.** `test_python_reads_only_the_files_that_the_summary_lists`.

## Python's wait raised the wrong error in a short outage

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** `wait_for_success(timeout)` raised `ClusterUnavailableError` after 1 s.

**Cause.** The remaining time was passed on as the retry timeout, and its error was not converted.

**Fix.** It raises `WaitTimeoutError` if its own timeout has passed.

**Test.** `tests/e2e/python_client/test_python_jobs.py`.
