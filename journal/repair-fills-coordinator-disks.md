# Repair fills disks that workers share with coordinators

**Found by** an independent test of operations. It was open in 0.3.0, which the rest of this file describes. [Replica placement](replica-placement.md) fixed it.

**Symptom.** Three machines each had a coordinator and a worker on one nearly full disk. One worker was down for 8 s, and repair filled both other disks. In one of two runs the API still answered 503 a minute after the worker's return.

**Cause,** from reading the code. Repair copies and the storage probe reserve no space, so two etcd members cannot write. Only a leader [frees surplus replicas](surplus-on-full-disks.md), and none can be elected.

**No fix was built or tried.** It was found too late to test a change of repair.

**Workaround.** Give each coordinator its own file system, with which the test passes.

**Test.** `test_repair_leaves_space_for_coordinators_on_shared_disks`, expected to fail. It passes without the outage. It fails as soon as one etcd member stops for lack of space, because the lasting outage depends on a race. That showed in one of nine runs of the test's variants, the one with 40 jobs and smaller pieces, which left 0 and 20 KiB free.
