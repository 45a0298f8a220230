# A blocked directory held request threads of an upload

**Found by** a review, as a lead.

**Symptom.** A request for a piece's URLs got no reply in 120 s if its `directory` was on a blocked mount of the leader.

**Cause.** The request's thread resolved the path.

**Fix.** A dataset task resolves it. After its timeout, the reply tells the client to send the bytes itself.

**Test.** `test_a_blocked_upload_directory_gets_a_reply` in tests/e2e/access/test_dataset_roots.py.
