# A joining learner counted as a lost directory

**Found by** an independent check of clients' records.

**Symptom.** All coordinators crashed in the second after one had begun to rejoin, and another's database was damaged. The API then stayed at 503, although the third had every write.

**Cause.** A damaged log is given up only if it is the single loss, and the learner's empty directory looked like a second one.

**Fix.** A file beside the member's directory marks a learner until it has been promoted. A learner's log is never a loss, since both voters hold every committed entry.

**Test.** `EtcdRestartTest.ALearnerWithoutALogIsNoSecondLossBesideADamagedDatabase`, which failed without the fix.
