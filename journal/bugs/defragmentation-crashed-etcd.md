# A defragmentation without enough space crashed etcd after every start

**Found by** an independent test of the dependencies.

**Symptom.** With a database of 41 MiB and 24 MiB free, etcd ended with a panic within seconds of each start. A sole coordinator confirmed nothing.

**Cause.** The supervisor defragments every database above 4 MiB at its start. etcd 3.4 writes a copy for that, and does not recover if the write fails.

**Fix.** Each step runs only if its worst case fits, and a warning names the disk otherwise.

The first attempt skipped only the defragmentation, and still compacted the history in order to free pages. etcd then ended with "no space left on device": the compaction copies every page that it changes, and grew the file by over 24 MiB.

**Cost.** A database that cannot be compacted grows until space is freed.

**Test.** `test_member_is_not_defragmented_without_space_for_a_copy`.
