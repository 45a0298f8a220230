# One function changes the leader's stored records

**Problem.** Code changed a job's or the cluster's record, and marked it for the commit in another statement. A forgotten mark would show only after a failover.

| Option | Result |
|---|---|
| Compare each record with the store before a commit | It needs no marks, but serializes records of up to a megabyte after each batch of heartbeats, and the summary changes with each. Not built. |
| A wrapper with `->` | Every read would change too. Not built. |
| **A const reference to a private record** | Chosen. Reads stay as they are, and a write compiles only through `change_record`, which marks it. |

The summary, the run times and the usage use `change_record_in_memory`, and are stored with the next commit. Workers' records and manifests are still marked by hand.

**The leader did not get fewer states.** The structures that it keeps between iterations had 190 data members in release 0.3.0 and 204 after the [restart rule](restart-rule.md), whose log and indices take 19 where the witnesses and the machine list took about 14. About six of the rest can be derived from others, which would not close the gap. Grouping the eleven copies of heartbeat fields would lower the count and remove no state.
