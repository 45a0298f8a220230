# Importing tables and arrays

Bug notes on `prepare`: tables, arrays, splits and derived datasets. Each describes the code at the time of its fix. The [index](../README.md#bug-notes) lists the other subsystems.

## An assignment from `plan` was reordered like the arrays

**Found by** an independent test of results, before the release of 0.3.0.

**Symptom.** 465 of 600 nodes were in another partition with `--array-rows table`, which `prepare_parquet` passes itself.

**Cause.** The fix of [import-array-rows](#arrays-beside-tables-reached-the-wrong-nodes) gave the arrays and the assignment one flag, although `plan` writes ascending IDs.

**Fix.** `--assignment-rows` orders the assignment, and is required where the two orders differ, except after `--array-rows id`. Either default would have misread one of the two reported inputs. `test_assignment_follows_array_rows` asserted the shared flag; it now makes the same checks with the new flag, and also expects the refusal under `--array-rows table`.

**Test.** `test_an_assignment_beside_unsorted_nodes_needs_its_own_order` in tests/e2e/python_client/test_python_conversion.py.

## `--undirected` with `--directed` was accepted

**Found by** an independent test of the clients, as a lead.

**Symptom.** The graph got no reverse edges.

**Cause.** They were one flag with a sum of counts, which was 0.

**Fix.** They are two flags that cannot both be on. Refusing a sum of 0 was tried first, but it also refused Python's `undirected=False, directed=False`.

**Test.** `test_only_contradictory_directions_are_refused`, which failed without the fix.

## Copying over a dataset damaged those derived from it

**Found by** the outside check of 0.2.0 (inputs). `cp -r new/. source/` changed three files of the derived dataset.

**Cause.** They were writable hard links.

**First attempt.** Linked files became read-only, which does not stop root.

**Fix.** Unchanged files are reflinks where the file system has them, and otherwise copies. Cost: without reflinks, as on
ext4, each derived dataset takes a whole dataset's disk space, where new labels took 6%. With 5 million nodes
they took 5 to 6 s and 1,151 MB on busy cores, against about 1 s and 62 MB in an earlier measurement. Only the copies were tested.

**Test.** `test_copy_over_a_dataset_leaves_a_derived_one_unchanged` in tests/e2e/importing/test_derived_datasets.py.

## Arrays beside tables reached the wrong nodes

**Found by** the outside check of 0.2.0 (inputs). With `--array-rows table`, 447 of 600 labels were wrong beside a
feature table, 600 of 600 feature rows beside a SciPy adjacency matrix, and 480 of 600 parts of `--assignment`.

**Cause.** Arrays followed the feature table instead of `--nodes`. Matrix edges and the assignment bypassed the flag.

**Fix.** `align_array_rows` orders all of them. Two tables in different orders need the flag. An adjacency matrix beside
an unsorted table and arrays needs `--array-rows id`: `table` is refused, because the matrix may follow either order.
Cost: 4 to 12 bytes per node during import.

**Test.** `test_label_array_follows_the_node_table_beside_a_feature_table` and the next two, up to
`test_assignment_follows_assignment_rows` in tests/e2e/importing/test_arrays_beside_tables.py. The assignment later got
[its own flag](#an-assignment-from-plan-was-reordered-like-the-arrays).

## Attribute dictionaries became nodes

**Found by** the outside check of 0.2.0 (inputs). A NetworkX edge list of 600 nodes gave 1,803.

**Cause.** The dictionary's comma was detected as the delimiter.

**Fix.** A detected delimiter that lies inside brackets in half of the sampled lines is refused.

**Test.** `test_edge_list_with_two_readings_is_refused` in tests/e2e/importing/test_edge_lists.py.

## The classes true and false were renamed

**Found by** the outside check of 0.2.0 (inputs). disputed, false, true became False, True, disputed.

**Cause.** Each label was normalized by itself.

**Fix.** Only a column of nothing but booleans is normalized, and the input of a model that has the old names.

**Test.** `test_booleans_are_renamed_only_in_a_boolean_column` in tests/e2e/importing/test_label_columns.py.

## --missing-features was ignored for DGL and OGB

**Found by** the outside check of 0.2.0 (inputs). NaN was refused despite the flag.

**Cause.** `MatrixWriter` allowed it only in labels.

**Fix.** It follows the flag for node and edge features.

**Test.** `test_missing_features_applies_to_dgl_chunks` in tests/e2e/importing/test_input_formats.py.

## A part file's commented header was ignored

**Found by** an independent test of the clients.

**Symptom.** With `# destination,source` alone in the first part file, every edge was reversed. So were the edges of a later part whose commented header had another order. A first part with only `#tag,a` lost that row.

**Cause.** A part without rows was discarded with its comments, and only uncommented headers of later parts were compared.

**Fix.** The last comment of the parts without rows passes to the next part, and those parts are checked for ambiguous comments like any other. A later part with another commented header is refused.

Variants of a sample file showed the same reversal in one file, if the commented header had a title above it or a trailing delimiter. The header is now the last comment above the first row. They also showed that errors about node IDs in a later part had line numbers above 2^44.

A first version also skipped comments without text. A test of the fix showed that titles such as `# source -> target` then became headers, so that was undone. It also found headers that were still ignored: above another comment, with another delimiter, or among the rows. Any such comment that names the endpoints in the other order is now refused.

A third test, of tables, found that `# weight src dst`, names with spaces and a prefix `Columns:` were still ignored, while equal headers and `# written by node 2` were refused in later parts. `is_conflicting_header` replaced both comparisons: a comment with one name per column must agree with the columns in use, and words between spaces must identify two columns to count. The same change refuses a first row `#tag,a` of a later part, which had been dropped.

A fourth test, of headers, found that patterns for the endpoints and IDs were too little: parts with `# sensor_id,speed,slope` and `# sensor_id,slope,speed` swapped features, and `# src,dst,distance` above another comment made distances weights. Descriptions below a real header, and `# Directed: source -> target`, were refused. A table without a header now repeats its column selection with the comment as the header and compares the results, and all comments above each part's rows are compared. Below an uncommented header, only a name in another column conflicts.

**Cost.** `# source target count` above another comment now needs `--weight-column`, because as a header it gives no weights.

**Still open.** Comments with spaces that identify at most one column: `# community id` above another comment cannot be told from the title `# Community IDs`.

**Tests.** tests/e2e/importing/test_comments.py.

## A commented header without default names was ignored

**Found by** an independent test of the clients.

**Symptom.** Below `# protocol,src_ip,dst_ip`, as `numpy.savetxt` writes it, edges led from the protocol to the source.

**Cause.** A comment that would be refused as a header counted only if it had default names.

**Fix.** It always counts if it has no spaces. The cost: `# paper,f1,f2` needs `--id-column`, as it does without the `#`.

**A regression.** An independent test of that fix found that disabled rows such as `# user9,red` and metadata such as `# classes: red,blue` were refused too. Unknown names now count only above the first row, without a key, and if none is a sampled value of its column. `test_disabled_row_or_metadata_is_no_header` failed before. The exemption for keys hid `# Columns: protocol,src_ip,dst_ip` again, so it applied only to node tables. A further test found that this refused `# nodes=40,edges=40,directed=true` and `# types: int,int,float`. Exempting names that have values or repeat was tried and undone: the next test found that it hid `# Columns: 1=weight,2=src,3=dst` and `# Columns: year,author,author`, and a wrong graph is worse than a refusal. `test_metadata_above_edges_is_no_header` is expected to fail.

**Test.** Three cases of `test_comment_that_changes_the_meaning_of_a_part_is_refused`, which failed without the fix.

## Degree features depended on how edges were listed

**Found by** the outside check of 0.2.0 (clients). A model trained on one row per undirected edge fell from 0.998 to
about 0.3 on the same graph with both directions listed.

**Cause.** The degree counted input rows, before `--undirected` added reverses.

**Fix.** It counts the final graph's edges, which costs one more external sort if reverses are added. Counting distinct
neighbors was rejected, because it changes the checksum of every graph without features. The generated feature's name,
which the checksum does not cover, records the formula. A model with the old name gets `uses_legacy_values`;
tests/fixtures/test_stored_degree_features.py checks that with a model of 0.2.0.

**Test.** `test_degree_features_count_the_edges_of_the_undirected_graph` in tests/e2e/importing/test_feature_columns.py.

## The checksum depended on the order of edges

**Found by** the outside check of 0.2.0 (inputs). Two orders of 300,000 edges gave the scales 326 and 317.

**Cause.** The statistics of edge features sampled rows by position.

**Fix.** They cover all edges, at the cost of one or two passes on one thread. Above 65,536 edges, an input with badly
scaled or missing edge features may get another checksum. The sums are doubles, so their rounding can still reach the
float that replaces missing values, above all for a mean near 0.

**Test.** `test_checksum_is_independent_of_the_order_of_edges_with_features` in tests/e2e/importing/test_edge_lists.py.

## A final row -1 -1 was an edge

**Found by** the tests of importing.md. It added a node and shifted every result row.

**Cause.** -1 is a valid ID.

**Fix.** Without a table of nodes, -1 as the only negative ID of at least 8 is refused. That also covers -1 for "no
parent".

**Test.** `test_edge_list_with_two_readings_is_refused` in tests/e2e/importing/test_edge_lists.py.

## Times and reversed columns were taken as endpoints

**Found by** the outside check of 0.2.0 (inputs). `caller,callee,start,end` gave a graph of times, and `dst_ip,src_ip` a
reversed one.

**Cause.** Default names and positions were never checked against the rest of the table.

**Fix.** Both are refused with the flags that decide. Following the names of `dst_ip,src_ip` was rejected: it would
silently reverse the input of an existing model.

**Test.** `test_edge_list_with_two_readings_is_refused` in tests/e2e/importing/test_edge_lists.py.

## A directory of features was ignored

**Found by** the outside check of 0.2.0 (inputs). With features/data_0.csv, all nodes got degree features without a
warning.

**Cause.** Only names that start with `part` counted as parts, and other directories were not listed as unused.

**Fix.** Files whose names differ only in numbers are parts. Any other entry with a role's name is reported, and so
reaches the refusals for unused features and splits.

**Test.** `test_directory_with_a_role_name_is_read_or_reported` in tests/e2e/importing/test_part_files.py.

## Flags without effect were not reported

**Found by** a review of the importer during other fixes. `--feature-format` without a feature table and `--split-index`
without masks were accepted silently.

**Cause.** Nothing compared the flags with the tables.

**Fix.** Such flags get a warning.

**Test.** `test_flag_without_effect_is_reported` in tests/e2e/importing/test_feature_columns.py.

## A part file with only the header was dropped

**Found by** an independent test of the clients.

**Symptom.** With `destination,source,distance`, every edge was reversed, and weighted by its distance.

**Cause.** The first part with rows replaced the layout.

**Fix.** The header stays unless that part has its own.

**Test.** `test_a_part_with_only_the_header_names_the_columns_of_later_parts` in tests/e2e/importing/test_part_files.py.

## A later header became an edge between text IDs

**Found by** an independent test of the clients.

**Symptom.** After `cat` of files with the headers `source,target` and `target,source`, the second header was an edge, and the rows below it were reversed.

**Cause.** Only an exact repetition of the header was recognized.

**Fix.** A row of the header's names in any order, case or quoting is refused, unless `--text-ids` declares it data.

A test of the fix found that a part's header was still data if the first part had none. Default names in a part's first row are now refused too.

**Still open.** A later header with other names, such as `cited,citing`, and any header in the middle of a file that starts without one. Refusing every later part whose first IDs do not recur in its sample would also refuse the output of `split` for a sparse graph, and no flag declares that only the first part has a header.

**Test.** `test_later_header_among_text_ids_is_refused`, which failed without the fix. Its last case is expected to fail.

## Masks with NaN were not recognized

**Found by** a review of the importer during other fixes. Columns such as is_train became features, and a split was
drawn.

**Cause.** A mask accepted only an empty field as missing.

**Fix.** It accepts every spelling of a missing value.

**Test.** `test_mask_columns_may_have_missing_values` in tests/e2e/importing/test_split_columns.py.

## The sizes of a Matrix Market file became a feature

**Found by** an independent test of the clients.

**Symptom.** With `--features features.mtx --feature-format sparse`, the entry count became a value of the last node, and the standardization erased that column.

**Cause.** Only the edges were checked for that format. Elsewhere its banner was a comment.

**Fix.** A Matrix Market file is refused as a table of nodes.

**Test.** `test_features_in_matrix_market_format_are_refused`, which failed without the fix.

## prepare exceeded --memory-limit

**Found by** the outside check of 0.2.0 (inputs). With a limit of 256 MiB, mostly missing vectors of width 768 and an
array of 262,144 columns each took over 660 MiB.

**Cause.** Batches are bounded by their text, but an empty field became a whole vector. The external sort kept a record
per bucket and thread, whatever its size.

**Fix.** A missing vector is one value until it is written. Where a record per bucket does not fit, all buckets share
one. The reserve includes the statistics of each column.

**Test.** `test_missing_vectors_and_wide_features_stay_within_the_memory_limit` in
tests/e2e/importing/test_feature_columns.py.

## Two definitions of a split were merged

**Found by** an independent test of the clients.

**Symptom.** `--train-ids` or `--splits` with 50 nodes, beside a `split` column, gave 600 training nodes. So did a mapping in Python's `split_column`.

**Cause.** Every file and column added its nodes.

**Fix.** Two files, or two columns, that both have nodes of a split must have the same ones. Python's mapping excludes the other split columns.

**Test.** `test_two_definitions_of_a_split_must_agree` and `test_selected_masks_exclude_other_split_columns`.

## --missing-label matched nothing

**Found by** the outside check of 0.2.0 (inputs). 120 of 120 markers -999.0 were stored as targets.

**Cause.** The flag was compared as text, and never applied to arrays.

**Fix.** Numbers are compared by value. No match is a warning, and the flag is refused with an array.

**Test.** `test_missing_label_matches_numbers_or_is_reported` in tests/e2e/importing/test_label_columns.py.

## Split IDs in .npy files were read as rows

**Found by** the outside check of 0.2.0 (inputs). With IDs from 1, 69 of 195 test nodes became training nodes.

**Cause.** The check for two readings ran only for an unsorted table.

**Fix.** Wherever IDs and rows differ, the lists are tested against both. One fit is used and printed; two are refused.

**Test.** `test_split_arrays_are_read_as_ids_or_rows_only_if_one_fits` in tests/e2e/importing/test_split_columns.py.

## OGB's binary edge features were dropped

**Found by** the outside check of 0.2.0 (inputs). raw/data.npz gave 0 edge features instead of 3, and split_dict.pt only
a missing-file error.

**Cause.** The importer extracted a fixed list of members.

**Fix.** It reads edge_feat, reports other members and files, and says how to convert the pickle.

**Test.** `test_ogb_arrays_are_used_or_reported` in tests/e2e/importing/test_input_formats.py.

## Any file among part files was read as a part

**Found by** an independent test of the clients.

**Symptom.** `part-1.csv.bak` doubled that part's edges, and the rows of `target.csv` became edges.

**Cause.** Only the first file's name was checked.

**Fix.** A file with rows is refused if its name is another's plus a suffix other than a number, or if only other files have names such as `part-0`. An independent test showed that a first version missed `merged.csv`, which sorts first, and `part-1.csv.~1~`. Requiring names that differ only in their numbers would refuse Spark's appended parts, which have random identifiers. Beside `part-1.csv`, the copies `part-1.csv.1` and `part-1(1).csv` are refused too, while `edges.csv.1` is a rotated log.

**Test.** `test_another_file_among_part_files_is_refused`, which failed without the fix.

## Import emptied the user's test_ids.npy

**Found by** a review of the importer during other fixes. With train.txt beside test_ids.npy, `prepare` succeeded and
overwrote the array.

**Cause.** The import directory has symbolic links to the user's arrays, and the splits of text files were written
through them.

**Fix.** A split that an array defines is not written again; if a table defines it too, the input is refused.
`create_npy_file` follows no link.

**Test.** `test_split_array_beside_text_splits_is_used_and_never_overwritten` in tests/e2e/importing/test_split_columns.py.

## A parallel edge's reverse got another edge's weight

**Found by** the outside check of 0.2.0 (inputs). For 1>2 (5), 2>1 (5) and 1>2 (2), the added reverse had weight 5.

**Cause.** Reverses were matched by count.

**Fix.** They are matched by all values, then by weight, then by count. The checksum of such an input changes.

**Test.** `test_added_reverse_has_the_weight_of_the_unmatched_parallel_edge` in tests/e2e/importing/test_edge_lists.py.

## A repeated header with a byte order mark became an edge

**Found by** the outside check of 0.2.0 (inputs). Two concatenated files gave two extra nodes.

**Cause.** Only the first mark of a file was removed.

**Fix.** `visit_records` removes it before any record.

**Test.** `test_ordinary_edge_list_needs_no_flag` in tests/e2e/importing/test_text_syntax.py.

## Rounded IDs merged nodes

**Found by** the outside check of 0.2.0 (services). In a ring of 2,001 nodes, 201 had an incoming edge with IDs written
by `%g`, and 1,001 with float32 IDs in Parquet.

**Cause.** The text guard began at 1e11, and Parquet had none.

**Fix.** Text in printf's form with too few digits is refused; the exact forms of R and Java are not. Python checks
floats against their mantissa. DGL chunks and split arrays now share the dtype check of edge_index.npy, without a test
of their own.

**Test.** `test_edge_list_with_two_readings_is_refused` in tests/e2e/importing/test_edge_lists.py and
`test_ids_that_float32_may_have_rounded_are_refused` in tests/e2e/python_client/test_python_conversion.py.

## A row counter was a default feature

**Found by** the tests of importing.md. In a table sorted by label, it gives the labels away.

**Cause.** Only the names of pandas and R marked a row index.

**Fix.** One of several default features that counts the rows is refused with the flags that decide. For a model's
input, its feature count decides instead.

**Test.** `test_row_counter_is_no_default_feature` in tests/e2e/importing/test_feature_columns.py.

## Rows were dropped as comments

**Found by** the outside check of 0.2.0 (inputs). 450 of 1,800 edges vanished if their source was `##ing`, or a hashtag
in a file whose first ID is a number.

**Cause.** Both were exempt from the check for ambiguous comments.

**Fix.** Any line that fits the columns is refused with `--no-comments`. Among numeric IDs, disabled rows, commented
headers and lines above the data remain comments.

**Test.** `test_edge_list_with_two_readings_is_refused` in tests/e2e/importing/test_edge_lists.py.

## Some space-delimited tables were refused

**Found by** the outside check of 0.2.0 (inputs). They had a pandas index or a quoted line break.

**Cause.** The index has an empty name, which a leading space does not yield. Records are split before the delimiter is
known, so a quote after a space opens no field.

**Fix.** The index is recognized. Opening a field after any space would let a stray quote in a CSV file swallow rows, so
only a table whose delimiter is a space gets that rule. Its sample is read again once the delimiter is known.

**Test.** `test_ordinary_edge_list_needs_no_flag` in tests/e2e/importing/test_text_syntax.py.

## The values of `id,index,value` became feature indices

**Found by** an independent test of the clients.

**Symptom.** A sparse table gave 4 features instead of 5,000.

**Cause.** A column `index` without a repeat in the sample was taken for a row index.

**Fix.** After the node IDs, it is the feature index if at most a column such as `value` follows. Otherwise it is refused if both readings fit. A first version ignored the last column's name, and an independent test of inputs found that it misread `id,index,word`.

**Test.** `test_a_sparse_feature_index_may_have_the_name_of_a_row_index` in tests/e2e/importing/test_feature_columns.py.

## A feature named `latest_setting` was taken for a split

**Found by** a review, as a lead.

**Symptom.** `prepare` refused to draw a split beside that 0/1 column. Release 0.2.0 accepted it.

**Cause.** The pattern ran on the name without separators, which contains `testset`.

**Fix.** It matches whole words, delimited by other characters than letters or by a change of case. `testmask` and `testsplit` still count inside a word, because a test of the fix showed that `traintestsplit` had become a feature.

**Test.** `test_a_feature_with_a_split_name_inside_its_words_is_no_split`, which failed without the fix.

## A split without recognized labels got a misleading error

**Found by** the outside check of 0.2.0 (inputs). The message named edges.csv and labels.npy.

**Cause.** It came from the converted files.

**Fix.** The table importer names the table and `--label-columns`.

**Test.** `test_split_without_labels_names_the_table_and_the_flag` in tests/e2e/importing/test_split_columns.py.

## Unrecognized split columns were replaced by a random split

**Found by** an independent test of the clients.

**Symptom.** `train_mask_0` and `test_mask_0` became features, and 60% of the test nodes were trained on.

**Cause.** The check before drawing a split saw the names of files and arrays, but not of columns.

**Fix.** A column that the user has neither selected nor ignored prevents the draw if it has such a name and at most five values, or the names of two splits as values.

**Test.** `test_a_column_that_may_be_a_split_is_not_replaced_by_a_random_one`, for text tables and for Parquet.

## Arrays of DGL and `.npz` inputs were dropped without a report

**Found by** an independent test of the clients, as a lead.

**Symptom.** DGL's `node_data` or `edge_data` under another type than the declared one was ignored, and so was `attr_matrix` beside a sparse `attr_*` matrix.

**Cause.** Only the declared type was visited, and a sparse matrix claimed every member with its prefix.

**Fix.** Data of an undeclared type is refused. A sparse matrix claims only its own components, so any other member is reported or refused as usual.

**Test.** `test_dgl_data_of_an_undeclared_type_is_refused` and `test_dense_attributes_beside_sparse_ones_are_refused`, which failed without the fix.

## Missing values became 0 instead of the mean

**Found by** the outside check of 0.2.0 (inputs). A column with values for 1,000 consecutive nodes of a million got the
mean 0 instead of 1012.9, and no standardization.

**Cause.** The sample missed every value.

**Fix.** A column with fewer than 256 sampled values gets its statistics from all rows; other columns keep theirs. That
costs two or three more passes over the features, on one thread.

**Test.** `test_statistics_cover_a_column_that_the_sample_misses` in tests/e2e/importing/test_feature_columns.py.
