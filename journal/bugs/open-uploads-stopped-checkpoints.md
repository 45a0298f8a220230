# One user's unfinished uploads stopped other jobs' checkpoints

**Found by** an independent test of the API.

**Symptom.** A client sent the first range of 601 pieces. Another user's job saved nothing for 35 s, and healthy workers were excluded.

**Cause.** Users' pieces and the replicas of running jobs shared one limit of 256 open files per worker.

**Fix.** A write says whether it is a user's, and each kind has its own limit. Evicting the oldest entry instead would have let a fast client evict paced replicas.

Users still share their limit, so such a client can delay other users' uploads of large pieces.

**Test.** `test_unfinished_uploads_do_not_stop_checkpoints`.
