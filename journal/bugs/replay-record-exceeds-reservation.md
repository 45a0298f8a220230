# The replay of a long job exceeded its reservation

**Found** by an independent test of the memory fixes: by 70 MiB at a million steps.

**Cause.** The record takes 6 bytes per step, but the verifier copied each digest into a string of 32 bytes, in a vector that grew by doubling. The record itself was in no estimate.

**Fix.** The verifier reads the record in place, from an offset. A replay reserves four copies of what its uploaded model state has beyond the estimated one, which also covers its partition maps. The job's `steps` would have been no measure, since a job that stopped early may have any limit.

**Cost.** 24 bytes of reservation per recorded step, which `plan` does not show. At a million steps the worker peaks at 36 MB, and reserves 59 MB.

**Test.** `test_replay_of_a_long_job_stays_within_its_reservation`.
