# One missing cache or results file made a whole backup unusable

**Found** by an independent test of operations. `--resume-from` refused an archived step whose model was intact, and no flag accepted it.

**Cause.** One function served the client and the leader's question whether an archive is complete, and required every piece of the manifest.

**Fix.** The client locates the checkpoint without that check, ignores the results, and drops all caches with a warning if one is damaged. The leader keeps the strict check. Comparing sizes alone would leave a flipped bit fatal, so the client verifies the caches' checksums, on up to eight threads. That costs one further read of the caches.

**Test.** `test_a_backup_needs_only_its_model` in tests/e2e/storage/test_backups.py.
