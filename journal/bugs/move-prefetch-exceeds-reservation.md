# Members exceeded their reservation while a move was prepared

Found by an independent test of scale. With wide features, the highest peak rose from 667 to 914 MiB, with a reservation of 775.

**Cause.** Each member held its next partition's shards in memory beside its running trainer.

**Fix.** A member [reads them](prefetch-missed-dataset-cache.md) and keeps none, which fills the page cache, or the cache directory for a URL. It loads them after it has freed its trainer.

**Cost.** The pause of a move includes reading the shards from those caches.

**Test.** `test_members_stay_within_the_reservation_while_a_move_is_prepared`.
