# The promise checker passed without its faults

**Found by** the outside check of 0.2.0, in the tests.

**Symptom.** Without the privilege to create namespaces, it left out network, disk and hang faults and exited with 0. CI's summary did not list skipped tests.

**Cause.** The fallback was automatic.

**Fix.** It exits with an error unless `--no-namespaces` is given, and CI's summary lists each skipped test with its reason.

**Test.** `test_checker_fails_without_namespaces_unless_told_to_skip_their_faults`.
