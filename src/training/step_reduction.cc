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
  kRowNorms,
  kErrorsBeforeCorrection,
  kErrorsAfterCorrection,
  kPendingCheckpoints,
  kFirstDigestByte,
  // One curvature per exchange point, then the number of partitions with each max_staleness from 0 to the
  // bound.
  kFirstCurvature = kFirstDigestByte + kComparedDigestBytes,
};

float get_digest_byte(ByteView digest, size_t index) { return static_cast<uint8_t>(digest[index]); }

}  // namespace

StepReduction::StepReduction(size_t weight_count, const JobConfig& config)
    : weight_count_(weight_count),
      point_count_(config.layers - 1),
      statistics_offset_(weight_count + kFirstCurvature + point_count_ + config.staleness + 1),
      values_(statistics_offset_) {}

StepTotals StepReduction::reduce_share(const StepTotals& share, ByteView weights_digest,
                                       Transport& transport) {
  encode_share(share, weights_digest);
  all_reduce(transport, values_, TrafficClass::kAllReduce);
  return decode_totals(weights_digest, transport.get_partition_count());
}

void StepReduction::encode_share(const StepTotals& share, ByteView weights_digest) {
  const std::span<float> fields = get_fields();
  const std::span<float> staleness_counts = fields.subspan(kFirstCurvature + point_count_);
  std::ranges::copy(share.effects.curvatures, fields.begin() + kFirstCurvature);
  check_invariant(share.max_staleness < std::ssize(staleness_counts), "max_staleness <= staleness_bound");
  std::ranges::fill(staleness_counts, 0);
  staleness_counts[share.max_staleness] = 1;
  fields[kLoss] = static_cast<float>(share.loss);
  fields[kCheckpointRequests] = share.requests.checkpoint ? 1 : 0;
  fields[kRowNorms] = static_cast<float>(share.effects.cache_errors.rows);
  fields[kErrorsBeforeCorrection] = static_cast<float>(share.effects.cache_errors.errors_before_correction);
  fields[kErrorsAfterCorrection] = static_cast<float>(share.effects.cache_errors.errors_after_correction);
  fields[kPendingCheckpoints] = share.requests.checkpoint_pending ? 1 : 0;
  for (size_t index = 0; index < kComparedDigestBytes; ++index) {
    fields[kFirstDigestByte + index] = get_digest_byte(weights_digest, index);
  }
}

StepTotals StepReduction::decode_totals(ByteView weights_digest, uint32_t partition_count) {
  const std::span<const float> fields = get_fields();
  for (size_t index = 0; index < kComparedDigestBytes; ++index) {
    if (fields[kFirstDigestByte + index] != get_digest_byte(weights_digest, index) * partition_count) {
      throw_error(ErrorCode::kInternal,
                  "this partition has weights_digest={}, which another partition does not",
                  encode_hex(weights_digest));
    }
  }
  const std::span<const float> staleness_counts = fields.subspan(kFirstCurvature + point_count_);
  StepTotals totals = {
      .loss = fields[kLoss],
      .max_staleness = std::ssize(staleness_counts) - 1,
      .requests = {fields[kCheckpointRequests] > 0, fields[kPendingCheckpoints] > 0},
      .effects = {{fields[kRowNorms], fields[kErrorsBeforeCorrection], fields[kErrorsAfterCorrection]}}};
  while (totals.max_staleness > 0 && staleness_counts[totals.max_staleness] == 0) {
    --totals.max_staleness;
  }
  for (const float curvature : fields.subspan(kFirstCurvature, point_count_)) {
    totals.effects.curvatures.push_back(curvature);
  }
  return totals;
}

}  // namespace halograph
