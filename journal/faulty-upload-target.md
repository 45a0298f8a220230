# An upload kept a target that could not store it

In an independent test of the core, one idle machine had an inbound firewall or a full disk. `submit --resume-from` failed, with the firewall every time.

**Cause.** An upload's targets are fixed, and it started again only if one was *lost*. The client repeated a timeout against the same target, and took an I/O error as final.

**Fix.** A failed write gives 503, and `upload_lost` once it has been failing for the failure timeout. Later uploads take that machine last, until its faults expire. Workers now report a wrong checksum with its own status, so a damaged file still fails at once and blames no worker. The worker is not excluded, since that would roll back another user's job.

**Failed attempt.** The first version gave up at a worker's second failure. An independent test showed that a cut of 4 s then used all five uploads within a second, and marked healthy machines, so that the next upload went to a drained one. The second version relied on the timeout alone, and another test broke that twice. A full disk removes the partial file, so the repeated write was refused as final; that now means `upload_lost` too. Weights get a new upload at each retry, which drew the same idle worker; they no longer prefer idle workers. Checkpoints still do, since without that one filled a busy worker's disk and rolled its job back.

**Tests.** `test_upload_avoids_a_faulty_target` failed before the fix, and `test_upload_outlasts_a_short_cut` with the first version. The other tests of uploads in that file failed with the later ones.
