# Jobs read and wrote outside `dataset_roots`

**Found by** the outside check of 0.2.0, in operations.

**Symptom.** `ROOT/absent/../link`, dataset files that are links, an archive directory that became a link, and a resumption below a removed root were all accepted.

**Cause.** Only the submission checked a location, and `weakly_canonical` resolves no link after an absent component.

**Fix.** Each assignment carries the leader's roots. A dataset file is checked by its open descriptor. An archive operation opens its directory, checks it and then goes through the descriptor, so a link that appears in between changes nothing. Checking the path before each operation was rejected for that race. The cost is one `readlink` per range read, which was not timed.

**Test.** `tests/e2e/access/test_dataset_roots.py`, which fails on 0.2.0.
