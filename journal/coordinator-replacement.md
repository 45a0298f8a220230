# Replacing a coordinator at a new address

**Problem.** A cluster that was created with IP addresses could replace a coordinator's machine only by stopping every node, editing `cluster.json` and rotating the certificates. Two things stood in the way: every process read the addresses once, and etcd verifies a peer's host against a certificate whose authority is constrained to the first hosts.

## The addresses

The table of coordinators has a version, the number of replacements. The leader commits it in the store's header, which every coordinator already reads each second and every holder copies. Each node keeps the highest version in its directory.

| Option | Result |
|---|---|
| Restart the other coordinators in turn with a new file | They are the only two voters then, so each restart costs the quorum. Not built. |
| Send the table in the leader's directives | A worker that was down never learns it if the new coordinator leads. So any coordinator answers a heartbeat that has an older version. |
| Put it in the list of holders | It is stored everywhere already, but its version belongs to the restart rule, and a cluster without workers has none. Not built. |
| Send clients the whole list of URLs | It would overwrite the URLs of a proxy. The header maps old URLs to new ones instead, and needs no version. |

Each status request between supervisors carries the table too. Without that, a voter that lost its directory and had the old `cluster.json` never found the new coordinator, and etcd stayed without a quorum.

The table keeps the replaced entries, because etcd lists earlier members while it replays its log. A holder's copy signs it with the users, so a worker cannot depose a coordinator.

The command refuses a coordinator that still runs, and removes its member before the commit. The first design let a running one exit on its own. If a second coordinator had failed in between, the quorum would have needed a member at an address that nobody may use. It also refuses an address at which a process listens: an alias of another coordinator's host made that one count twice, and blocked the correction.

## The certificate

| Option | Result |
|---|---|
| Issue a certificate with `ca-key.pem` | The authority's name constraints exclude the new host. |
| Add a second authority | etcd reads its authorities only at the start, so both voters would restart. |
| Relay the peers' traffic through loopback | It needs a port on every coordinator, and a paused coordinator would cut off its member. |
| **Derive an authority from the coordinators' shared key** | Chosen. Every member trusts it from its start, on the peer port alone. A coordinator whose host `node.pem` lacks signs its own peer certificate. Whoever has that key is a coordinator already. |

Nodes and clients verify the name `halograph`, so they need nothing new. Browsers verify the host, and accept it only after a rotation.

**Test.** `test_coordinator_replacement.py`, on loopback and with TLS.

## Who learns the new address

| Who | Learns the new address |
|---|---|
| Workers and coordinators | At once, or when they next reach another coordinator. They keep it in `coordinators.json` in their directories, so their `cluster.json` may stay as it is. |
| Client commands | With their next request. They update their `cluster.json` if the user owns it, and otherwise warn. The Python client's queries keep the address in memory. |
| The replaced coordinator | If it starts again. It then exits with an error. |
| Browsers and Prometheus | They accept the new host only after the next `cluster rotate --certificates`. Use another coordinator until then. |
