# Coordinators that were restored from a snapshot from before a replacement never elected a leader

Found by an independent test of the metadata.

**Cause.** The restored logs list the members at their old addresses. An invited coordinator found no member at its own address and did not start, and the source invited it again. If the source itself had moved, etcd served, but the third coordinator could never join.

**Fix.** An invited coordinator starts its directory if the source lists that member under its name, at any address. Raft needs connections in only one direction, so the source prefers a peer that has not moved. With a quorum, a moved member updates its address in etcd.

Three cases remained, two of them found by a further independent test: all three coordinators had been replaced, two replacements started with empty directories, or one had moved to another's former address. They share a log in which fewer than two voters still have their addresses. Such a log provably lacks confirmed changes, because a replacement needs both other coordinators to vote at their present addresses. So a source discards such a directory; it identifies the voters by their recorded IDs. The next log is then tried, and once none is left the coordinators create a new cluster, which the holders restore. `--force-new-cluster` would have kept the snapshot, but the leader would replace it with a holder's copy anyway.

These rules missed [a further case](moved-snapshot-beside-empty-directories.md), whose fix has replaced them.

**Test.** `test_coordinators_restart_from_a_snapshot_with_their_earlier_addresses`, and the three other tests of snapshots in its file.
