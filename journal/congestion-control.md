# Congestion control

## Problem

On one host, with 16 workers in network namespaces, a stale step took 130 to 160 ms. 16 copies of the kernels alone
took 45 to 85 ms, depending on the host's other tenants. Three guesses were wrong: pinning, memory bandwidth (a
partition that fits in the cache slows down as much under 16 copies), and virtual processors that halt while idle
(idle-priority spinners changed nothing, 111.9 ms both ways).

## How it was found

Profiles by symbol had shown nothing, because the time was not spent in any function. A timeline did: one character
per 2 ms sample and core, for the training thread, the network thread or idle. The cores were idle half of the time.
Single workers stopped about 10 ms into a step, where they first need the previous step's rows, for 30 to 90 ms,
although those rows had been sent 60 ms earlier. Removing the bandwidth cap did not help.

`ss -ti` showed why. The host's default congestion control was BBR, and one connection had estimated its bandwidth at
625 kbit/s and paced its packets accordingly, beside others at 2 Gbit/s. A frame is a short burst, and its receiver
is computing and acknowledges late, so the delivery rate that BBR samples is about one frame per step. Among 240
connections some are always in that state, and every step waits for the worst.

## Options

Median step of 60, on 5 million nodes. One run each, with other tenants on the host.

| Congestion control | Capped at 400 Mbit/s | Uncapped |
|---|---|---|
| BBR | 136 ms | 140 ms |
| Reno | 113 ms | 111 ms |

Halograph now selects CUBIC on its own sockets, or Reno where the user may not select CUBIC. It does so before
`connect` and on the listener, so that BBR never enables pacing on the socket. The cost is that a bulk transfer fills
the link's queue, which BBR avoided. The Gloo peer gets CUBIC from its route.

Afterwards, with the second round of kernel changes and a tree all-reduce, three alternating runs on a Zen 3 took 112 s
against the baseline commit's 155 s, and the stale step was 1.11 times the kernels alone. Part of the old ratio of 1.9 was
the denominator: independent copies of a synthetic partition, where a real step waits for the slowest of 16 real ones.
The Gloo peer gained as well, from 315 to 211 s together with a smaller halo, so the ratio against it fell from 4.4 to 3.7.

An earlier comparison on 64 real machines had shown no difference between the two
([real-machines.md](real-machines.md)), and ended the search too early: there the slowest machine hid the stalls.
