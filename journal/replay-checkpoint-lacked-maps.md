# `--resume-from` a replay's checkpoint failed

**Found by** the outside check of 0.2.0, in jobs, as a lead from the code.

**Symptom.** The new job failed with a wrong digest at the original's next change of its map.

**Cause.** The checkpoint had the participation record, but only the leader had the later maps.

**Fix.** The manifests of a replay's exports and archives have `replay_maps_json`, which the client submits as `partition_maps`. A refusal was rejected, because a replay without moves could already continue this way. Checkpoints of 0.2.0 lack the maps.

**Test.** `test_checkpoint_of_a_replay_continues_through_later_maps`, which fails on 0.2.0.
