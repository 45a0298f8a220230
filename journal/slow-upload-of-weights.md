# An upload of weights that took over 30 s failed

**Found by** an independent test of the clients.

**Symptom.** `submit --initial-weights` with a model of 8.6 MB, over a link of 5 Mbit/s, exited with status 5 on a healthy cluster.

**Cause.** The upload is one request, whose timeout covered the whole transfer. Each retry began at byte 0.

**Fix.** The first was a timeout after 30 s without progress. That was a regression: the connection is also idle while the leader stores the weights, so an upload failed if that took over about 35 s. A timeout in proportion to the size would not cover a slow disk, and a long one would hide a paused coordinator. The client now requests the coordinator's health every 5 s during the upload, and gives up after 30 s without an answer, or after 5 minutes without progress. A signal interrupts it.

**Still open.** Every transfer needs about 2 Mbit/s. A server requires 1 MiB in 5 s, so that slow clients cannot hold its connections. Pieces travel in chunks of 8 MiB with a timeout of 30 s, up to eight at once: a test of this fix saw `--resume-from` fail at 2 Mbit/s, and an export's downloads at 5. Longer timeouts in the client alone would gain little, and were not tried.

**Test.** `test_upload_of_weights_outlasts_the_request_timeout`. Its second case is below the server's rate, and is expected to fail. No test transfers pieces that slowly. `test_upload_of_weights_is_repeated_only_if_the_coordinator_stops_answering` covers the wait for the leader.
