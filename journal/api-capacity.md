# Long polls and large uploads

## Long polls

A handler blocks its thread, and the pool had 192. Beside 200 long polls, `/v1/health` took 23 s.

| Option | Consequence |
|---|---|
| Answer surplus polls at once | Clients would repeat them in a tight loop |
| Asynchronous handlers | Also needs asynchronous forwarding on followers, and a second form of every handler in the simulation |
| A thread per connection, started at its first request | Chosen: 9 ms beside 200 polls. One token may occupy half of the connections |

At the limit, 1,100 polls through a follower showed two more costs:

| Finding | Change | Result |
|---|---|---|
| When the polls ended together, 849 of the 1,024 admitted ones got 503. Each had its own linearizable read of the leader's key | Requests share a read that starts after their calls | All 1,024 succeed |
| The follower used 1.75 cores to check every 20 ms whether each poll was cancelled | The interval grows to 200 ms with the request's age | 0.29 cores; `/v1/health` takes 40 to 110 ms |

## Uploads

100 MiB of spaces took 1.2 GB. Two spaces are a valid protobuf field of an unexpected type, and the parser keeps 16 bytes for each; empty step records expand more. Discarding unknown fields happens only after parsing, so the handler first walks the wire format and refuses more than 64 KiB outside of tensors. The body is also moved instead of copied three times. The same upload now takes 99 MB. All large bodies together are limited to 2 GiB, because one user could otherwise send many at once.
