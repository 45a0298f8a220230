#include "training/step_reduction.h"

#include <algorithm>

#include "common/checksum.h"

namespace halograph {
namespace {

// Sums of bytes are exact in fp32 for up to 65,793 partitions.
constexpr size_t kComparedDigestBytes = 8;

// The values that follow the gradient. A late partition's loss is predicted, and its other fields count in
// the update that its pass joins.
enum FieldIndex : size_t {
  kSettledLoss,  // the same value, but settled like the gradient
  kLoss,
  kCheckpointRequests,
  kRowNorms,
  kErrorsBeforeCorrection,
  kErrorsAfterCorrection,
  kPredictionError,
  kCurvatureShares,  // the number of passes that measured a curvature
  // One curvature per exchange point, then the number of partitions with each max_staleness from 0 to the
  // bound.
  kFirstCurvature,
};

// The values after those. They come from the partitions on time only.
enum CurrentFieldIndex : size_t {
  kPendingCheckpoints,
  kFirstDigestByte,
  kCurrentFieldCount = kFirstDigestByte + kComparedDigestBytes,
};

float get_digest_byte(ByteView digest, size_t index) { return static_cast<uint8_t>(digest[index]); }

}  // namespace

StepReduction::StepReduction(size_t weight_count, const JobConfig& config, uint32_t partition_count)
    : weight_count_(weight_count),
      point_count_(config.layers - 1),
      partition_count_(partition_count),
      statistics_offset_(weight_count + kFirstCurvature + point_count_ + config.staleness + 1 +
                         kCurrentFieldCount),
      values_(statistics_offset_) {}

ValueSegments StepReduction::get_segments() const {
  return {weight_count_ + kLoss, weight_count_ + kLoss + 1, statistics_offset_ - kCurrentFieldCount};
}

std::span<const float> StepReduction::encode_share(const StepTotals& share, ByteView weights_digest) {
  const std::span<float> fields = get_fields();
  const std::span<float> staleness_counts = fields.subspan(kFirstCurvature + point_count_);
  std::ranges::copy(share.effects.curvatures, fields.begin() + kFirstCurvature);
  check_invariant(share.max_staleness < std::ssize(staleness_counts), "max_staleness <= staleness_bound");
  std::ranges::fill(staleness_counts, 0);
  staleness_counts[share.max_staleness] = 1;
  fields[kLoss] = static_cast<float>(share.loss);
  fields[kSettledLoss] = fields[kLoss];
  fields[kCheckpointRequests] = share.requests.checkpoint ? 1 : 0;
  fields[kRowNorms] = static_cast<float>(share.effects.cache_errors.rows);
  fields[kErrorsBeforeCorrection] = static_cast<float>(share.effects.cache_errors.errors_before_correction);
  fields[kErrorsAfterCorrection] = static_cast<float>(share.effects.cache_errors.errors_after_correction);
  fields[kPredictionError] = static_cast<float>(share.prediction_error);
  fields[kCurvatureShares] =
      std::ranges::any_of(share.effects.curvatures, [](double value) { return value != 0; }) ? 1 : 0;
  const std::span<float> current_fields = get_current_fields();
  current_fields[kPendingCheckpoints] = share.requests.checkpoint_pending ? 1 : 0;
  for (size_t index = 0; index < kComparedDigestBytes; ++index) {
    current_fields[kFirstDigestByte + index] = get_digest_byte(weights_digest, index);
  }
  return values_;
}

StepTotals StepReduction::decode_totals(ReducedUpdate update, ByteView weights_digest) {
  values_ = std::move(update.sums);
  const std::span<const float> current_fields = get_current_fields();
  const size_t current_count = partition_count_ - update.participation.late_partitions.size();
  for (size_t index = 0; index < kComparedDigestBytes; ++index) {
    if (current_fields[kFirstDigestByte + index] != get_digest_byte(weights_digest, index) * current_count) {
      throw_error(ErrorCode::kInternal,
                  "this partition has weights_digest={}, which another partition does not",
                  encode_hex(weights_digest));
    }
  }
  const std::span<const float> fields = get_fields();
  const std::span<const float> staleness_counts = fields.subspan(kFirstCurvature + point_count_);
  StepTotals totals = {
      .loss = fields[kLoss],
      .max_staleness = std::ssize(staleness_counts) - 1,
      .requests = {fields[kCheckpointRequests] > 0, current_fields[kPendingCheckpoints] > 0},
      .effects = {{fields[kRowNorms], fields[kErrorsBeforeCorrection], fields[kErrorsAfterCorrection]}}};
  totals.prediction_error = fields[kPredictionError];
  totals.loss_settlement = fields[kSettledLoss] - fields[kLoss];
  while (totals.max_staleness > 0 && staleness_counts[totals.max_staleness] == 0) {
    --totals.max_staleness;
  }
  // A partition that is late or sends early measures no curvature, so the others stand for it.
  const double extrapolation = update.participation.record.empty()
                                   ? 1
                                   : partition_count_ / std::max<double>(fields[kCurvatureShares], 1);
  for (const float curvature : fields.subspan(kFirstCurvature, point_count_)) {
    totals.effects.curvatures.push_back(extrapolation * curvature);
  }
  return totals;
}

}  // namespace halograph
