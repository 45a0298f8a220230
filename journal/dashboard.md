# Dashboard

## Showing one straggler among 1,000

Partitions advance in lockstep, so a slow one gives all of them the same total step time. The first map therefore shows busy time, without waiting.

| Option | Result |
|---|---|
| A color scale from the smallest to the largest value | Not built: without a straggler it would stretch noise over the whole scale. |
| A fixed scale from the median to twice the median | Chosen. In the test, 1,000 partitions within 5% of their mean all get the lightest color, and one at 3x gets the darkest. |
| Color alone | A cell is about 9 pixels wide, and a network straggler has a normal busy time. The leader's verdict is drawn as a ring of constant size and named in text. |
| One dark palette for all three maps | Built first. A healthy job is at its staleness bound everywhere, so that map was nearly black and drew more attention than the straggler. |
| The same palette at 55% opacity | The darkest level became gray. Replaced with a lighter hue for each map. |

A redraw of the 3,000 cells took 26 to 172 ms (20 redraws on a heavily loaded host; the load explains more of the range than any of these options).

The ring follows the leader's verdict, which was intermittent on that host for a worker slowed with SIGSTOP and SIGCONT. With about 10 ms of busy time a step, the worker had a ring in one of three screenshots; in another it was the darkest cell without a ring, and in the third it looked normal, probably because its pauses fell into its waiting time. The manual's screenshot has 42 ms of busy time and was taken once the ring appeared.

## Failover

Any coordinator forwards to the leader, so retrying on 503 covers an election. It does not cover the loss of the coordinator that served the page, which may be the leader itself. Coordinators therefore accept each other's origins (CORS), and the page tries each in turn. It does so only if its own origin is in the list: through an SSH tunnel, `127.0.0.1:PORT` of another coordinator is an unrelated port of the user's computer.

Each API resource has its own polling loop. The history may need a download from a worker, and must not delay the job's state while workers are down.

## Updating the page

Rebuilding elements at each refresh would lose focus, text selection and scroll offsets every 2 seconds. `updateChildren` builds the new tree and applies only the differences, which needs no framework and no build step.

The test with 1,000-byte names found that `overflow-wrap: break-word` made a table 1,025 pixels wide in an 800-pixel window. `anywhere` with a minimum cell width fits.
