# One faulty read of a list of holders halted a new cluster for good

**Found** by simulation seed 29,000,058, after other fixes had redrawn its faults. A worker's first read of its intact list returned wrong bytes. The store was then emptied before any copy existed, and the leader waited for a copy without end.

**Cause.** A checksum error of the list counted as damage until the worker restarted, and a damaged list shows that a cluster is not new. Only the copy was read twice.

**Fix.** The list is read again before it counts as damaged.

**Test.** That seed of `EightHoldersNeedNoAdministrator`, which failed before the fix.
