# Nested JSON in an upload crashed workers

**Found by** an independent test of the API.

**Symptom.** A `replay_maps_json` of 200,000 nested lists ended each worker that restored it with SIGSEGV.

**Cause.** Printing a JSON value recurses. Four readers had their own depth limits, and the others had none.

**Fix.** `parse_json` has one limit for users' text. It validates in a first pass instead of using the parser's callback, which searches the parent list after every object and so takes quadratic time. `replay_maps_json` may have 64 MiB.

**Test.** `test_nested_replay_maps_fail_only_their_job`.
