# A replay could not continue from the workers' copied files

**Found** by an independent test of the operator's tools. `--resume-from` accepted the files of an unfinished replay, trained on one map, and failed at the original's move with "it needs the original job's build".

**Cause.** The client took a replay's remaining maps from the manifest, and only the manifests of exports and archives have them.

**Fix.** Otherwise it takes them from the model state, which has all maps. That costs one more read of the model state for each `--resume-from`.

**Test.** `test_checkpoint_of_a_replay_continues_through_later_maps[replicas]`.
