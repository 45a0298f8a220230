#include "training/step_reduction.h"

#include <algorithm>

#include "common/checksum.h"

namespace halograph {
namespace {

// Sums of bytes are exact for any number of blocks.
constexpr size_t kComparedDigestBytes = 8;

constexpr size_t kCorrectionFieldCount = 3;

// The values that follow the gradient.
enum FieldIndex : size_t {
  kLoss,
  kCheckpointRequests,
  kRowNorms,
  kErrorsBeforeCorrection,
  kErrorsAfterCorrection,
  kPendingCheckpoints,
  kEmbeddingCorrections,
  kGradientCorrections = kEmbeddingCorrections + kCorrectionFieldCount,
  kFirstDigestByte = kGradientCorrections + kCorrectionFieldCount,
  // One curvature per exchange point, then the number of blocks with each max_staleness from 0 to the
  // bound.
  kFirstCurvature = kFirstDigestByte + kComparedDigestBytes,
};

float get_digest_byte(ByteView digest, size_t index) { return static_cast<uint8_t>(digest[index]); }

void encode_corrections(const CorrectionSums& sums, std::span<float> fields) {
  fields[0] = static_cast<float>(sums.value_count);
  fields[1] = static_cast<float>(sums.bit_count);
  fields[2] = static_cast<float>(sums.squared_errors);
}

CorrectionSums decode_corrections(std::span<const float> fields) { return {fields[0], fields[1], fields[2]}; }

}  // namespace

StepReduction::StepReduction(size_t weight_count, const JobConfig& config, uint32_t block_count)
    : weight_count_(weight_count),
      point_count_(config.layers - 1),
      statistics_offset_(weight_count + kFirstCurvature + point_count_ + config.staleness + 1),
      block_count_(block_count),
      sum_(block_count) {}

void StepReduction::start_step(size_t local_block_count, size_t statistic_count, const StepRequests& requests,
                               const Transport& transport) {
  statistic_count_ = statistic_count;
  requests_ = requests;
  partition_ = transport.get_partition();
  const size_t value_count = statistics_offset_ + statistic_count +
                             requests.partition_values.size() * transport.get_partition_count();
  sum_.reset_sums(value_count);
  shares_.resize(local_block_count);
  for (std::vector<float>& share : shares_) {
    share.resize(value_count);
  }
}

StepTotals StepReduction::reduce_shares(ByteView weights_digest, Transport& transport,
                                        std::span<const PartitionId> slow_partitions) {
  sum_.reduce_sums(transport, shares_.front(), TrafficClass::kAllReduce, slow_partitions);
  return decode_totals(weights_digest);
}

void StepReduction::add_share(size_t block_index, const StepTotals& share, ByteView weights_digest) {
  const std::span<float> fields = get_fields(block_index);
  const std::span<float> staleness_counts = fields.subspan(kFirstCurvature + point_count_);
  std::ranges::copy(share.effects.curvatures, fields.begin() + kFirstCurvature);
  check_invariant(share.max_staleness < std::ssize(staleness_counts), "max_staleness <= staleness_bound");
  std::ranges::fill(staleness_counts, 0);
  staleness_counts[share.max_staleness] = 1;
  fields[kLoss] = static_cast<float>(share.loss);
  fields[kCheckpointRequests] = requests_.checkpoint ? 1 : 0;
  fields[kRowNorms] = static_cast<float>(share.effects.cache_errors.rows);
  fields[kErrorsBeforeCorrection] = static_cast<float>(share.effects.cache_errors.errors_before_correction);
  fields[kErrorsAfterCorrection] = static_cast<float>(share.effects.cache_errors.errors_after_correction);
  encode_corrections(share.effects.embedding_corrections, fields.subspan(kEmbeddingCorrections));
  encode_corrections(share.effects.gradient_corrections, fields.subspan(kGradientCorrections));
  fields[kPendingCheckpoints] = requests_.checkpoint_pending ? 1 : 0;
  for (size_t index = 0; index < kComparedDigestBytes; ++index) {
    fields[kFirstDigestByte + index] = get_digest_byte(weights_digest, index);
  }
  // A sole nonzero term is copied exactly.
  const std::span<float> partition_values = get_partition_values(block_index);
  std::ranges::fill(partition_values, 0);
  if (const std::vector<float>& own_values = requests_.partition_values; block_index == 0) {
    std::ranges::copy(own_values, partition_values.begin() + partition_ * own_values.size());
  }
  sum_.add_terms(shares_[block_index]);
}

StepTotals StepReduction::decode_totals(ByteView weights_digest) {
  const std::span<const float> fields = get_fields(0);
  for (size_t index = 0; index < kComparedDigestBytes; ++index) {
    if (fields[kFirstDigestByte + index] != get_digest_byte(weights_digest, index) * block_count_) {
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
  const std::span<const float> partition_values = get_partition_values(0);
  totals.requests.partition_values.assign(partition_values.begin(), partition_values.end());
  totals.effects.embedding_corrections = decode_corrections(fields.subspan(kEmbeddingCorrections));
  totals.effects.gradient_corrections = decode_corrections(fields.subspan(kGradientCorrections));
  while (totals.max_staleness > 0 && staleness_counts[totals.max_staleness] == 0) {
    --totals.max_staleness;
  }
  for (const float curvature : fields.subspan(kFirstCurvature, point_count_)) {
    totals.effects.curvatures.push_back(curvature);
  }
  return totals;
}

}  // namespace halograph
