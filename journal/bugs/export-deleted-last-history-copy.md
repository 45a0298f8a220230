# A repeated export deleted the last copy of a job's history

**Found** by an independent test of operations. After the cluster had lost a history piece, `export --checkpoint` failed although its output directory had that piece, and advised `--recent-history`. That replaced the backup, and 601 of 9,000 records remained.

**Cause.** Only cache pieces were taken over from the earlier export, and `--recent-history` dropped every history piece from the manifest.

**Fix.** A history piece comes from the earlier `checkpoint/` whenever that has an intact copy. With `--recent-history`, a backup omits only the pieces that neither it nor the cluster has. An export without `--checkpoint` has its only copy in `history.jsonl`, so the earlier file of the same job fills any gap in the new one. The same review found that an export after a rollback of the cluster replaced a later step; that now needs `--overwrite`. The first fix guarded only `checkpoint/`, and an independent test then lost the exported weights.

**Test.** `test_a_repeated_export_keeps_the_last_copy_of_the_history` in tests/e2e/storage/test_long_jobs.py, and `test_an_export_keeps_a_later_step_than_the_cluster_has` in test_backups.py.
