# A part file's commented header was ignored

**Found by** an independent test of the clients.

**Symptom.** With `# destination,source` alone in the first part file, every edge was reversed. So were the edges of a later part whose commented header had another order. A first part with only `#tag,a` lost that row.

**Cause.** A part without rows was discarded with its comments, and only uncommented headers of later parts were compared.

**Fix.** The last comment of the parts without rows passes to the next part, and those parts are checked for ambiguous comments like any other. A later part with another commented header is refused.

**Tests.** tests/e2e/test_commented_part_header.py; six of its cases failed without the fix.
