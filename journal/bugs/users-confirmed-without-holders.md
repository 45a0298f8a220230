# Users were confirmed without any holder, and then lost

**Found** by a review of the documents, and by an independent test of the metadata. `user add` succeeded on a store without holders, and an emptied store then forgot the user. On an emptied store, the first adoption of a copy merged such users into it, and a second adoption dropped them and revived the tokens that they had replaced.

**Cause.** Users were an exception to two rules: a change waits for holders, and nothing is merged. A history that had only users also counted as empty, so another one overwrote it.

**Fix.** Both exceptions are deleted. Changes of users get 503 until workers run on two machines, and a history that has ever had a user is protected like one with jobs. A drain or a replaced coordinator's address alone still does not protect a history that began on empty disks.

**Cost.** A script that adds users before it starts the workers must change its order.

**Test.** `test_emptied_store_confirms_no_user_before_workers_connect` and `HistoryWithOnlyUsersIsNeitherOverwrittenNorMerged`. They replace two tests that required the merge.
