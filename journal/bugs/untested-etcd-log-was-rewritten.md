# The supervisor appended to the log of any version of etcd

**Found** by a review. The package accepts etcd 3.4 and later, and the code accepted any. But `replace_log_members` writes etcd's private log format, and had run only with 3.4.23. No damage was observed.

**Fix.** The tests of the supervisor and `tests/e2e/metadata` now also ran with Debian's etcd 3.5.16, and all that write the log passed. With any other series than those two, the source of a restart leaves its log alone, invites nobody and logs why. Reading needs no such check: a log that cannot be parsed beside recorded members counts as damaged, never as empty. Refusing later series at the start was rejected, because a sole coordinator and every ordinary restart write no log.

**Cost.** With etcd 3.6 or later, which was not run, two coordinators wait for a failed voter as in 0.4.0, and a snapshot with earlier addresses may need emptied directories. Each replacement runs `etcd --version` once more.

**Open.** With 3.5.16, `test_link_that_drops_handshakes_prevents_no_restart[0]` failed in 5 of 5 runs, and is expected to. The Raft leader's link drops large packets, and another coordinator restarts. The third stops its member and starts it again about once a minute, and each time begins terms beside the faulty member, while the restarted coordinator never starts one. Why 3.4.23 recovers was not found, and no fix was tried. In the same run, `test_wide_failover.py` failed on overloaded cores; it passed alone.

**Test.** `LogOfAnUntestedEtcdVersionIsNotRewritten`.
