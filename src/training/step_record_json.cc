#include "training/step_record_json.h"

#include <bit>
#include <nlohmann/json.hpp>

#include "common/bytes.h"
#include "common/checksum.h"
#include "common/ids.h"
#include "model/metrics.h"

namespace halograph {
namespace {

// Only steps that ran under the quorum of releases 0.2.0 and 0.3.0 have these keys.
void add_participation(const proto::StepRecord& record, nlohmann::ordered_json& line) {
  if (record.late_share() > 0) {
    line["is_loss_estimated"] = true;
  }
  for (ByteReader reader(record.participation(), "participation record"); reader.get_remaining_size() > 0;) {
    const uint64_t partition = reader.read_varint();
    nlohmann::ordered_json passes = nlohmann::ordered_json::array();
    for (const uint64_t pass_count = reader.read_varint() / 2; passes.size() < pass_count;) {
      const Step version = record.step() - 1 - reader.read_value<uint8_t>();
      std::vector<int> phases;
      for (uint64_t bits = reader.read_varint(); bits != 0; bits &= bits - 1) {
        phases.push_back(std::countr_zero(bits));
      }
      passes.push_back({{"version", version}, {"phases", phases}});
    }
    line["participation"].push_back({{"partition", partition}, {"passes", std::move(passes)}});
  }
}

}  // namespace

nlohmann::ordered_json format_correction_statistics(const proto::CorrectionStatistics& statistics) {
  return {{"embedding_error", statistics.embedding_error()},
          {"gradient_error", statistics.gradient_error()},
          {"embedding_bits_per_value", statistics.embedding_bits_per_value()},
          {"gradient_bits_per_value", statistics.gradient_bits_per_value()}};
}

nlohmann::ordered_json format_step_record(const proto::StepRecord& record) {
  nlohmann::ordered_json line = {{"step", record.step()},
                                 {"generation", record.generation()},
                                 {"loss", record.loss()},
                                 {"max_staleness", record.max_staleness()},
                                 {"exchange_mode", record.is_fresh() ? "fresh" : "stale"},
                                 {"weights_digest", encode_hex(record.weights_digest())}};
  if (record.has_correction()) {
    line.update(format_correction_statistics(record.correction()));
  } else if (!record.is_fresh()) {
    line["cache_error_before_correction"] = record.cache_error_before_correction();
    line["cache_error_after_correction"] = record.cache_error_after_correction();
  }
  if (!record.guard_decision().empty()) {
    line["guard_decision"] = record.guard_decision();
  }
  if (record.rate_reduction() > 0) {
    line["learning_rate_factor"] = 1 - record.rate_reduction();
  }
  line.update(Metrics(record.metrics().begin(), record.metrics().end()));
  if (record.partition_count() > 0) {
    line["partition_map"] = {{"partition_count", record.partition_count()},
                             {"shard_partitions", record.shard_partitions()}};
  }
  add_participation(record, line);
  return line;
}

}  // namespace halograph
