# Credentials

Release 0.1.0 copied the administrator's token to every machine. Storing only its hash is not enough: all nodes shared one certificate, with which a worker could add an administrator in etcd, or pose as the API and collect tokens.

| Option for workers | Result |
|---|---|
| A second authority for coordinators | Clients need both, since they also download from workers, and `ca.pem` would change its meaning |
| Another name, and etcd's `--client-cert-allowed-hostname` | Built first. With that flag etcd 3.4.23 refuses its own JSON gateway's connection, so no cluster started |
| Another name, and no `clientAuth` usage | Chosen. etcd and the supervisor refuse it by the standard rules; only the nodes' own protocol accepts a server certificate from a client |

A worker is still trusted with every job's data, and with the control protocol.

The authority has name constraints, which OpenSSL enforces in a test and Chromium accepts. An expiry can stop a cluster, so it is two years away, clients warn for 60 days, validity starts 30 days early, and connections between nodes ignore it. Loopback clusters, whose authority no browser trusts, never expire.

Rotating certificates or the secret needs one restart of the whole cluster, as an upgrade does. A rolling rotation would need three rounds of copies and restarts, and each restart of a worker interrupts its job anyway.
