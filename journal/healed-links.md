# The first step after a link heals

**Decision:** a sender replaces a connection on which the peer's host has acknowledged nothing for 3 s, whether or not anybody awaits the link.

## Problem

After a cut of a worker's link, the next step came up to 16 s late. TCP doubles its retransmission timeout, and only the one link that a partition awaited made a new connection. In a stale step the partitions wait in the all-reduce, so the links of the rows kept their backoff. Once one was awaited, the peer's host acknowledged the probes, which postponed its replacement to 7.5 s.

**A wrong guess:** that fresh steps, which use every link, would show it best. There every peer awaits the cut worker, so the links reconnect in parallel. The worst of 16 cuts was 3.0 s late.

## Options

| Option | Outcome |
|---|---|
| `TCP_RTO_MAX_MS` | Not built. It needs Linux 6.15 |
| `TCP_USER_TIMEOUT` | Not built. It also closes the connection to a paused peer whose window is full, and before a replacement exists |
| **One attempt per second by the sender** | The old connection stays until an attempt is answered. Each attempt closes the unanswered one before it, so a link has at most one handshake per end when it heals |

Seconds from the healed link until ten more steps were reported, which take 0.65 s. The job has 20 workers and stale steps, and each cell is one cut.

| Length of the cut, s | 2 | 4 | 5 | 7 | 8 | 9 | 14 |
|---|---|---|---|---|---|---|---|
| Before | 2.9 | 4.8 | 4.2 | 1.1 | 5.4 | 2.3 | 4.2 |
| After | 2.2 | 2.1 | 2.2 | 1.7 | 2.1 | 1.6 | 2.4 |

This set-up did not reproduce the delay of 16 s.

**Test.** `StalledLinkTest`.
