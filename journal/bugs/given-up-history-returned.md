# A history that was given up replaced the kept one after a later rollback

**Found** by an independent test of `remove-machine`. The store was emptied again, and the first worker to connect was one whose history had been given up. The leader adopted it, and asked the administrator to discard the kept one.

**Cause.** A worker that is no holder keeps its copy, and only the kept history records the removal.

**Fix.** A copy is not adopted if its worker's confirmed list names another history. It still counts as a second history unless its machine was given up, so it is never overwritten silently. Deleting it would have removed the only evidence.

**Test.** `HistoryThatWasGivenUpIsNotRestoredByALaterRollback`.
