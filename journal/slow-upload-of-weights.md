# An upload of weights that took over 30 s failed

**Found by** an independent test of the clients.

**Symptom.** `submit --initial-weights` with a model of 8.6 MB, over a link of 5 Mbit/s, exited with status 5 on a healthy cluster.

**Cause.** The upload is one request, whose timeout covered the whole transfer. Each retry began at byte 0.

**Fix.** It times out after 30 s without progress, and a signal interrupts it. A coordinator still requires 1 MiB in 5 s.

**Test.** `test_upload_of_weights_outlasts_the_request_timeout`.
