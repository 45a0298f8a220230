# Routes of all-to-all rounds

**Decision:** the network thread relays small payloads, on a route that a measurement of the network chooses. Large payloads go
directly, within a window over all peers. The all-reduce keeps its shape, and writes stay on the network thread.

## Question

With corrected rows, every step waits for two to four rounds of 1 to 8 KB per pair of workers. On separate machines a packet costs
far more CPU time than its bytes. Which route gives the shortest step on 64 and 254 machines, and with four workers on each? Does the
cost model choose that route from the costs that it measures? Do a writer without a hand-off, another shape of the all-reduce, or a
window for large rounds gain anything there? One host has neither that cost per packet nor machines of unequal speed.

## Method

`collective_step` runs a step of fixed arithmetic, two rounds and an all-reduce of 5,300 values, and checks every frame and sum. A
quarter of the arithmetic between rounds overlaps a round. The variants take turns of four steps in a changing order.

```sh
collective_step --credentials DIR        # once; copy DIR to every machine
collective_step --credentials DIR --hosts HOST0,HOST1,... --rank RANK --frame-bytes 5000
```

The machines had one core (Zen 4 and 5), 400 Mbit/s and a round trip of at least 2 ms. Their arithmetic took from 0.5 to 1.8 times
the median's time, and was not balanced. Their network is a user-space tunnel on that core. *Process* is the CPU time of
communication within the worker, *tunnel* the rest of the machine's, and *stolen* the host's. Cells are ms per step and worker.
**Each row is one run of 12 to 28 steps.** Rows with the same route differ by up to 10%, so only the CPU times resolve less than that.

## Small rounds

64 machines, frames of 5 KB, and 71 ms of arithmetic on the mean machine:

| Route | Messages per round | Step | Process | Tunnel | Stolen | Context switches |
|---|---|---|---|---|---|---|
| Direct, as in 0.4.1 | 63 | 327 | 13.7 | 49.7 | 15.5 | 475 |
| Two hops, forwarded within waits | 14 | 266 | 8.2 | 23.4 | 12.1 | 195 |
| Two hops, forwarded between tiles | 14 | 259 | 7.9 | 23.7 | 12.0 | 196 |
| **Two hops, forwarded by the network thread** | 14 | 238 | 8.1 | 22.4 | 10.3 | 197 |
| The same, with a scheduler slice of 0.1 ms for that thread | 14 | 255 | 8.2 | 23.5 | 11.2 | 182 |
| The same, with a slice of 20 ms for the training thread | 14 | 258 | 8.1 | 22.5 | 11.2 | 182 |
| The same, written by the sending thread | 14 | 261 | 7.4 | 22.2 | 11.2 | 122 |
| Three hops | 9 | 268 | 8.9 | 24.1 | 11.2 | 177 |
| The slowest quarter sends through the fastest quarter | 1, or 13 | 293 | 8.7 | 25.4 | 13.6 | 160 |

Other sizes, as the step and then the CPU time of process and tunnel. The model's choice is bold.

| Workers | Frame | Arithmetic | Direct | Two hops | Three hops | A gateway per machine, two and three hops |
|---|---|---|---|---|---|---|
| 64 | 1 KB | 70 | 314, 61 | 265, 26 | **230, 22** | |
| 254 | 400 B | 18 | 786, 209 | 397, 64 | **357, 49** | |
| 1,016 on 254 machines | 25 B | 5 | | | 594, 35 | 465, 20; **434, 17** |

