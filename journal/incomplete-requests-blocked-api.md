# Requests without bodies occupied every connection

**Found by** the outside check of 0.2.0, in operations.

**Symptom.** With 256 such requests, none of another user's was served.

**Cause.** The server protected a connection from eviction once its headers had arrived, but counted it for its token only after the body.

**Fix.** Only a running handler protects a connection. At the limit, the one that has waited longest for its client is closed.

**Test.** `test_requests_without_their_bodies_do_not_block_other_users` in `tests/e2e/access/test_api_limits.py`, which fails on 0.2.0.
