# A directory that had turned read-only counted as synced

**Found by** the outside check of 0.2.0 (services), as a lead from the code.

**Symptom.** With EROFS injected after the rename, `prepare` succeeded. A piece would likewise have counted as durable.

**Cause.** `sync_directory` skipped every directory on a read-only file system, to tolerate read-only ancestors.

**Fix.** It syncs such a directory if it can read it, and reports the result.

**Test.** `test_a_directory_that_turned_read_only_is_not_reported_as_synced`.
