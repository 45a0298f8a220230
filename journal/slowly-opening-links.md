# The fix for slowly opening links had run only in the simulation

On [997 machines](exclusion.md#997-machines), two of three jobs never passed step 2.

`test_job_of_over_100_workers_succeeds_when_its_links_open_over_two_failure_timeouts` runs 104 real workers with TLS, each in its own network namespace. Wrong neighbor entries drop all packets between them, and are corrected over 25 s. The job succeeds in its first generation, and no worker is excluded.

Release 0.2.0 passes this test too, so the stall was not reproduced. Unlike that network's links, these never close again.
