#include "coordinator/leader/data_availability.h"

#include <fmt/format.h>

#include <array>
#include <span>

#include "coordinator/leader/replica_status.h"
#include "coordinator/policy/replica_policy.h"

namespace halograph {
namespace {

std::string format_worker_names(std::span<const std::string> names) {
  const size_t listed_count = std::min(names.size(), kIrreplaceablePolicy.machine_count);
  return fmt::format(
      "{}{}", fmt::join(names.first(listed_count), ", "),
      names.size() > listed_count ? fmt::format(" and {} more", names.size() - listed_count) : "");
}

std::vector<std::string> list_absent_workers(const ClusterState& state) {
  std::vector<std::string> names;
  for (const auto& [name, worker] : state.workers) {
    if (worker.status != WorkerStatus::kLive) {
      names.push_back(name);
    }
  }
  return names;
}

std::string_view describe_alternative(const proto::Piece& piece) {
  if (piece.name() == kModelPieceName) {
    return "without its weights, the job continues only from an export or archive, with submit --resume-from";
  }
  if (is_embeddings_piece(piece)) {
    return "without its node embeddings, the job continues only from an export or archive, with submit "
           "--resume-from";
  }
  if (is_history_piece(piece)) {
    return "export --recent-history omits the history pieces";
  }
  return is_cache_piece(piece) ? "a resumption rebuilds the caches"
                               : "export computes the per-node results again";
}

}  // namespace

std::string_view get_data_state_name(DataState state) {
  constexpr std::array<std::string_view, 4> kNames = {"available", "incomplete", "unavailable", "lost"};
  return kNames.at(static_cast<size_t>(state));
}

DataAvailability compute_piece_availability(const ClusterState& state, const Job& job,
                                            const proto::Piece& piece) {
  if (!state.replicas.get_piece_holders(job.record.job_id(), piece).empty()) {
    return {};
  }
  const auto make_availability = [&](DataState data_state, std::string_view cause) {
    return DataAvailability{data_state,
                            fmt::format("piece {} of step {} is {}: {}; {}", piece.name(), piece.step(),
                                        get_data_state_name(data_state), cause, describe_alternative(piece))};
  };
  if (const std::vector<std::string> names = list_awaited_holders(state, job, piece); !names.empty()) {
    return make_availability(DataState::kUnavailable,
                             fmt::format("no live worker holds it; start or repair one of the workers {}",
                                         format_worker_names(names)));
  }
  // A holder leaves the replica list once it is down and enough others are live, but it keeps its file.
  if (const std::vector<std::string> names = list_absent_workers(state);
      !names.empty() && (!is_recomputable_piece(piece) || piece.replicas().empty())) {
    return make_availability(
        DataState::kUnavailable,
        fmt::format("no live worker holds it, and only the workers {} may have a replica; start "
                    "them, or give them up with remove-machine",
                    format_worker_names(names)));
  }
  return make_availability(DataState::kLost, "its holders were removed, or have returned without it");
}

bool has_live_parameters(const ClusterState& state, const Job& job, const proto::Manifest& manifest) {
  return std::ranges::none_of(manifest.pieces(), [&](const proto::Piece& piece) {
    return is_parameter_piece(piece) && state.replicas.get_piece_holders(job.record.job_id(), piece).empty();
  });
}

DataAvailability compute_job_availability(const ClusterState& state, const Job& job) {
  const proto::Manifest* manifest = get_saved_manifest(job);
  if (manifest == nullptr || !may_be_under_replicated(state, job.record.job_id())) {
    return {};
  }
  DataAvailability availability;
  for (const proto::Piece& piece : manifest->pieces()) {
    if (!state.replicas.get_piece_holders(job.record.job_id(), piece).empty()) {
      continue;
    }
    if (is_parameter_piece(piece)) {
      return compute_piece_availability(state, job, piece);
    }
    // A lost history piece matters more than one that can be recomputed.
    if (availability.error.empty() || is_history_piece(piece)) {
      availability = {DataState::kIncomplete, compute_piece_availability(state, job, piece).error};
    }
  }
  return availability;
}

}  // namespace halograph
