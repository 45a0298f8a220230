#include "worker/snapshot_fetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "checkpoint/cache_segments.h"
#include "checkpoint/manifest.h"
#include "common/concurrent_tasks.h"
#include "common/pages.h"
#include "training/job_map.h"

namespace halograph {
namespace {

constexpr std::chrono::milliseconds kRetryDelay{100};
constexpr size_t kLocalReaderCount = 4;

}  // namespace

SnapshotFetcher::SnapshotFetcher(const WorkerEnvironment& environment, ReplicaStore& store,
                                 const RunState& run, Duration failure_timeout)
    : runtime_(environment.runtime),
      store_(store),
      run_(run),
      failure_timeout_(failure_timeout),
      client_(environment.network, environment.runtime, failure_timeout / 4,
              /*max_idle_time=*/failure_timeout) {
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
  snapshot_.model_state = fetch_payloads({find_piece(manifest, kModelPieceName)});
  // The leader has given each of these pieces to one partition.
  for (const proto::Piece& piece : manifest.pieces()) {
    if (is_embeddings_piece(piece)) {
      snapshot_.node_embeddings.push_back(fetch_payloads({&piece}));
    }
  }
  if (assignment.restores_same_partition_map()) {
    const Instant start_time = runtime_.get_time();
    size_t byte_count = 0;
    for (const BlockId block :
         get_partition_blocks(decode_partition_map(assignment.partition_map()), assignment.partition())) {
      byte_count +=
          snapshot_.cache_states.emplace_back(fetch_payloads(find_cache_pieces(manifest, block))).size();
    }
    spdlog::info("job {}: reading {} bytes of caches took {:.3f} s", assignment.job_id(), byte_count,
                 convert_to_seconds(runtime_.get_time() - start_time));
  }
}

Bytes SnapshotFetcher::fetch_payloads(const std::vector<const proto::Piece*>& pieces) {
  // The indices of the pieces by their source: a worker, or one of the local readers.
  std::map<std::pair<std::string, size_t>, std::vector<size_t>> streams;
  std::vector<uint64_t> offsets = {0};
  for (size_t index = 0; index < pieces.size(); ++index) {
    const proto::Piece& piece = *pieces[index];
    const std::vector<proto::Member> holders = get_holders(piece);
    const bool is_local = holders.empty() || store_.has_piece(run_.get_assignment().job_id(), piece);
    streams[{is_local ? "" : holders.front().worker(), is_local ? index % kLocalReaderCount : 0}].push_back(
        index);
    offsets.push_back(offsets.back() + get_payload_size(piece));
  }
  std::mutex mutex;
  Bytes payloads;
  const auto get_buffer = [&](size_t index) {
    const std::lock_guard lock(mutex);
    if (payloads.empty()) {
      reserve_large_bytes(payloads, offsets.back());
      payloads.resize(offsets.back());
    }
    return std::span(payloads).subspan(offsets[index], offsets[index + 1] - offsets[index]);
  };
  run_concurrent_tasks(runtime_, "restore", streams.size(), [&](size_t stream) {
    try {
      for (const size_t index : std::next(streams.begin(), static_cast<ptrdiff_t>(stream))->second) {
        fetch_payload(*pieces[index], [&] { return get_buffer(index); });
      }
    } catch (...) {
      is_cancelled_ = true;
      throw;
    }
  });
  return payloads;
}

void SnapshotFetcher::fetch_payload(const proto::Piece& piece, const GetBuffer& get_buffer) {
  const std::string& job_id = run_.get_assignment().job_id();
  std::string last_error;
  try {
    store_.read_payload(job_id, piece, get_buffer, [&] { throw_if_cancelled(); });
    return;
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
  std::optional<PieceDecoder> decoder;
  std::set<std::string> source_names;
  while (!holders.empty() && runtime_.get_time() < deadline) {
    for (auto holder = holders.begin(); holder != holders.end();) {
      const auto consume_chunk = [&](ByteView chunk) {
        if (!decoder) {
          decoder.emplace(piece, get_buffer());
        }
        decoder->append_bytes(chunk);
        source_names.insert(holder->worker());
        deadline = runtime_.get_time() + timeout;
      };
      try {
        client_.stream_range({holder->address(), job_id, piece, get_priority},
                             decoder ? decoder->get_offset() : 0, piece.byte_count(), consume_chunk);
        std::exchange(decoder, std::nullopt).value().verify_file();
        return;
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
  run_.record_restore_activity();
  run_.throw_if_aborted();
  if (is_cancelled_) {
    throw_error(ErrorCode::kAborted, "the restore was cancelled");
  }
}

}  // namespace halograph
