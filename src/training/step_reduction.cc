#include "training/step_reduction.h"

#include <algorithm>

#include "collective/all_reduce.h"
#include "common/checksum.h"

namespace halograph {
namespace {

// Sums of bytes are exact in fp32 for up to 65,793 partitions.
constexpr size_t kComparedDigestBytes = 8;

// The values that follow the gradient.
enum FieldIndex : size_t {
  kLoss,
  kCheckpointRequests,
  kPendingCheckpoints,
  kRowNorms,
  kErrorsBeforeCorrection,
  kErrorsAfterCorrection,
  kFirstDigestByte,
  // One curvature per exchange point, then the number of partitions with each max_staleness from 0 to the
  // bound.
  kFirstCurvature = kFirstDigestByte + kComparedDigestBytes,
};

}  // namespace

StepReduction::StepReduction(size_t weight_count, const JobConfig& config)
    : weight_count_(weight_count),
      point_count_(config.layers - 1),
      statistics_offset_(weight_count + kFirstCurvature + point_count_ + config.staleness + 1),
      values_(statistics_offset_) {}

StepTotals StepReduction::reduce_step(Transport& transport, const StepTotals& share,
                                      ByteView weights_digest) {
  const std::span<float> fields = std::span(values_).first(statistics_offset_).subspan(weight_count_);
  const std::span<float> staleness_counts = fields.subspan(kFirstCurvature + point_count_);
  const std::span<float> curvatures = fields.subspan(kFirstCurvature, point_count_);
  std::ranges::copy(share.effects.curvatures, curvatures.begin());
  check_invariant(share.max_staleness < std::ssize(staleness_counts), "max_staleness <= staleness_bound");
  std::ranges::fill(staleness_counts, 0);
  staleness_counts[share.max_staleness] = 1;
  fields[kLoss] = static_cast<float>(share.loss);
  fields[kCheckpointRequests] = share.requests.checkpoint ? 1 : 0;
  fields[kPendingCheckpoints] = share.requests.checkpoint_pending ? 1 : 0;
  fields[kRowNorms] = static_cast<float>(share.effects.cache_errors.rows);
  fields[kErrorsBeforeCorrection] = static_cast<float>(share.effects.cache_errors.errors_before_correction);
  fields[kErrorsAfterCorrection] = static_cast<float>(share.effects.cache_errors.errors_after_correction);
  const auto get_digest_byte = [&](size_t index) -> float {
    return static_cast<uint8_t>(weights_digest[index]);
  };
  for (size_t index = 0; index < kComparedDigestBytes; ++index) {
    fields[kFirstDigestByte + index] = get_digest_byte(index);
  }

  all_reduce(transport, values_, TrafficClass::kAllReduce);

  for (size_t index = 0; index < kComparedDigestBytes; ++index) {
    if (fields[kFirstDigestByte + index] != get_digest_byte(index) * transport.get_partition_count()) {
      throw_error(ErrorCode::kInternal,
                  "partition={} has weights_digest={}, which another partition does not",
                  transport.get_partition(), encode_hex(weights_digest));
    }
  }
  int64_t max_staleness = std::ssize(staleness_counts) - 1;
  while (max_staleness > 0 && staleness_counts[max_staleness] == 0) {
    --max_staleness;
  }
  return {.loss = fields[kLoss],
          .max_staleness = max_staleness,
          .requests = {fields[kCheckpointRequests] > 0, fields[kPendingCheckpoints] > 0},
          .effects = {{fields[kRowNorms], fields[kErrorsBeforeCorrection], fields[kErrorsAfterCorrection]},
                      {curvatures.begin(), curvatures.end()}}};
}

}  // namespace halograph
