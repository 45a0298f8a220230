# Overlapping exports mixed their files

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** With three exports at once, `summary.json` named one job and the weights were another's.

**Cause.** The holder unlinked the lock file. A waiter then locked the unlinked file, and a newcomer a new one. `train` and `prepare` did the same.

**Fix.** `DirectoryLock` checks that the file it locked is still at its path. `remove_directory` removes the contents first and the lock last, so it never touches files of the next holder. All three commands use it. Cost: a second `prepare` waits 2 s before it is refused.

**Test.** `DirectoryLockTest.AWaiterLocksTheNewFileAfterTheHolderRemovedTheDirectory`. That passes without the check of the path, because each attempt opens the file again, so `tests/e2e/commands/test_directory_lock.py` also replaces the file within one attempt.
