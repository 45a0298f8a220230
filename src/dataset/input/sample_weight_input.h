// The sample weights of the NumPy layout.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "dataset/input/label_input.h"

namespace halograph {

constexpr const char* kSampleWeightsInputName = "sample_weights.npy";

class SampleWeightInput {
 public:
  // Throws kInvalidArgument unless each labeled row has a finite weight of at least 0, and some training row
  // a positive one.
  SampleWeightInput(const std::filesystem::path& directory, const LabelInput& labels,
                    std::span<const Split> splits);

  // A missing weight becomes 0. Thread-safe.
  std::vector<float> read_rows(uint64_t first_row, uint64_t row_count) const;

 private:
  NpyReader reader_;
};

}  // namespace halograph
