# A job of 1,000 workers overloaded its cluster, and the reactions added load

**Found by** the outside check of 0.2.0 (scale), whose TLS job of 998 workers never started. `test_wide_failover.py` with 1,000 workers on eight cores still showed it after [the first fixes](failover-evicts-workers.md). A worker's thread gets 0.3% of a core there, and a coordinator's thread 12 to 19%.

| Symptom | Cause | Fix |
|---|---|---|
| Three leaders lost their terms within 45 s of the submission | One iteration built all 1,000 assignments, which took longer than the watchdog allows. Every later directive repeated the assignment and the list of machines until a heartbeat confirmed them. | An iteration sends at most 4 MiB of directives, and a connection carries each assignment and list once. |
| About 70,000 handshakes for the 37,000 links of the set-up, which did not end | Both ends connected, an awaited link tried again every 5 s, and a connection was replaced after 3 s of silence. | While answers are slow, a mesh makes no attempt that a busy peer would make needless. An accepted attempt is repeated once. A connection whose host acknowledges is replaced after three quarters of the failure timeout. |
| 7,000 of those had been closed in the queue | A handshake ended after 10 s without a byte. | The completion of another handshake counts as progress, within the same bound of 70 s. |
| Three healthy workers were lost as silent, and one needed 36 s to join again | Heartbeats shared a thread with rows and handshakes. | Outgoing control connections have their own thread. |
| Seven leaders in a row resigned after a paused one | Workers sent a silent leader's heartbeats to all coordinators at the full rate. The leader took its backlog for a blocked port. The end of a term closed all its connections. | A silent coordinator gets five heartbeats per timeout. A leader with a backlog does not judge its port. Connections outlive terms. |
| A healthy worker was excluded because it could not store its checkpoint | The transfer gave up after 10 s inside a handshake that was advancing, and began another. | Received bytes extend its timeout. Extending it only at the end of the handshake was not enough. |

The mesh now opens 45,000 connections, of which under 400 repeat an attempt. The host's OpenSSL configuration preferred P-384, whose key exchange takes 24 times as long as that of X25519. Nodes still follow the host's choice.

## Measurements

All ran on eight cores.

| Run | Result |
|---|---|
| `test_wide_failover.py` with 1,000 workers, before the last fix in the table | The set-up took 109 s. A killed and a paused leader lost no worker and caused no further election. The test failed because of the exclusion in the last row. |
| The same with that fix | Passes in 290 s, without a transfer's timeout. On 32 cores it passes in 88 s. |
| The same on eight cores shared with compilers and other tests | Fails. Before any fault, four workers were lost as silent for 10 s, and needed 8 to 16 s to join again. The workers run at the lowest priority. A heartbeat also takes the mesh's lock three times; whether it waited there was not measured. No fix was tried. |
| Three killed leaders of 1,000 mostly idle workers, and three killed followers | No worker lost, in two runs of each. The workers had four of the cores. On two, they had not joined within 120 s. |

## Cost

- One more thread per process.
- After a cut, a link whose own packets are acknowledged, but whose peer still waits to retransmit, may resume 4.5 s later.
- If only one end of a link can connect and another link was slow to open, it opens up to 7.5 s later.

## Tests

`BusyMeshTest`, `FailoverLinkTest`, the last three of `SlowLeaderTest`, `LinkProgressTest.AnAttemptThatWaitsForABusyPeerIsRepeatedOnlyOnce`, `OverloadTest.AControlConnectionDoesNotWaitForOtherConnections`, `OverloadTest.AHandshakeOutlastsItsTimeoutIfOthersComplete`, `ReachabilityTest.ALeaderWithUnreadInputDoesNotJudgeItsControlPort` and `ReplicaServiceTest.ReceivedBytesExtendTheResponseTimeout`.
