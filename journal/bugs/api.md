# The HTTP API and the dashboard

Bug notes on routes, authorization, request limits and the dashboard. Each describes the code at the time of its fix. The [index](../README.md#bug-notes) lists the other subsystems.

## The loss chart hid spikes

**Found by** the outside check of 0.2.0, in the dashboard.

**Symptom.** A chart of 25,000 steps peaked at 0.048 where the history has 6.25.

**Cause.** `thin_history` kept each interval's first point.

**Fix.** It keeps the point with the highest loss.

**Test.** `JobHistoryTest.KeepsALossSpike`. It failed before the fix.

## The dashboard omitted curves silently

**Found by** the outside check of 0.2.0, in the dashboard.

**Symptom.** Curves on stopped workers appeared as "No values yet", and a comparison showed only the oldest job's metric.

**Cause.** An empty history was taken for a job without steps, and the comparison had one metric chart.

**Fix.** A chart names the curves that it lacks for a job with saved steps. A comparison has a chart for each selection metric.

**Test.** `test_curves_that_cannot_be_loaded_are_not_called_absent` and `test_a_comparison_has_a_chart_for_each_selection_metric`. Both failed before the fix.

## The overview lost jobs and kept stale selections

**Found by** the outside check of 0.2.0, in the dashboard.

**Symptom.** An old job vanished when it ended, a deleted job stayed selected, and the filter and the selection survived a sign-out.

**Cause.** Ended jobs came only from the 200 latest submissions, and nothing ever reset the page's state.

**Fix.** The page also fetches the jobs that it has seen unfinished. Only listed jobs count as selected, and signing out resets the state.

**Test.** `test_an_old_job_stays_listed_when_it_ends_and_leaves_the_selection_when_deleted` and `test_signing_out_clears_the_filter_and_the_selection`. Both failed before the fix.

## Jobs read and wrote outside `dataset_roots`

**Found by** the outside check of 0.2.0, in operations.

**Symptom.** `ROOT/absent/../link`, dataset files that are links, an archive directory that became a link, and a resumption below a removed root were all accepted.

**Cause.** Only the submission checked a location, and `weakly_canonical` resolves no link after an absent component.

**Fix.** Each assignment carries the leader's roots. A dataset file is checked by its open descriptor. An archive operation opens its directory, checks it and then goes through the descriptor, so a link that appears in between changes nothing. Checking the path before each operation was rejected for that race. The cost is one `readlink` per range read, which was not timed.

**Test.** `tests/e2e/access/test_dataset_roots.py`, which fails on 0.2.0.

## `/history` kept a gap after a piece's holder returned

**Found by** an independent test, as a lead.

**Symptom.** A chart that was first read while a history piece had no live holder lacked its steps until the next leader.

**Cause.** The leader cached the history as read up to the saved step.

**Fix.** It remembers the skipped pieces, and reads the history again once one has a holder.

**Test.** `test_the_history_has_no_gap_after_the_holder_of_a_piece_returns`.

## The history route gave a step another step's loss

**Found by** the outside check of 0.2.0, in jobs.

**Symptom.** 5 of 2,549 replies had an evaluated step with a later step's loss.

**Cause.** A report had the latest evaluation's metrics, but only the latest step's loss.

**Fix.** It also has the evaluated step's loss.

**Test.** `JobHistoryTest.AnEvaluatedStepBetweenTwoReportsHasItsOwnLoss`, which failed without the fix.

## Requests without bodies occupied every connection

**Found by** the outside check of 0.2.0, in operations.

**Symptom.** With 256 such requests, none of another user's was served.

**Cause.** The server protected a connection from eviction once its headers had arrived, but counted it for its token only after the body.

**Fix.** Only a running handler protects a connection. At the limit, the one that has waited longest for its client is closed.

**Test.** `test_requests_without_their_bodies_do_not_block_other_users` in `tests/e2e/access/test_api_limits.py`, which fails on 0.2.0.

## The job list had rows that its filter excludes

**Found by** an independent check of the record of requests.

**Cause.** The handler selects the jobs in one access to the leader's state, and formats them in later ones. A job may change in between.

**Fix.** The filter is applied again to each row, and `job_count` omits the rows that this drops.

**Test.** `test_rows_match_the_filter_and_the_count_while_jobs_change`.

## A paused follower executed abandoned requests

The outside check of 0.2.0 (storage) paused a follower during `user add`, `cancel` and `resume`. When it continued, the new token was revoked and the job cancelled again.

**Cause.** The client repeats a request elsewhere, and the leader could not tell the abandoned attempt from a new request.

**Fix.** The binary and the dashboard send `Halograph-Attempt: ID/NUMBER`. The leader stores the highest number of the latest 10,000 requests and refuses a lower one, on every route. That also covers a late `drain --undo` and a late submission of a deleted job. The Python package changes state only through the binary. A client that sends no such header, or gives up for good, is not protected.

**Test.** `test_abandoned_attempts_that_arrive_late_change_nothing` fails with 0.2.0.

## `resume` failed although it had resumed the job

The outside check of 0.2.0 (clients) dropped the reply, and the repetition got 409. `user remove` and `remove-machine` answered 404 in the same way.

**Cause.** Only submissions had a key.

**Fix.** The leader marks the [request's ID](#a-paused-follower-executed-abandoned-requests) as applied, in the same batch as the change, and answers a repetition without a second effect. A repeated `user add` issues a new token, since none is stored. A batch of over 100 writes or 512 KB is split, and a failover between its parts can lose the mark.

**Test.** `test_commands_succeed_if_their_first_reply_is_lost` and `test_repeated_cancellation_spares_a_resumed_job_also_under_a_new_leader` fail with 0.2.0.

## One user could hold every download lease

**Found by** the outside check of 0.2.0 (operations), as a lead from the code.

**Symptom.** After one user's 256 leases, or 4 leased steps of a job, other users got 503.

**Cause.** Both limits were shared.

**Fix.** A user may hold 64 leases, on 4 steps of a job. The cluster allows 1,024.

**Test.** `LeaderTest.LeasesOfOneUserDoNotBlockAnother`.

**Cost.** Each exporting user can keep 4 steps of a job on the disks.

## A cancelled job's progress mixed two steps

**Found by** the outside check of 0.2.0, in the dashboard.

**Symptom.** After `cancel --no-save`, step 1,551 stood beside the loss of step 158.

**Cause.** The end of a job replaced its whole summary with that of the checkpoint.

**Fix.** Only the fields that describe the saved model are replaced. Lowering the step instead would need a new generation, and would drop a failed job's last curve.

**Test.** `RunningJobTest.ACancelledJobHasTheLossOfItsReportedStep`. It failed before the fix.

## The remaining time ignored a slowdown

**Found by** the outside check of 0.2.0, in the dashboard.

**Symptom.** It stayed six times too low after a worker slowed down.

**Cause.** It used the median step of the whole generation.

**Fix.** It uses the median of the last five steps, and so varies more.

**Test.** `RunningJobTest.TheRemainingTimeFollowsTheRecentSteps`. It failed before the fix.

## A revoked token got 400

**Found by** the outside check of 0.2.0, in operations.

**Symptom.** An invalid body was judged before the token.

**Cause.** Handlers parsed the body before their first access to the state, which authorizes.

**Fix.** The router authorizes every request that has a body first.

**Test.** `test_a_revoked_token_gets_401_whatever_its_body` in `tests/e2e/access/test_api_limits.py`, which fails on 0.2.0.

## Signed URLs outlived their user

**Found by** the outside check of 0.2.0, in operations.

**Symptom.** A removed user could keep reading a piece by its URL.

**Cause.** A URL had no expiry, so that no clock mattered.

**Fix.** It expires after an hour. A client that is refused, as by a worker with a wrong clock, uses the leader's relay, which checks the token.

Connections between nodes still ignore certificate expiry. All certificates of a cluster expire together, and a rotation replaces their authority, so the check would refuse only current members.

**Test.** `test_a_signed_url_expires` in `tests/e2e/access/test_api_limits.py`, which fails on 0.2.0.
