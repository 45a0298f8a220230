# Freed copies of the model state stayed in the heap

**Found** by repeating the test suite on slower machines. `test_whitened_job_with_checkpoints_stays_within_its_reservation` failed in 4 of 10 runs, with peaks of 240.2 and 242.9 MB for a reservation of 239.4 MB.

**Cause.** The first guess was that more copies of the state are alive at once on a slow machine. A count of all live blocks above 200 KB showed three serialized copies of 15.5 MB at the peak, which the reservation covers. The rest was free memory. A worker makes malloc keep blocks of up to 32 MiB in the heap, for the messages of the next round. The serialized state is such a block, and it is larger each time, because it includes the history. So it never fitted into the space of its predecessor, and how far the heap grew depended on when the checkpoint thread freed each copy. Serializing also made a second, temporary copy.

**Fix.** The history is inserted into the only copy, and `reserve_unretained_bytes` keeps that outside the heap. No estimate changed. With AVX2 and three or four runs at once on four cores, the peak fell from 228 to 243 MB (3 runs) to 182 to 185 MB (8 runs). A lower threshold for all blocks gave 187 MB, but messages would lose [their retained pages](../cost-beyond-bytes.md).

**Cost.** Each snapshot and each evaluation maps new pages for one copy of the state, and saves one copy of it. The net time was not measured.

**Tests.** `SerializedStatesDoNotEnlargeTheHeap`, and the test above, which is unchanged.
