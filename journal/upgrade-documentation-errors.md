# Errors in the upgrade and token instructions

**Found by** an independent test of operations that followed the documents.

| The text | What happens |
|---|---|
| Ran `cluster rotate` before the installation, without `--directory` | 0.1.0 has no such command, and the flag is required |
| Did not say that an upgrade is irreversible | After one job of 0.3.0, every term of a 0.2.0 leader ends with "'synchronous_steps' is not a job setting" |
| Upgraded only the nodes | `export` of a 0.2.0 client fails with the same message |
| Said that unfinished jobs continue | An unfinished replay fails at its next comparison of digests |
| Replaced a token with the same `user add` command | It refuses the existing directory |

**Fix.** `docs/operations/cluster.md` and `CHANGELOG.md` state each. The upgrade errors were reproduced with the earlier releases' binaries; no automatic test covers the text.
