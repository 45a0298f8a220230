# The network

Bug notes on connections, addresses and name resolution. Each describes the code at the time of its fix. The [index](../README.md#bug-notes) lists the other subsystems.

## The table of ports omitted a connection

An independent test of operations built a firewall from that table. Followers then answered 503, and a simultaneous SIGTERM saved nothing, because they exited at once.

**Cause.** Followers forward requests to the leader's HTTP port, which the table opened only to clients.

**Fix.** The table lists coordinators for that port. No code changed, so there is no new test. With the corrected rule, the tester's case had 200 from each coordinator and a saved step.

## A firewall that dropped idle connections slowed a failover

**Found by** following up the [standing connections to followers](../failover-evicts-workers.md), which carry only a TCP keep-alive every two minutes.

**Symptom.** With those connections dropped silently, a killed leader's successor had its four workers after 4.8 s instead of 0.4 s. None was lost.

**Cause.** A worker replaced an unacknowledged connection only half a timeout after the last directive.

**Fix.** It replaces a follower's connection once a heartbeat has been unacknowledged for a tenth of a timeout. The same failover took 1.8 s.

**Test.** `FailoverLinkTest.ReplacesAnIdleConnectionThatAFirewallHasDropped`.

## A link that dropped large packets was judged only after 13 timeouts

The outside check of 0.2.0 (liveness) set one port's MTU to 1,500 among others at 9,000.

**Cause.** Handshakes fit through. Each new connection counted as a link that is still opening, which postpones the verdict.

**Fix.** Only a link's first answer counts, and [progress](#a-slow-link-resent-its-chunks-for-ever) that ends a long silence. With a timeout of 4 s, the next generation started 9 and 10 s after the first in two runs, against 55 s in both with 0.2.0. A single broken link still has no identifiable faulty end.

**Test.** `LinkProgressTest.ConnectionsThatRepeatTheSameBytesAreNoProgress`.

## One byte that was not UTF-8 disconnected workers for good

The outside check of 0.2.0 (liveness) flipped a bit in `dataset.json`. Every worker that read it stayed lost until its restart.

**Cause.** The error quoted the byte. A protobuf string must be UTF-8, so the leader could parse no further heartbeat, and only a directive could have ended the failed run.

**Fix.** `abbreviate_text` replaces invalid bytes. A run's, a checkpoint's, an archive's and a replica server's error pass through it before they are sent, as the leader's events and reasons do before they are stored.

**Test.** `ErrorReportTest.AnErrorThatIsLongAndNotUtf8ReachesTheLeader`.

## A coordinator whose name had only an IPv6 address was unreachable

Found by the outside check of 0.2.0 (operations): every connection was refused.

**Cause.** Servers listened at 0.0.0.0 for every name.

**Fix.** They listen at `::` where that accepts IPv4 too, as it does by default. A lookup would not tell the family, because a machine's own name often resolves to 127.0.1.1. With `net.ipv6.bindv6only=1`, names still need an IPv4 address.

**Test.** `test_cluster_trains_with_a_name_that_has_only_an_ipv6_address` fails with 0.2.0.

## A worker with over 300,000 pieces could not join a leader

Found by the outside check of 0.2.0 (sizes).

**Cause.** The inventory was one message, which has at most 16 MiB.

**Fix.** Any larger heartbeat is sent in fragments, which the coordinator joins per connection before the leader sees it. Pages of jobs would have shown half an inventory to the rollback guard, and would not have covered one large job or many changes at once.

**Tests.** `LeaderLinkTest.SendsAnInventoryAboveTheMessageLimitInFragments` and `WorkerConnectionsTest`.

## `worker --listen OWN_NAME:PORT` listened on loopback only

Found by an independent test of operations. The worker joined, but no job took a step.

**Cause.** Debian resolves a machine's own name to 127.0.1.1, and the worker bound that address.

**Fix.** For a name other than `localhost` that resolves to loopback, it listens on every interface, as coordinators do.

**Test.** `test_worker_is_reachable_under_its_own_name_that_resolves_to_loopback` fails with 0.2.0.

## One bad certificate stopped the coordinators or a client

The outside check of 0.2.0 (services) let the certificate of one of three external etcd members expire. All coordinators stayed on that member.

**Cause.** The error left the loop before the next URL was chosen. So did a 404 from a member without the JSON gateway and, in the API's client, a bad certificate or a proxy's 502 or 504.

**Fix.** All of them move on to the next URL. The API's client still fails at once if it trusts no coordinator.

**Test.** `EtcdIntegrityTest.ClientPassesOverAnUntrustedMemberAndOneWithoutTheGateway` and the tests `test_client_passes_over_*` failed without it.

## A slow link resent its chunks for ever

The outside check of 0.2.0 (liveness) gave one of 8 workers 3 Mbit/s. The job stayed at step 0 after 112 MB, where its set-up needs 7.

**Cause.** Only a complete frame ended a link's silence. After 3 s the link opened another connection and resent everything, while the old ones kept sending their copies. Each new connection counted as progress, so the link was never reported either.

**Fix.** A link has two clocks:

- Any received byte postpones a reconnection. The receiver acknowledges an incomplete frame, because the sender's own probes wait behind it.
- Only progress ends the silence that is reported: a new chunk, a longer part of the next frame than any connection has delivered, or a control frame, which shows that no chunk is stuck.

One clock would not do. After a reset, the new connection needs time to repeat the bytes of the old one, and would be replaced before it makes progress. A replaced connection is now closed.

The original case reaches step 1 after 17 s and 6 MB.

**Tests.** `LinkProgressTest`, and `test_job_starts_although_a_chunk_takes_longer_than_the_silence_of_a_reconnection`, which fails with 0.2.0.

## A silent name server stopped the cluster at a failover

The outside check of 0.2.0 (services) killed the leader together with the first of two name servers. Each lookup then took 5 s. No worker joined the new leader, and no client got an answer.

**Cause.** Every connection timeout included the lookup and was at most 5 s. A lookup's result was lost with its attempt, and Asio ran a worker's lookups in sequence, faster queued than answered.

**Fix.** `poll_host_addresses` serves the nodes' connections, the HTTP client and the probes of the API's port. A name has one lookup at a time, which outlives its callers. If it fails or takes over 50 ms, the last addresses are used. Longer timeouts would only have moved the threshold.

**Cost.** While lookups are slow, one attempt may go to a name's old address. A new client process still waits for its first lookups. Requests through a proxy keep libcurl's own lookups.

**Test.** `test_workers_and_clients_follow_a_new_leader_while_a_name_server_is_silent` fails with 0.2.0.

## The fix for slowly opening links had run only in the simulation

On [997 machines](../exclusion.md#997-machines), two of three jobs never passed step 2.

`test_job_of_over_100_workers_succeeds_when_its_links_open_over_two_failure_timeouts` runs 104 real workers with TLS, each in its own network namespace. Wrong neighbor entries drop all packets between them, and are corrected over 25 s. The job succeeds in its first generation, and no worker is excluded.

Release 0.2.0 passes this test too, so the stall was not reproduced. Unlike that network's links, these never close again.

## A worker kept an address that its machine had lost

The outside check of 0.2.0 (services) read it in the code, and it reproduced: the worker went on advertising the old address, at which no peer could reach it.

**Fix.** A worker that chose its own address checks it every second. If the address is gone and another one reaches a coordinator, the process executes its command line again, which the leader treats as a restart. Exiting would have needed a supervisor, and rebinding would have had to reach every socket and running job.

**Test.** `test_job_continues_after_a_workers_address_changes` fails with 0.2.0.

## No worker started while the first coordinator's name did not resolve

Found by the outside check of 0.2.0 (services).

**Cause.** A worker chose its own address by the route to the first coordinator alone.

**Fix.** It takes the first coordinator to which there is a route.

**Test.** `test_worker_starts_without_the_first_coordinators_name` fails with 0.2.0.
