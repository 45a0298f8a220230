# A blocked root blocked submissions below other roots

**Found by** the outside check of 0.2.0, in services.

**Symptom.** `POST /v1/jobs` got no reply while an earlier root's mount hung.

**Cause.** Each submission resolved the roots in order.

**Fix.** A resolved path that starts with a root needs no root resolved. Otherwise the roots that the given path names come first. A path that names no root can still wait for a blocked one.

**Test.** `test_a_blocked_root_delays_no_job_below_another`, which times out on 0.2.0.
