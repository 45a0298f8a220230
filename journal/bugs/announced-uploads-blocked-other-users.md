# Two request headers blocked every user's uploads

**Found by** an independent test of the API.

**Symptom.** A removed user announced two bodies of 1 GiB and sent nothing. Every other upload of over 1 MiB got 503.

**Cause.** The server reserved its buffer of 2 GiB by `Content-Length`. Only the leader knows of a revocation, and it is asked after the body has arrived.

**Fix.** The total counts the bytes that have arrived, and one token may announce 1 GiB at once.

**Test.** `test_announced_uploads_do_not_block_other_users`.
