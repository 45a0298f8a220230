# A commented header without default names was ignored

**Found by** an independent test of the clients.

**Symptom.** Below `# protocol,src_ip,dst_ip`, as `numpy.savetxt` writes it, edges led from the protocol to the source.

**Cause.** A comment that would be refused as a header counted only if it had default names.

**Fix.** It always counts if it has no spaces. The cost: `# paper,f1,f2` needs `--id-column`, as it does without the `#`.

**Test.** Three cases of `test_comment_that_changes_the_meaning_of_a_part_is_refused`, which failed without the fix.
