# Four checks that changed with the fixes of 0.4.1 are less strict

**Found by** an independent review of the changed tests. It read them and ran nothing.

| Check | What it no longer excludes | Untried remedy |
|---|---|---|
| `UpdateChecker::check_segment_start` | Survivors that discard usable caches in a generation that began with a rebuild, even after a later save | Exempt them only while the saved step is that generation's first |
| `RetentionChecker`, "committed after its deletion" | A commit of deleted pieces that is revoked before a disk stores its manifest | Require a recorded revocation that precedes the deletion |
| `test_promises_hold_for_jobs_whose_automatic_start_ends` | Faults other than two kills, and moves, during an automatic start that ends. Seed 1 of the process faults had both, but its graph now gives no [evidence](../stale-evidence.md) for stale rows | Give it those faults, and rebalancing |
| `ResultsThatAreLostBeforeTheSuccessAreComputedAgain` | A success with one replica of the results | Count their holders |

**Status.** Open.
