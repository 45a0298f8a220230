#include "tests/simulation/staleness_checker.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "tests/simulation/outcome.h"

namespace halograph::simulation {

void StalenessChecker::check_corrections(const std::string& job_id, Step first_step,
                                         const nlohmann::json& record) {
  const Generation generation = record.at("generation");
  const PartitionId partition = record.at("partition");
  const PartitionId peer = record.at("peer");
  const Step version = record.at("version");
  const std::string bitmap = record.at("corrected_rows");
  const std::string contents =
      record.at("channel").dump() + record.at("is_keyframe").dump() + bitmap + record.at("checksum").dump();
  if (record.at("event") == "send_corrections") {
    sent_checksums_[{job_id, generation, partition, peer, version}].insert(contents);
    return;
  }
  if (!sent_checksums_[{job_id, generation, peer, partition, version}].contains(contents)) {
    report_violation("staleness", "a received frame was never sent: {}", record.dump());
  }
  CorrectedRows& rows = corrected_rows_[{job_id, generation, peer, partition, record.at("channel")}];
  // A generation's number may recur.
  if (version == first_step) {
    rows.versions.clear();
  }
  rows.frame_version = version;
  rows.versions.resize(record.at("row_count"), first_step - 1);
  const bool is_keyframe = record.at("is_keyframe");
  for (size_t row = 0; row < rows.versions.size(); ++row) {
    if (is_keyframe || (std::stoi(bitmap.substr(row / 8 * 2, 2), nullptr, 16) >> row % 8 & 1) != 0) {
      rows.versions[row] = version;
    }
  }
}

void StalenessChecker::check_corrected_use(const std::string& job_id, int64_t staleness_bound,
                                           Step first_step, const nlohmann::json& record) {
  const Step step = record.at("step");
  for (const auto& [peer, value] : record.at("oldest_versions").items()) {
    const Step version = value;
    if (version < step - staleness_bound || version > step) {
      report_violation("staleness", "version={} is outside staleness={}: {}", version, staleness_bound,
                       record.dump());
    }
    const CorrectedRows& rows = corrected_rows_[{job_id, record.at("generation"), std::stoul(peer),
                                                 record.at("partition"), record.at("channel")}];
    if (rows.frame_version != step || std::max(version, first_step - 1) != std::ranges::min(rows.versions)) {
      report_violation("staleness", "the frames of peer {} do not imply version={}: {}", peer, version,
                       record.dump());
    }
    if (version < step) {
      record_event(version < first_step ? "corrected row read from a checkpoint"
                                        : "corrected row read from the cache");
    }
  }
}

void StalenessChecker::check_trace_line(const std::string& job_id, int64_t staleness_bound, Step first_step,
                                        std::string_view line) {
  const auto record = nlohmann::json::parse(line);
  if (record.contains("corrected_rows")) {
    return check_corrections(job_id, first_step, record);
  }
  if (record.at("event") == "use_corrected") {
    return check_corrected_use(job_id, staleness_bound, first_step, record);
  }
  const Generation generation = record.at("generation");
  const PartitionId partition = record.at("partition");
  if (record.at("event") == "send") {
    sent_checksums_[{job_id, generation, partition, record.at("peer"), record.at("version")}].insert(
        record.at("checksum").get<std::string>());
    return;
  }
  if (record.at("event") == "receive") {
    const FrameId frame{job_id, generation, record.at("peer"), partition, record.at("version")};
    if (!sent_checksums_[frame].contains(record.at("checksum"))) {
      report_violation("staleness", "a received frame was never sent: {}", line);
    }
    for (const auto& channel : record.at("channels")) {
      for (const auto& phase : record.at("phases")) {
        received_rows_.emplace(frame, channel, phase);
      }
    }
    return;
  }
  const Step step = record.at("step");
  for (const auto& [peer, versions] : record.at("versions").items()) {
    for (size_t phase = 0; phase < versions.size(); ++phase) {
      if (versions[phase].is_null()) {
        continue;
      }
      const Step version = versions[phase];
      if (version < step - staleness_bound || version > step) {
        report_violation("staleness", "version={} is outside staleness={}: {}", version, staleness_bound,
                         line);
      }
      const FrameId frame{job_id, generation, std::stoul(peer), partition, version};
      if (version >= first_step && !received_rows_.contains({frame, record.at("channel"), phase})) {
        report_violation("staleness", "version={} of peer {} was never received: {}", version, peer, line);
      }
      if (step - version == staleness_bound && staleness_bound > 0) {
        record_event("row used at the bound");
      }
    }
  }
}

}  // namespace halograph::simulation
