# A slow link resent its chunks for ever

The outside check of 0.2.0 (liveness) gave one of 8 workers 3 Mbit/s. The job stayed at step 0 after 112 MB, where its set-up needs 7.

**Cause.** Only a complete frame ended a link's silence. After 3 s the link opened another connection and resent everything, while the old ones kept sending their copies. Each new connection counted as progress, so the link was never reported either.

**Fix.** A link has two clocks:

- Any received byte postpones a reconnection. The receiver acknowledges an incomplete frame, because the sender's own probes wait behind it.
- Only progress ends the silence that is reported: a new chunk, a longer part of the next frame than any connection has delivered, or a control frame, which shows that no chunk is stuck.

One clock would not do. After a reset, the new connection needs time to repeat the bytes of the old one, and would be replaced before it makes progress. A replaced connection is now closed.

The original case reaches step 1 after 17 s and 6 MB.

**Tests.** `LinkProgressTest`, and `test_job_starts_although_a_chunk_takes_longer_than_the_silence_of_a_reconnection`, which fails with 0.2.0.
