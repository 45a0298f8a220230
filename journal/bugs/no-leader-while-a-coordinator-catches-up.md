# Two running coordinators had no leader while one of them caught up

**Found** by an independent test of the metadata. A coordinator failed seconds after another had restarted. Nothing was saved until it returned.

**Cause.** A restarted member is never trusted, so it is removed and joins as a learner. Until its promotion etcd has two voters, the loss of either ends the quorum, and etcd changes its members only with one.

| Rejected | Why |
|---|---|
| The two create an empty etcd cluster, and the holders restore it | It discards the only running copy of an intact store. If the holders' disks are lost, or the first start after an upgrade has made no copy yet, an outage becomes a loss |
| `--force-new-cluster` on the survivor | It drops the entries after the recorded commit index, which etcd does not flush, although the database may have applied them. The member then has a quorum alone |
| The survivor copies its keys into a new cluster | A restarted etcd serves no read without a quorum. Logs of two clusters are not comparable, so the absent member's could later outrank the copy |
| The learner takes the absent voter's ID | That voter may only be cut off, and two processes would share one vote |

**Fix.** Two coordinators now restart without the third whether or not the log lists both. If the source's replay shows no voter that it can invite, `replace_log_members` appends committed entries to its stopped member's log: the removal of every other member, its own present address, and a new voter at the peer. The peer joins with an empty directory, as an emptied member always did. A member that runs beside the other coordinator's, and has no quorum for 30 s, stops for this. The first version stopped only a learner. A random test then left a replaced voter running beside its successor, after the survivor had failed too, and neither stopped. It also showed a survivor that had forgotten the commit of its peer's removal, and invited that member again and again, so a peer that has seen its removal counts as no voter.

An independent test found that the new voter may be unable to run etcd, as on a read-only disk. The source then kept inviting it, although the healthy voter had returned. Its status does not show every such fault, so the source now counts its invitations, and turns to the other peer after two.

It also found two ways in which an outdated log won, so that only the holders restored the store. The replaced voter keeps its record of two members, and restarted at once beside an emptied survivor. Such a record now counts without the wait for the third only if another coordinator confirms it. And each interrupted replacement raised the term of a log that had committed nothing, above that of a later history. The term now comes from the wall clock, so the later replacement wins. With one coordinator's clock a day ahead, its interrupted replacement still lost to the other two in a run. With one of their directories emptied too, it won, and the holders restored every confirmed change within 2 s.

**Why it is safe.**

- Of two voters, each has every committed entry, and the whole log is kept.
- The new cluster has two voters too. Each coordinator runs one member, so no two quorums exist at a time.
- The entries have a new term. The absent voter could not reach that term without the survivor's vote, so its log is behind in any later comparison. If it still runs, the survivor tells it of its removal, and it joins as a learner.
- If the survivor's directory is old, commits are lost, as in any restart without the third coordinator. It counts as a restart of the store, so the leader serves only after the holders have replied.

**Cost.** There is no leader for 20 to 60 s, instead of until the voter returns. Until the peer has caught up, the survivor has the only running copy beside the holders'. A coordinator with an old directory and one without a member no longer wait over 15 s for the third, so they depend on the holders. So does a replaced voter beside an emptied survivor. An emptied member of two now waits those 15 s. The supervisor now writes etcd's log format, which it only read before.

**Test.** `TwoVotersTest`, `ForgottenRemovalTest`, `AbsencePeriodTest` and `test_two_running_coordinators_confirm_a_change_although_one_has_not_caught_up`.
