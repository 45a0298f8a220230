# The promise checker expected room for both of its jobs

`run --workload long --seed 311` failed on a busy host after 52 faults: one job saved nothing for 180 s.

**Cause.** Two of the seven workers were in the documented backoff of their exclusion, after many faults. The job was therefore queued, with that reason, behind the other one, whose 17,000 steps took up to 350 s. The system behaved as docs/scheduling.md says.

**Fix.** The driver waits further only in that state: the other job has recovered, and this one is queued for workers that are excluded. It does so for at most the longest backoff.
