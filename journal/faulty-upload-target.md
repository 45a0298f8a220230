# An upload kept a target that could not store it

In an independent test of the core, one idle machine had an inbound firewall or a full disk. `submit --resume-from` failed, with the firewall every time.

**Cause.** An upload's targets are fixed, and it started again only if one was *lost*. The client repeated a timeout against the same target, and took an I/O error as final.

**Fix.** A target's first failure gives 503 and the next one `upload_lost`. Later uploads take that machine last, until its faults expire. Workers now report a wrong checksum with its own status, so a damaged file still fails at once and blames no worker. The worker is not excluded, since that would roll back another user's job.

**Test.** `test_upload_avoids_a_faulty_target`; both cases failed before the fix.
