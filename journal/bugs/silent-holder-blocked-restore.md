# One holder that sent nothing blocked a restore

**Found** by an independent test of the transfer in parts, which had caused it. A worker left on 0.4.0 ignored the new request, and the API answered 503 although five other holders had the same copy.

**Cause.** The leader asked one holder, without a timeout.

**Fix.** The timeout of an update applies to a requested part too. Among equal copies, a holder with an overdue part comes last. If it has the only latest copy, the error says that it sends nothing; a worker of 0.4.0 must then be upgraded.

**Test.** `HolderThatSendsNoPartGivesWayToOneWithTheSameCopy`.
