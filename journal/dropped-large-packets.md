# A link that dropped large packets was judged only after 13 timeouts

The outside check of 0.2.0 (liveness) set one port's MTU to 1,500 among others at 9,000.

**Cause.** Handshakes fit through. Each new connection counted as a link that is still opening, which postpones the verdict.

**Fix.** Only a link's first answer counts, and [progress](slow-link-resends.md) that ends a long silence. With a timeout of 4 s, the next generation started 9 and 10 s after the first in two runs, against 55 s in both with 0.2.0. A single broken link still has no identifiable faulty end.

**Test.** `LinkProgressTest.ConnectionsThatRepeatTheSameBytesAreNoProgress`.
