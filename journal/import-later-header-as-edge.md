# A later header became an edge between text IDs

**Found by** an independent test of the clients.

**Symptom.** After `cat` of files with the headers `source,target` and `target,source`, the second header was an edge, and the rows below it were reversed.

**Cause.** Only an exact repetition of the header was recognized.

**Fix.** A row of the header's names in any order, case or quoting is refused, unless `--text-ids` declares it data.

A test of the fix found that a part's header was still data if the first part had none. Default names in a part's first row are now refused too.

**Still open.** A later header with other names, such as `cited,citing`, and any header in the middle of a file that starts without one. Refusing every later part whose first IDs do not recur in its sample would also refuse the output of `split` for a sparse graph, and no flag declares that only the first part has a header.

**Test.** `test_later_header_among_text_ids_is_refused`, which failed without the fix. Its last case is expected to fail.
