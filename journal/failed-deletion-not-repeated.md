# A piece whose deletion failed stayed on disk

**Found by** the outside check of 0.2.0 (storage), as a lead from the code.

**Symptom.** The file used space until the worker restarted.

**Cause.** It left the inventory before the unlink, so nothing selected it again.

**Fix.** The store remembers such files and repeats the deletion each second, unless the piece is written again.

**Test.** `DiskErrorTest.FailedDeletionIsRepeated`.
