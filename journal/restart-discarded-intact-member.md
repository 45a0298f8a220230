# A restart discarded an intact etcd directory

**Found by** an independent test of the operator's tools, once, under CPU load.

**Symptom.** Overlapping restarts of three coordinators left no leader for 70 s, and one directory was emptied. About 90 rounds of such restarts on overloaded cores discarded an intact directory twice. No write was lost, but committed entries could be left in one log, so that the loss of a single directory would have undone them.

**Cause.** The source of a restart took its log as replayed once etcd listed the same members twice, 50 ms apart. A busy etcd does so in the middle of the replay, with member IDs that were replaced long ago. The invited partner took its own directory for an old copy and discarded it. In one case it then failed to start, which cost two more attempts.

**Fix.** The source invites nobody while a voter's ID equals neither the one that it has recorded nor that of the coordinator's log. A learner is promoted only after both voters have recorded it, so a current voter passes. The wait ends after 60 s, because a source without a record cannot tell an old copy from an unfinished replay.

**Test.** `EtcdLogReplayTest.SourceInvitesNoPartnerWhileItsMembersAreOutdated` failed without the fix.

**Other delays.** The longest time without a leader in those rounds was 30 s. Four others took 22 to 25 s, in which a running member waited for its requests to time out before it stopped. That is unchanged. A new cluster formed in 4 to 5 s beside 15 busy processes on its only core and in 13 to 16 s beside 50, in five runs each.
