# A job on a large graph could not be replayed after six outages

**Found by** the outside check of 0.2.0, in sizes.

**Symptom.** 13 maps of 32,000 shards exceeded the request's limit of 1 MiB.

**Cause.** The request and the job's record held each map whole.

**First attempt.** Both hold a map as its difference from the previous one, with a renumbering of the partitions, since a shrink shifts their indices. That only moved the limit, to about 200,000 moved shards.

**Fix.** The uploaded model state carries all maps, so every checkpoint has them. The request and the record hold at most the first 8. At each later one, partition 0 reports the map, and the leader plans its layout from the dataset. Cost: each checkpoint of a replay has its maps, and each map after the eighth needs the leader to read the dataset.

**A regression.** An independent test of inputs found that `train --resume-from` started too few workers for a later map, and stalled. It now counts those of the model state's maps.

**Test.** `test_replay_with_many_moved_shards_is_accepted`. `test_replay_follows_more_maps_than_its_submission_holds` compares digests through the reported maps, and `test_train_starts_the_workers_of_a_resumed_replays_deferred_map` shows the regression.
