# Connections between workers

## Problem

A pause or a network cut shorter than the failure timeout must cost no rollback, and a replaced worker that wakes
up must be fenced. The same code has to run in the deterministic simulation.

## Decisions

- **Two layers.** `Network` only moves authenticated messages until a connection breaks. `PeerMesh` adds sequence
  numbers, resending and fencing on top, using only `Network` and `Runtime`. The simulation replaces the lower
  layer, so it exercises the real reconnection code.
- **The ends do not agree on one connection.** The first design let the newest connection replace the others. On
  paper, two ends that connect at the same time then close each other's choice and can repeat that for ever. Now a
  link accepts frames on any of its connections and drops numbers that it has seen, and a sender resends all
  unacknowledged chunks whenever it switches.
- **A silent connection is replaced after 3 s.** TCP retransmits after about 0.2, 0.6, 1.4, 3, 6.2 and 12.6 s, so a
  cut of 7 s would outlast the 10 s failure timeout on the old connection.
- **Only a waiting reader probes.** At first a sender with unacknowledged chunks probed too, which adds two packets
  per frame once a link carries one frame in eight steps. Instead a sender moves to the connection on which a probe
  arrives. The network thread answers, so a peer that computes for minutes is not reported. Time during which the observer itself was paused is
  not counted.
- **Slow links are found by round-trip time.** Waiting time does not separate the slow worker from those that wait
  for it. Each frame carries the time that its sender held the last chunk, which gives a round trip without
  synchronized clocks. A slow link raises the median over all peers on one worker only.
- **One handshake on and off loopback.** Both ends prove the cluster secret with HMAC; off loopback this runs inside
  mutual TLS 1.3. Certificates never expire, because a clock jump must not stop a cluster; to replace credentials,
  initialize a new cluster.

## A collapse under handshakes

1,000 workers on 64 one-core machines never finished their set-up. The cores were saturated by TLS handshakes, and
workers were evicted for minutes. A link that had no answer after a second opened another connection, so a machine
that needed more than a second for its handshakes received them all again, and again.

Now only the link that the worker is waiting for repeats a pending attempt. A connection that arrives before its
generation has started is also kept instead of closed, which had cost a handshake per retry. The same job then
finished, though with one restart of its set-up, when two workers of one machine could not reach each other for 10 s.

## Connections outlive generations

A greeting used to open a connection. Now it may come at any time, and names the job, generation and link of the
frames that follow it. Fencing stays exact, because TCP keeps the order and an end sends frames only after the
peer's matching greeting. Pooling below the mesh, as virtual connections, was rejected on paper: a link that
reconnects after a cut needs a new socket, which that layer could not tell from a new generation.

With 190 workers on 64 machines, the first round of the set-up took 0.94 s on new connections and 0.29 s on kept ones.
A collective also posts all its receives at once now, so their handshakes overlap; they used to run one by one.

## The layers in 0.4.0

| Layer | Provides |
|---|---|
| `Network` | Authenticated connections with length-prefixed messages, on one port per process. Off loopback they use mutual TLS 1.3. |
| `ConnectionPool` | Mesh connections that outlive a generation. A header on the connection names the job and generation of the frames that follow, and frames of any other are dropped. |
| `PeerMesh` | Exactly-once, ordered messages between the partitions of one generation. A waiting receiver reconnects after 3 s without a byte, or later if the peer's host still acknowledges. A sender whose data the peer's host has not acknowledged for 3 s makes one attempt per second. Either end then resends by sequence number. `all_reduce` has its own connections. |
| `all_reduce` | Sums in a fixed order, in nested groups of at most 16, with the same bits on every worker. A vector is cut into slices of at least 8 KB, each summed by a different member of a group. |
| `AllToAll` | One payload per neighbor. Above 100 neighbors, small payloads are combined and relayed over 2 or 3 hops. |

All receiving happens on the training thread. A collective posts receives with handlers, and any later wait runs them, so the hops of a relayed round are forwarded while the worker waits in the all-reduce. A stale round addresses only the partitions of one residue class modulo S, and is relayed within that class; the few larger neighbors outside it get direct messages. So at hidden width 32 and `--wire-bits 4`, a worker sends about 10 to 25 messages per stale step, with 64 workers or 1,000. That count was not measured with the default 32 bits.
