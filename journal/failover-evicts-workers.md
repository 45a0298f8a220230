# A failover in a large TLS cluster evicted most healthy workers

The outside check of 0.2.0 (scale) killed the leader of 1,000 workers. The next leader lost 403 to 1,000 of them, and jobs rolled back. The same showed with 112 workers in the promise checker's `wide` workload, and with 7 of 20 workers under a leader that was short of CPU.

## Cause

Every reaction to a slow leader added to its load, and the leader took its own backlog for the workers' silence.

| Before | Now |
|---|---|
| Each worker made a TLS handshake with every coordinator when the leader failed | It stays connected to all of them, and a new leader asks for the inventories at once |
| The leader probed every absent worker with a handshake, every 100 ms | A probe is a TCP connection only, and backs off |
| A searching worker sent up to 50 heartbeats a second, and queued them during a handshake | It sends them at the idle rate, and one during a handshake |
| It replaced a silent connection after half a timeout | Only if the peer's kernel has stopped acknowledging, which means a cut |
| A silent member got a directive every 100 ms | Every 450 ms |
| Handshakes advanced together, ahead of heartbeats, and all ended after 10 s | `HandshakeQueue` admits a few steps per round of the event loop, oldest first, and progress extends the timeout |
| Silence was measured on the control thread's clock | The network thread's delay is subtracted, and each worker that joins gives those that fell silent with it half a timeout more |

## Attempts

The first version had all of these but the first. It lost no worker in three kills on six contended cores, but 1,000 workers needed 15 s to join, and once two further leaders came and went: the handshakes alone were too much. With standing connections the leader was ready 0.4 s after its election, on the same cores. The other changes were not measured separately.

Stopping the failure detector while handshakes are queued was not built. A stranger's connections could then keep a dead worker for ever.

False evictions also counted as crashes and faults. That rule is unchanged, since a worker that really falls silent three times should be excluded.

## Measurements

All ran on six cores of a host that was overloaded by other work.

| Run | Result |
|---|---|
| The original case, with 1,000 workers on two of those cores | No worker lost in three kills. The API was down for 3, 9 and 45 s; the last leader had itself restarted shortly before. |
| Its control | No verdict: the workers did not all join within its 120 s. Another start took 85 s. |
| `test_wide_failover.py` with 300 workers | Passes. The set-up took 83 s. |
| The same with 1,000, before the last change below | Stopped after two minutes without a step. No worker was lost, but the coordinators' threads waited for a core 85% of the time, and leaders kept losing their leases. |
| The `wide` workload, seed 302, before that change | Stopped after 11 kinds of fault, without a verdict. Four elections after injected faults lost no worker. After a leader lost its lease without a fault, 73 were lost. Another 39 were lost once as silent for 3 s, with an unknown cause; the one whose log was read noticed its disconnection 3 s late. |

Those 73 led to a last change. A join takes over ten rounds of the event loop, so while the network thread is over a tenth of a timeout behind, workers without a connection are not judged, for up to 12 timeouts.

## Cost

A follower holds one idle connection per worker. A silent worker is lost about 0.1 s later, and up to half a timeout after the last worker that fell silent with it has reconnected. A rebooted machine is noticed up to 0.45 s later.

## Tests

`SlowLeaderTest`, `LeaderLinkTest`, `OverloadTest` and `HandshakeQueueTest`. `test_wide_failover.py` runs real processes; at its default size, 0.2.0 passes it too.
