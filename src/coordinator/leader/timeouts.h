// Every timeout of the leader. docs/design/scheduling.md describes their effects.
#pragma once

#include <algorithm>

#include "common/runtime.h"

namespace halograph {

// Initialize only `failure`. The comments give the values for its default.
struct Timeouts {
  // 10 s: the cluster's failure timeout, after which a silent worker is lost and a transfer is overdue.
  Duration failure;

  // 0.1 s between periodic checks, and before the second probe of a disconnected worker.
  Duration check_interval = std::min<Duration>(std::chrono::milliseconds(100), failure / 25);
  // 0.5 s for all workers to report a common event: a SIGTERM, a failed run or a new leader.
  Duration common_event = failure / 20;
  // 0.8 s between the directives to a worker. Input that is delayed for longer is late.
  Duration keep_alive = failure / 12;
  // 1.7 s, for which a holder's confirmation of a replica justifies the deletion of another.
  Duration verification = failure / 6;
  // 2.5 s, within which a running worker reports, or reconnects.
  Duration report = failure / 4;
  // 3 s: the shortest wait for a worker, which a pause of 2 s and a heartbeat interval must not reach.
  Duration min_wait = std::clamp<Duration>(std::chrono::seconds(3), failure * 3 / 10, failure);
  // 5 s: the first backoff of a job that keeps failing.
  Duration min_job_backoff = failure / 2;
  // 10 s for a holder to store a part of the metadata. A lower failure timeout makes no sync faster.
  Duration metadata_part = std::max<Duration>(std::chrono::seconds(10), failure);
  // 20 s for a directive. The retransmission interval doubles, so a cut delays it by up to twice its
  // duration.
  Duration delivery = 2 * failure;
  // 30 s: the longest wait for a worker, a replica or a checkpoint, and between attempts at a move.
  Duration grace_period = 3 * failure;
  // 40 s for evidence that may be slow: a link's opening, or the error of a blocked read.
  Duration slow_evidence = 4 * failure;
  // 1 minute: a download's lease, and the interval between checks for expired uploads.
  Duration lease = 6 * failure;
  // 2 minutes, for which links that keep opening can hide a silent one.
  Duration link_opening = 12 * failure;
  // 5 minutes for the checkpoint of a cancelled job.
  Duration cancellation = 30 * failure;
  // 10 minutes, after which lost workers, faults and moves are forgotten.
  Duration expiry = 60 * failure;
  // 43 minutes: the longest backoff of an exclusion, an optional move and a stall's events.
  Duration max_backoff = 256 * failure;
  // 23 hours: the longest backoff of a job whose workers keep crashing.
  Duration max_crash_backoff = 8192 * failure;

  // A leader that hands over its term does not campaign for this long.
  static constexpr Duration kHandover = std::chrono::seconds(2);
  // Per worker, between optional changes of the metadata's holders, since every worker syncs each new list.
  static constexpr Duration kHolderChangeInterval = std::chrono::milliseconds(10);
  // Of an upload without a request.
  static constexpr Duration kUploadExpiry = std::chrono::hours(1);
};

}  // namespace halograph
