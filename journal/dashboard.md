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

## Pages that misled

| Problem | Options | Result |
|---|---|---|
| Cancelling lost all unsaved steps | Each client could request a checkpoint first, but there are three clients, and a closed tab would leave the job running. The leader stores the cancellation and pauses the job at a checkpoint, as for a move | The saved step equals the last step |
| A new leader drew a straight line since the checkpoint | Writing the points to etcd would cost a transaction per heartbeat. Sending them with the inventory would repeat up to 1,000 points in every heartbeat during an election. Partition 0 sends them once per term | No gap, unless that heartbeat is lost |
| A job with a paused worker was `running` | A new API state would break clients that list the states, and `stalled` means that the leader has given up. The API has a reason and a count, and both displays say `waiting` | Shown after 4.0 s |
| A paused coordinator's page was `Live` for 13 s | The data's age must allow for the longest polling interval. The age of an unanswered request need not | Marked after 3.1 s, and live on another coordinator after 6.4 s |
| Each tab asked for the token | `localStorage` would keep it on disk, for any later program on the same loopback port. Open tabs pass it through a `BroadcastChannel` | |

The times are from one run in Chromium over HTTPS. The same run went through nginx with a path prefix, for which the page's URLs are now relative. With the table, a redraw of 1,000 partitions from the mock API takes 50 to 67 ms.

## Tokens

The token is kept in `sessionStorage` and sent only in the `Authorization` header. Open tabs pass it to new ones, so it lasts until you sign out or close the last tab. The Content-Security-Policy allows files only from the serving coordinator, and requests only to the cluster's coordinators. The page's files and the list of coordinator URLs need no token.
