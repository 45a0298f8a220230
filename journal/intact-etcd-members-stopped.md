# Two intact etcd members stopped as damaged

**Found by** `EtcdRestartTest.RegainsAQuorumAfterACrashDuringARemoval`, in one full run of the tests.

**Symptom.** Both voters logged that their database fails its checksum, and no quorum returned in two minutes.

**Cause.** All members lacked a valid checksum. Each read its own data, waited 6 s for a joining member, and then found another one valid, because a leader had committed meanwhile.

**Fix.** A member reads its own data again after the others'.

**Test.** `EtcdIntegrityTest.MismatchOnAllMembersThatEndsDuringAVerificationStopsNone`, which failed before the fix.
