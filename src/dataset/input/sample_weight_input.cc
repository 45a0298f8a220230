#include "dataset/input/sample_weight_input.h"

#include <algorithm>
#include <cmath>

namespace halograph {

SampleWeightInput::SampleWeightInput(const std::filesystem::path& directory, const LabelInput& labels,
                                     std::span<const Split> splits)
    : reader_(directory / kSampleWeightsInputName) {
  constexpr uint64_t kRowsPerRead = 1 << 16;
  const std::string& path = reader_.get_path().native();
  const std::string& row_noun = labels.get_kind().row_noun;
  if (reader_.get_row_count() != splits.size() || reader_.get_column_count() != 1) {
    throw_error(ErrorCode::kInvalidArgument, "{} has shape {}, expected ({},), one weight per {}", path,
                format_npy_shape(reader_.get_header().shape), splits.size(), row_noun);
  }
  bool has_training_weight = false;
  std::vector<float> weights;
  for (uint64_t row = 0; row < splits.size();) {
    weights.resize(std::min(kRowsPerRead, splits.size() - row));
    reader_.read_rows(row, std::span(weights));
    for (const float weight : weights) {
      if (weight < 0 || std::isinf(weight) || (std::isnan(weight) && labels.is_labeled(row))) {
        throw_error(ErrorCode::kInvalidArgument,
                    "{}: row {}: the sample weight is {}, expected a finite float32 of at least 0", path, row,
                    weight);
      }
      has_training_weight |= splits[row] == Split::kTrain && weight > 0;
      ++row;
    }
  }
  if (!has_training_weight && std::ranges::count(splits, Split::kTrain) > 0) {
    throw_error(ErrorCode::kInvalidArgument, "{}: the sample weight of every training {} is 0", path,
                row_noun);
  }
}

std::vector<float> SampleWeightInput::read_rows(uint64_t first_row, uint64_t row_count) const {
  std::vector<float> weights(row_count);
  reader_.read_rows(first_row, std::span(weights));
  std::ranges::replace_if(weights, [](float weight) { return std::isnan(weight); }, 0.0F);
  return weights;
}

}  // namespace halograph
