# Below the header `0,1,distance`, the distance became the edge weight

**Found by** an independent test of the clients. pandas writes that header for an array of edges with an added column.

**Cause.** A header that starts with a number gave no names, so the third column was the weight by its position.

**Fix.** A table of edges or pairs keeps the names after `0,1`, and its endpoints still go by position. The numbers do not become names, because they would also match positions and node IDs.

An independent retest found that the runs and models of 0.4.0 then refused their own input, and that `0,1,target` had no source. A model of 0.4.0 or earlier keeps that reading, `train` tries the earlier rules for every task of an earlier release's run, and the numbered columns precede default names.

A run that this release resumed or fine-tuned from such a model counts as new, so its later input is refused, and the error names `--weight-column`.

**Cost.** A third column with another name than a weight's now needs `--weight-column`.

The header `0.0,1.0,distance` still gave no names, because the rule shared its test with the detection of an unstated header. Widening that test would have refused every list of floats whose first edge is 0 to 1. So the detection is unchanged, and a row that is known to be the header keeps its names after two numbers of at most 2. A version that took any two lost the weights below `80 160 weighted`, as an independent retest found.

**Later.** Larger numbers made a weight too. The other fields are now names, and the header needs `--weight-column` if one of its numbers could count the rows.

**Tests.** `test_header_of_counts_gives_no_names`, `test_names_after_numbered_endpoints_select_the_columns` and `test_name_after_other_numbers_than_0_and_1_selects_the_column`, whose case `counts` is expected to fail.