- **Relaying halves the CPU time on 64 machines,** where 0.4.1 never relayed. A message costs about 0.45 ms with its
  acknowledgment, as much as 13 KB. [An earlier calculation](cost-beyond-bytes.md#what-was-not-kept-or-not-built) had rejected it
  for frames of 22 KB, and that still holds.
- **Who forwards matters little here:** 266 ms within waits, against a mean of 253 for the four rows of the network thread. A relay
  that forwards within waits adds its own overlapped arithmetic to its receivers' wait, which was 6 ms per round. The network thread
  was chosen because that delay grows with the overlap, and because it needs no call in the kernels.
- **Fast relays were not adopted.** They lost on 64 machines, and on 254 they took 315 ms against 334 to 397 for plain two hops, in
  12 steps. A slow relay holds up nobody by its arithmetic: each of its receivers needs its own frame too. And balanced blocks would leave
  no machine with time to spare.
- **Writing on the sending thread** saved 0.7 ms of CPU time and 75 context switches, and no time. It needs a lock around each TLS
  session, so it was dropped. For the same reason, copies and TLS records were left alone: the whole process is a quarter of the cost.

The machines' segment counters include the tunnel's own. On one host with TLS and an MTU of 60,000, a step of 64 workers with 4 KB frames
sent 240 segments per worker directly and 61 over two hops, bare acknowledgments included. Linux delays those by at most about 40 ms on
such a path, which is less than the time between rounds, so about half of the messages still cause one.

**What remains is the tail.** The best step is 3.3 times the mean machine's arithmetic, and its CPU time for messages is 30 ms. Without
any round, a step with 5.5 ms of arithmetic took 34 ms on 64 machines, and one with 17 ms took 114 to 213 on 254. Each wait for all
machines costs the longest stall among them, so the next gain needs fewer rounds or balanced work, not cheaper messages.

## The cost model

A round costs `hop + messages * message + bytes * byte` per hop. With over 24 neighbors, each generation times five rounds each of 2
and 8 empty messages and of 8 messages of 24 KiB, and averages the workers' medians. With seven rounds each, that took 0.2 to 0.4 s
on 64 machines, and 1 to 1.5 s with 1,016 workers, who measure a second time between their gateways. A message then counted as 0.5 to
0.9 ms, and a byte as 20 to 70 ns. The first measurement on new connections read up to three times too much per message, so a round
and an all-reduce now precede it.

The model chose the fastest route in all four cases above. On a host with a slow link and cheap messages it chooses direct sends.

- **Each payload decides for itself.** One whose further hops would cost more than a message goes directly, and the relay carries
  only a marker. So evaluations and the few heavy neighbors of an uneven graph no longer double their bytes.
- Set-up rounds use fixed costs, because a survivor must be able to repeat their messages. They now relay above 24 neighbors too, which
  opens 15 connections instead of 63 for the first round. On new connections it took 0.23 s on 64 machines, 0.7 s on 254 and 2.3 s with
  1,016 workers. The direct round was not timed, and later jobs reuse the connections.
- Above 100 neighbors a measurement can only add hops, because admission counts the memory of connections in advance.
  For the same reason, no payload below 16 KiB goes directly there.
- Timing the routes in real steps was rejected: steps vary by 25%, and a trial of direct sends opens every connection.

## The all-reduce

64 machines, 5.5 ms of arithmetic, 8-byte partial sums and 4-byte results, 28 steps each:

| Group size; slices | **16; 3** | 16; 7 | 16; 2 | 16; 1 | 8; 3 | 8; 2 | 4; 2 | 64; 7 | 16; 3, owned by the fastest |
|---|---|---|---|---|---|---|---|---|---|
| Mean step | 34 | 46 | 41 | 41 | 42 | 47 | 41 | 48 | 36 |
| Median | 31 | 44 | 36 | 38 | 36 | 40 | 43 | 42 | 35 |

No shape beat the present one. On 254 machines, two slices took 114 ms against 213, but with four workers each 183 against 176, in 12
steps that followed other variants' bursts; that decides nothing. The sum cannot ride on a round: it follows the step's last one, and
the next needs its result.

## Large rounds

63 messages of 160 KB per worker take 200 ms of the link. When all start at once, the link's queue exceeds TCP's retransmission timeout.
A prototype above the transport limited the unacknowledged messages, in 8 rounds each:

| Messages in flight | 63 | 16 | 8 | 4 | 2 |
|---|---|---|---|---|---|
| Mean round | 670 | 490 | 443 | 599 | 748 |
| Median | 676 | 425 | 462 | 597 | 771 |
| Retransmitted segments per worker | 105 | 5 | 0.2 | 0.2 | 0.2 |

[Pacing had failed before](collectives.md#a-failure-pacing-large-rounds), because it followed the receiver's training thread, so
every late worker held up all later messages. `SendWindow` is in the transport, whose thread acknowledges at once. It admits 2 MiB or
8 messages, more on long paths, and a silent peer loses its share after a second. Rounds below 1 MiB cause no acknowledgment.
That implementation has not been timed on separate machines.

Commit a787e2c8 has the variants that were dropped.
