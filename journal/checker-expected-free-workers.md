# The promise checker expected room for both of its jobs

`run --workload long --seed 311` failed on a busy host after 52 faults: one job saved nothing for 180 s.

**Cause.** Two of the seven workers were in the documented backoff of their exclusion, after many faults. The job was therefore queued behind the other one, whose 17,000 steps took up to 350 s. The system behaved as docs/design/scheduling.md says.

**Fix.** In that state alone, the driver waits until each of those exclusions ends by itself, for at most the documented 256 timeouts, and then once more for the jobs. Only workers count whose machine was hit by a fault that is over. The checker cannot tell whether a backoff below that limit is too long, because the API does not report fault counts; `ExclusionTest` checks the lengths.

**Failed attempts.** Independent reviews rejected two versions. The first only waited longer. The second ended the exclusions with `drain --undo`. Both accepted an exclusion that never ends, and that of a machine without any fault.

**Test.** `test_driver_accepts_only_a_delay_by_exclusions_that_end_by_themselves`. Those two cases fail with the second version.
