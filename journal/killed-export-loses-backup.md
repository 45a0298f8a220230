# A killed export destroyed the previous backup

**Found by** the outside check of 0.2.0 (operations).

**Symptom.** After SIGKILL during `export --checkpoint`, the directory had no checkpoint and no `summary.json`, and every later export was refused. With `--overwrite`, that export first deleted the staged checkpoint, the only one left.

**Cause.** Publication was a series of deletions and renames without a commit point.

**Fix.** `EntryReplacement` exchanges each entry with a symbolic link into the staging directory, commits with one `RENAME_EXCHANGE` of that directory, and replaces the links with the new entries. Recovery is the same step whether or not the commit happened, so it needs no log. The staged files of a killed export of 0.2.0 are published too.

| Rejected option | Reason |
|---|---|
| Exchange the whole RUN_DIR | It holds the user's files and the running cluster of `train`, and may be a working directory |
| Permanent links to a versioned subdirectory | `mv` and `rsync` of single files would give dangling links |
| Only a log that the next command replays | Other programs would see a partial result until then |

Without `RENAME_EXCHANGE`, as on NFS, the last is what remains: `summary.json` leaves first and arrives last, and `export`, `train`, `predict`, `--resume-from` and `--replay` restore the result before they read it.

**Test.** `tests/e2e/export/test_interrupted_export.py` kills an export before each call that creates, renames, removes or syncs an entry, and also fails each with `EIO`. It requires the old or the new bytes of every file, and a clean directory after the next export.
