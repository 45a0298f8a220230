# A part file's commented header was ignored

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
