# A commented header without default names was ignored

**Found by** an independent test of the clients.

**Symptom.** Below `# protocol,src_ip,dst_ip`, as `numpy.savetxt` writes it, edges led from the protocol to the source.

**Cause.** A comment that would be refused as a header counted only if it had default names.

**Fix.** It always counts if it has no spaces. The cost: `# paper,f1,f2` needs `--id-column`, as it does without the `#`.

**A regression.** An independent test of that fix found that disabled rows such as `# user9,red` and metadata such as `# classes: red,blue` were refused too. Unknown names now count only above the first row, without a key, and if none is a sampled value of its column. `test_disabled_row_or_metadata_is_no_header` failed before. The exemption for keys hid `# Columns: protocol,src_ip,dst_ip` again, so it applied only to node tables. A further test found that this refused `# nodes=40,edges=40,directed=true` and `# types: int,int,float`. Exempting names that have values or repeat was tried and undone: the next test found that it hid `# Columns: 1=weight,2=src,3=dst` and `# Columns: year,author,author`, and a wrong graph is worse than a refusal. `test_metadata_above_edges_is_no_header` is expected to fail.

**Test.** Three cases of `test_comment_that_changes_the_meaning_of_a_part_is_refused`, which failed without the fix.
