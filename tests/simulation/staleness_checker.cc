#include "tests/simulation/staleness_checker.h"

#include <nlohmann/json.hpp>

#include "tests/simulation/outcome.h"

namespace halograph::simulation {

void StalenessChecker::check_trace_line(const std::string& job_id, int64_t staleness_bound, Step first_step,
                                        std::string_view line) {
  const auto record = nlohmann::json::parse(line);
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
