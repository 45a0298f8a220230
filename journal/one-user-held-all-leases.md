# One user could hold every download lease

**Found by** the outside check of 0.2.0 (operations), as a lead from the code.

**Symptom.** After one user's 256 leases, or 4 leased steps of a job, other users got 503.

**Cause.** Both limits were shared.

**Fix.** A user may hold 64 leases, on 4 steps of a job. The cluster allows 1,024.

**Test.** `LeaderTest.LeasesOfOneUserDoNotBlockAnother`.

**Cost.** Each exporting user can keep 4 steps of a job on the disks.
