# A relayed export kept reading a damaged replica

**Found by** the outside check of 0.2.0, in sizes.

**Symptom.** With one flipped bit in a piece above 256 MiB, each export through the leader failed its checksum three times.

**Cause.** Workers do not verify such a piece before serving it, and the leader always asked the holders in one order.

**Fix.** The route takes `holder`, which the client raises after a wrong checksum. The scrubber still has to find and replace the file.

**Test.** `test_relayed_export_turns_to_the_intact_replica_of_a_large_piece`, which fails on 0.2.0.
