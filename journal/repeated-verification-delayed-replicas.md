# A replica server verified a whole piece for each request

**Found by** the outside check of 0.2.0 (sizes), as two leads from the code.

**Symptom.** Each reader of a piece, and each resent piece, caused a read of the whole file on the server's only thread. The resulting timeouts were not reproduced with hundreds of workers.

**Cause.** Every request at offset 0 verified the checksum.

**Fix.** Above 1 MiB, readers share a verification for 10 s; they verify the file themselves anyway. A resent piece is compared chunk by chunk.

**Test.** `LargePieceServerTest` counts the bytes read.
