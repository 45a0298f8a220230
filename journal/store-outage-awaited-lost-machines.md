# A short outage of the store stopped a cluster with two machines off

**Found by** an independent check of the record of requests.

**Symptom.** Two drained machines were off, and three coordinators lost contact for 15 s. The API then answered 503 until `remove-machine`.

**Cause.** After a gap without a leader, the store may be an old copy, so the guard excused no lost worker.

**Fix.** While two machines are lost, any store names [witnesses](drained-machine-blocks-sole-coordinator.md). An independent test showed that this stopped four of six machines, after three and then the other three had crashed. So the witnesses must outnumber the undrained lost machines by two.

**Test.** `test_three_coordinators_restart_while_two_machines_are_off`.
