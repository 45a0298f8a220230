# An emptied store called valid tokens revoked

**Found by** an independent test of the storage fixes.

**Symptom.** Between the start of an emptied store and the first worker's connection, a valid token got 401, the removal of its user got 404, and the list of jobs was empty. The workers then restored that user.

**Cause.** The rollback guard ends at once without a known machine. Only submissions and the lookup of one job checked for that.

**Fix.** An unknown token or user, and the lists of users and jobs, get 503 until the store has a list of machines or workers on two machines.

**Test.** `test_emptied_store_denies_no_user_and_lists_no_job_before_workers_connect`.

**Cost.** A new cluster gives those replies too, until its second machine joins. `/v1/health`, `/v1/workers` and `user add` work at once.
