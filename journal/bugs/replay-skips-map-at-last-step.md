# A replay did not repeat a new partition map at the job's last step

**Found by** an independent load test. A cancelled job was resumed on another worker count, with `steps` equal to its saved step, so only its final evaluation ran on the new map. Its replay ended on the previous map. The digests were equal, but `workers` differed, and the final losses differed by about 1e-9.

**Wrong guess.** That the leader declared success before it started the last segment.

**Cause.** The history records a map with the first update that uses it, and no update used this one. The replay had no such segment.

**Fix.** The export of a finished job adds `result_partition_map` to the history's last line if the manifest's map differs from the last recorded one. This also works for the jobs of earlier releases, after a new export. The replay makes it a last segment, and workers stop for a segment before the final evaluation too. The restart at that step needed [another fix](replay-restarted-at-its-last-step.md).

An independent retest found that such a replay failed after 8 or more maps. Later maps come from the model state, which dropped them at the record's last step. They now stay until the result or the next step. `test_replay_reads_a_last_map_that_its_submission_omits` shows it.

**Cost.** One more checkpoint and restart in such a replay.

**Test.** `test_replay_repeats_a_new_map_at_the_last_step`, which was expected to fail.
