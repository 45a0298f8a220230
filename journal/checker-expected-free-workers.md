# The promise checker expected room for both of its jobs

`run --workload long --seed 311` failed on a busy host after 52 faults: one job saved nothing for 180 s.

**Cause.** Two of the seven workers were in the documented backoff of their exclusion, after many faults. The job was therefore queued behind the other one, whose 17,000 steps took up to 350 s. The system behaved as docs/scheduling.md says.

**Fix.** In that state alone, the driver ends the exclusions with `drain --undo`, as an operator would, and waits once more. A review rejected the first version, which only waited longer: it would have accepted an exclusion that never ends.
