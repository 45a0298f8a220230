# `train` stalled on a dataset with a missing file

**Found by** an independent test of liveness, as a regression of an unreleased fix.

**Symptom.** Without nodes.bin, `train` never ended.

**Cause.** An unreadable dataset only stalls a job, which suits a shared cluster but not a local command.

**Fix.** At each new stall reason, `train` reads one shard itself, and exits with any error that is not transient. The run stays resumable. A submitted job still stalls, with the error as its reason.

**Test.** `test_train_names_a_missing_file_and_continues_once_it_returns`.

While an HTTP server is down, `train` prints the failing URL and waits, and it continues afterwards: `test_train_reports_an_unavailable_server_and_continues_after_its_return`.
