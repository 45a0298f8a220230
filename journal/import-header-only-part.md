# A part file with only the header was dropped

**Found by** an independent test of the clients.

**Symptom.** With `destination,source,distance`, every edge was reversed, and weighted by its distance.

**Cause.** The first part with rows replaced the layout.

**Fix.** The header stays unless that part has its own.

**Test.** `test_a_part_with_only_the_header_names_the_columns_of_later_parts` in tests/e2e/importing/test_part_files.py.
