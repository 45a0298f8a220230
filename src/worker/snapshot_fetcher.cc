#include "worker/snapshot_fetcher.h"

#include <algorithm>
#include <set>

#include "checkpoint/manifest.h"
#include "common/pages.h"

namespace halograph {
namespace {

constexpr std::chrono::milliseconds kRetryDelay{100};

}  // namespace

SnapshotFetcher::SnapshotFetcher(const WorkerEnvironment& environment, ReplicaStore& store,
                                 const RunState& run, Duration failure_timeout)
    : runtime_(environment.runtime),
      store_(store),
      run_(run),
      failure_timeout_(failure_timeout),
      client_(environment.network, environment.runtime, failure_timeout / 4) {
  if (run.get_assignment().has_restore_manifest()) {
    thread_ = runtime_.start_thread("restore", [this] {
      try {
        fetch_snapshot();
      } catch (...) {
        exception_ = std::current_exception();
      }
    });
  }
}

SnapshotFetcher::~SnapshotFetcher() { is_cancelled_ = true; }

Snapshot SnapshotFetcher::wait_for_snapshot() {
  thread_.reset();
  if (exception_) {
    std::rethrow_exception(exception_);
  }
  return std::move(snapshot_);
}

void SnapshotFetcher::fetch_snapshot() {
  const proto::Assignment& assignment = run_.get_assignment();
  const proto::Manifest& manifest = assignment.restore_manifest();
  validate_manifest(manifest, "restore_manifest");
  snapshot_.step = manifest.step();
  snapshot_.model_state = fetch_payload(*find_piece(manifest, kModelPieceName));
  const proto::Piece* cache = find_piece(manifest, get_cache_piece_name(assignment.partition()));
  if (cache != nullptr && assignment.restores_same_partition_map()) {
    snapshot_.cache_state = fetch_payload(*cache);
  }
}

Bytes SnapshotFetcher::fetch_payload(const proto::Piece& piece) {
  const std::string& job_id = run_.get_assignment().job_id();
  std::string last_error;
  try {
    return store_.read_payload(job_id, piece);
  } catch (const Error& error) {
    last_error = error.what();
  }
  const auto get_priority = [&] {
    throw_if_cancelled();
    return TransferPriority::kUrgent;
  };
  std::vector<proto::Member> holders = get_holders(piece);
  // The links to the holders may be new, and a failed run counts against this worker.
  const Duration timeout = 2 * failure_timeout_;
  Instant deadline = runtime_.get_time() + timeout;
  // Each attempt continues the file, from any holder.
  Bytes file;
  std::set<std::string> source_names;
  while (!holders.empty() && runtime_.get_time() < deadline) {
    for (auto holder = holders.begin(); holder != holders.end();) {
      try {
        client_.stream_range({holder->address(), job_id, piece, get_priority}, file.size(),
                             piece.byte_count(), [&](ByteView chunk) {
                               // The first response confirms the piece's size, so only now is it safe to
                               // allocate.
                               reserve_large_bytes(file, piece.byte_count());
                               file.append(chunk);
                               source_names.insert(holder->worker());
                               deadline = runtime_.get_time() + timeout;
                             });
        return decode_piece(piece, std::exchange(file, {}));
      } catch (const Error& error) {
        throw_if_cancelled();
        if (error.get_code() == ErrorCode::kConflict) {
          throw;
        }
        last_error = error.what();
        // A wrong checksum identifies the damaged replica only if all bytes came from one holder.
        const bool is_lost =
            error.get_code() == ErrorCode::kNotFound ||
            (error.get_code() == ErrorCode::kCorruption && std::exchange(source_names, {}).size() <= 1);
        holder = is_lost ? holders.erase(holder) : holder + 1;
      }
    }
    runtime_.sleep_for(kRetryDelay);
  }
  const std::string message =
      fmt::format("restore piece {} of step {}: no worker delivered it; the last error was: {}", piece.name(),
                  piece.step(), last_error);
  if (is_cache_piece(piece)) {
    throw UndeliveredCacheError(message);
  }
  throw Error(ErrorCode::kUnavailable, message);
}

// Listed replicas come first. The rotation spreads the readers of the model over its holders.
std::vector<proto::Member> SnapshotFetcher::get_holders(const proto::Piece& piece) const {
  const proto::Assignment& assignment = run_.get_assignment();
  std::vector<proto::Member> holders(assignment.replica_holders().begin(),
                                     assignment.replica_holders().end());
  if (!holders.empty()) {
    std::ranges::rotate(holders, holders.begin() + assignment.partition() % holders.size());
  }
  std::ranges::stable_partition(holders, [&](const proto::Member& holder) {
    return std::ranges::count(piece.replicas(), holder.worker(), &proto::Replica::worker) > 0;
  });
  return holders;
}

void SnapshotFetcher::throw_if_cancelled() const {
  run_.throw_if_aborted();
  if (is_cancelled_) {
    throw_error(ErrorCode::kAborted, "the restore was cancelled");
  }
}

}  // namespace halograph
