# A removed etcd member blocks the restart beside two empty directories (open)

**Found** by an independent test of the metadata. A coordinator's machine was paused until the other two had removed its member. Those restarted on empty directories, and the paused member read its committed removal from its socket buffers. The API then answered 503 until the test ended, although every holder ran.

**Cause.** The member has the only log, so it is the source of every restart. A removed source normally runs until it has a quorum, and passes its term to a peer. This one's commit index covers the removal, so it exits during each replay, which counts as no failed start.

**Not tried.** Selecting another source would create a new etcd cluster beside a log with data, which the supervisor never does, and the status does not show whether the removal is committed. That needs a new rule. Nothing is lost: once the third directory is emptied too, the holders restore the store.

**Test,** expected to fail: `DoesNotSelectARemovedMemberBesideTwoEmptyDirectories`. It covers only the choice of the source, because the delivery of the removal is a race.
