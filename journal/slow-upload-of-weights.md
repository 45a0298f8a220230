# An upload of weights that took over 30 s failed

**Found by** an independent test of the clients.

**Symptom.** `submit --initial-weights` with a model of 8.6 MB, over a link of 5 Mbit/s, exited with status 5 on a healthy cluster.

**Cause.** The upload is one request, whose timeout covered the whole transfer. Each retry began at byte 0.

**Fix.** The first was a timeout after 30 s without progress. That was a regression: the connection is also idle while the leader stores the weights, so an upload failed if that took over about 35 s. A timeout in proportion to the size would not cover a slow disk, and a long one would hide a paused coordinator. The client now requests the coordinator's health every 5 s during the upload, and gives up after 30 s without an answer, or after 5 minutes without progress. A signal interrupts it.

**The other limits.** Every transfer still needed about 2 Mbit/s, for three reasons. A server required 1 MiB in 5 s. Pieces travelled in chunks of 8 MiB with a timeout of 30 s, up to eight at once. And a worker drops a partial piece a minute after its last chunk.

The server now requires 64 KiB in 60 s. At its connection limit it closes the connection that has waited longest, so slow clients lock nobody out. The client sizes each chunk to take about a second, from 64 KiB to 8 MiB, which meets both other limits. A timeout without progress would have left the worker's minute, and cannot see the progress of bytes that a proxy has buffered. A link that becomes over 30 times slower within one chunk still costs a retry.

**Tests.** `test_slow_client.py`.
