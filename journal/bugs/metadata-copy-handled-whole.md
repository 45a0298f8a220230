# Holders read, rewrote and sent their copy in one piece

**Found** by independent tests of scale and of the metadata, as three faults:

- Above 2 GiB, a restarted holder replaced its copy of 2,229 MiB by one of under 1 MiB, and a restore then lost every job and user.
- A copy of 15 MB was never restored at 8 Mbit/s. It blocked the heartbeats, so the leader evicted its sender 21 times.
- With 5,000 cancelled jobs, a holder peaked at 116 MiB beside a reservation of 58.

**Cause.** The file was parsed into one message. Protobuf serializes a message above 2 GiB as an empty string, which was stored with a valid hash.

**Fix.** The file is read record by record. One pass finds the last version, one marks the latest entry of each key, and one yields those entries in parts of 256 KiB, for a rewrite or for the leader. The leader requests one part at a time, and adopts a copy only once it has all parts of one holder and version. Updates are stored in such parts too: with records of 1 MiB, the holder of 5,000 jobs still peaked at 60 MiB, and now at 57 (one run each). The format is unchanged. An empty record counts as damage, and the first leader after an upgrade sends every holder a whole copy, which repairs those that 0.4.0 has emptied. Asking the leader for a new copy instead of compacting would have needed no index, but would stop saves on slow links. Parts of 256 KiB from the leader too were a mistake: it sends one per iteration, and with 10,000 queued jobs the copies grew by only 0.5 MiB/s. The first version also discarded a part while another holder was preferred, and did not request it again for 30 s (`PartThatWasDiscardedForAnotherCopyIsRequestedAgain`).

**Cost.** Those 14 MiB are still in no reservation. A rewrite reads the file three times. A restore takes one round trip per 256 KiB. The first start after an upgrade still parses the single large record of 0.4.0 whole.

**Test.** Once, outside the suite, a copy of 2,172 MiB was rewritten and read back with all its entries, in 15 MiB of memory.

A whole cluster was restored once too, with one coordinator and two holders on four busy cores. Jobs now share their dataset's description, so 13,000 queued jobs got 180 KiB of `class_weights` each, within every limit. The copies had 2,324 MiB, and kept that size when both holders restarted. After the coordinator's directory was emptied, the API served again in 436 s, with all 13,001 jobs and 16 users, and confirmed a further change. The coordinator peaked at 13.8 GiB and the restarted holders at 39 MiB. One commit of the adoption timed out, perhaps behind a defragmentation, and the next term wrote only the missing keys.

The suite has `CopyIsSentInBoundedParts`, `CopyAndUpdatesAreWrittenInBoundedRecords`, `TransferContinuesAtTheLatestPartOrElseBeginsAgain`, `CopyThatBeginsWithAnEmptyRecordIsDamaged` and `PartsOfDifferentCopiesAreNeverMixed`.
