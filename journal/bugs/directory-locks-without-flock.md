# Directory locks excluded nothing on a file system without `flock`

**Found** by a review of the code. On Lustre without that option, or NFS without a lock daemon, two `cluster init`, `export`, `train` or `prepare` commands could mix their files.

**Cause.** An unsupported `flock` counted as success, so that these commands would run at all.

**Fix.** Each contender then creates a file whose name holds its boot ID, PID namespace, process ID and start time, and lists the directory. It holds the lock if no other such process may be running, and otherwise withdraws and retries after a random delay. A claim lapses when its process has ended, or its host has rebooted.

One lock file with `O_EXCL` was rejected, because two processes may both find it stale and the slower one deletes the faster one's. A lease was rejected, because a paused holder would lose it. The cost: a command that was killed on another host or in another container leaves a claim that only the user can judge, so the error names the file to delete. An independent test then showed that such a claim kept a requeued `train.sbatch` from writing its results. The script owns its directory by other means, so it now deletes the claim, and `train` deletes those of its own nodes. A mount whose `flock` succeeds but is local to each host cannot be detected.

Python's conversions shared a scratch directory under the same assumption. Without `flock`, each now has its own.

**Test.** The tests `test_without_flock_*` in tests/e2e/commands/test_directory_lock.py.
