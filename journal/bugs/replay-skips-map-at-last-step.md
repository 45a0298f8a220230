# A replay does not repeat a new partition map at the job's last step (open)

**Found** by an independent load test. A cancelled job is resumed on another worker count, with `steps` equal to its saved step, so only its final evaluation runs on the new map. Its replay ends on the previous map. The digests are equal, but `workers` differs, and the final losses differ by about 1e-9.

**Cause.** Not traced to a line. The replay succeeds at that step without the segment that `advance_replay` would start there.

**Test,** expected to fail: `test_replay_repeats_a_new_map_at_the_last_step`. It passes if the resumed job runs 5 more steps.
