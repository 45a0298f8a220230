# A revoked token got 400

**Found by** the outside check of 0.2.0, in operations.

**Symptom.** An invalid body was judged before the token.

**Cause.** Handlers parsed the body before their first access to the state, which authorizes.

**Fix.** The router authorizes every request that has a body first.

**Test.** `test_a_revoked_token_gets_401_whatever_its_body` in `tests/e2e/access/test_api_limits.py`, which fails on 0.2.0.
