# `train` did not resume while a port of its cluster was in use

**Found by** a review, as a lead.

**Symptom.** It asked the user to stop the program that listened on a port of the earlier attempt.

**Cause.** A local cluster keeps its ports, and nothing reserves them against other users or on another host.

**Fix.** A temporary cluster takes new ports. `cluster up` still refuses, because its clients know the address, and several etcd members cannot change theirs.

**Test.** `test_a_run_continues_although_its_port_is_in_use`, which failed without the fix.
