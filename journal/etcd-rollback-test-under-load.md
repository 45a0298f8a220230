# A test of etcd lost its premise under load

`EtcdRollbackTest.KeepsTheWriteWithADownAndCUp` had [failed under load](continuous-integration.md).

**Cause.** Its writes outlasted the 30 s after which the paused member is rightly removed.

**Fix.** The removal timeout is an option of the store, which that fixture sets to an hour. Its faults, writes and assertions are unchanged.

**Test.** With a sleep of 35 s added to the writes, the test failed with 30 s and passed with an hour.
