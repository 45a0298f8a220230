# The scrub read small files from the page cache

An independent test of storage damaged one block of a model on the devices of three machines, 25 s apart. The scrub found none of them, and the weights were lost after a reboot.

**Cause.** The scrub evicted only files of 4 MiB or more, and only after reading them. Each pass kept the pages of the smaller, irreplaceable ones cached. The verification before the deletion of a surplus replica had the same fault, and so had that of an unreadable piece.

**Fix.** All three use one function, which evicts the whole file before it reads it.

**Cost.** The scrub reads from the device, at most 4 MiB/s.

**Test.** `VerificationsFindDamageBehindThePageCache`.
