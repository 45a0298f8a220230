# The memory and the pauses of a real-size partition

## Problem

A partition of 4.7 million nodes at width 256 peaked at 36.2 GB where its arrays add up to 30, stopped 11 s for a
snapshot, and took 29 s to set up. The suspect was frames of up to 1.7 GB.

## Tracing

The resident size every 10 ms, with the mappings at the peak, at a tenth of the size gave 3.32 GB: 2.60 in a step,
0.30 for evaluations, which was never freed, and 0.35 for the snapshot. The frames were not at the peak: in the first
step there is no snapshot yet, and in the final pass the caches are gone. The 3 GB that the full size had beyond ten
times that equal one more snapshot. The code copied the final one before it abandoned the previous one, whose
transfer takes several steps only at full size. That explanation comes from reading, and was not traced.

| Change | Gain by itself |
|---|---|
| An evaluation holds its references only until it sends, and its cache only from then on. Wire rows of 64 MiB or more are released after each round | At a tenth: 3.32 to 3.12 GB |
| A replaced checkpoint is abandoned before the next copy, and its local write can be cancelled | With the above, at full size: 31.5 and 31.0 GB in two runs |
| Halo features travel in rounds of 30 MB, and an evaluation frees its references before it builds its frames | 30.2 GB. The chunks of one large message had probably left the 0.6 GB that stayed in the heap. Set-up: 26 and 31 s to 14.5 s |
| Features are split into bf16 halves straight from the shards | By calculation 4.8 GB fewer pages touched in the set-up |
| A restore returns one channel's caches at a time | By calculation about 7 GB less during a recovery, which would otherwise have been the peak. Not measured |
| The snapshot takes huge pages, which all threads touch first, and its checksums run per channel with wide vectors | 11 s, on another host, to 2.0 s |

Small buffers are kept, because on the main job touching them again would cost more than their memory.

## What the full size showed that a tenth did not

The set-up sent 10.7 GB instead of 3.4 in one run. Copying one message of 1.7 GB onto new pages took several seconds
at each of three stages, partly on the network thread, so the link apparently took its peer for silent, reconnected and
sent the message again. The final exact pass still sends one such frame per neighbor, which is part of its 11 s. With 64
partitions those frames have 27 MB.

Reading the code for this size also showed that `--embeddings` would fail after the last step: 4.8 GB of results
exceed protobuf's limit of 2 GiB. The fields are now written directly.

## Not built

| Option | Would save | Why not |
|---|---|---|
| Reading the features' lower halves again for the final pass | 3.3 GB | The halo's would cross the network again, which is 0.3 s of the main job |
| Writing the caches to disk without a snapshot | 3.4 GB | A slow or full disk would stop the steps, and a failed write could not be repeated |
| A parallel transposition of the edges | About 1.5 s of the set-up | It runs once per start or recovery |
