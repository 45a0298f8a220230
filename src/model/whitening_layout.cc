#include "model/whitening_layout.h"

#include <algorithm>
#include <string>

#include "common/error.h"
#include "model/architecture.h"

namespace halograph {
namespace {

// Both limits bound the time of an update and the size of the state.
constexpr uint32_t kMaxBlockSize = 512;
constexpr uint32_t kMaxCovarianceValuesPerMap = 1 << 21;

std::vector<InputBlock> divide_inputs(const AffineMap& map) {
  const uint32_t weight_count = map.weights.size();
  const uint32_t max_size =
      std::clamp(kMaxCovarianceValuesPerMap / map.get_input_count(), weight_count, kMaxBlockSize);
  std::vector<InputBlock> blocks(divide_rounding_up(map.width, max_size / weight_count));
  const auto get_first_input = [&](size_t index) -> uint32_t {
    return index * map.width / blocks.size() * weight_count;
  };
  for (size_t index = 0; index < blocks.size(); ++index) {
    blocks[index].inputs = {get_first_input(index), get_first_input(index + 1)};
  }
  return blocks;
}

// Moves the maps' tensors out of `tensors`.
std::vector<AffineMap> extract_maps(const ModelSpec& spec, std::vector<TensorLayout>& tensors) {
  const auto take_tensor = [&](const std::string& key) {
    const auto position = std::ranges::find(tensors, key, &TensorLayout::key);
    check_invariant(position != tensors.end(), "the model has the tensor " + key);
    TensorLayout tensor = std::move(*position);
    tensors.erase(position);
    return tensor;
  };
  std::vector<AffineMap> maps;
  for (int layer_index = 0; layer_index < spec.config.layers; ++layer_index) {
    size_t dense_count = 0;
    for (const AffineKeys& keys : list_affine_keys(spec, layer_index)) {
      AffineMap map{.is_first = maps.empty(),
                    .layer_index = layer_index,
                    .input = keys.input,
                    .dense_index = dense_count,
                    .bias = take_tensor(keys.bias)};
      std::ranges::transform(keys.weights, std::back_inserter(map.weights), take_tensor);
      map.output_count = map.weights[0].shape[0];
      map.width = map.weights[0].shape[1];
      map.blocks = divide_inputs(map);
      maps.push_back(std::move(map));
      dense_count += keys.input == AffineInput::kDenseInput ? 1 : 0;
    }
  }
  return maps;
}

}  // namespace

WhiteningLayout::WhiteningLayout(const ModelSpec& spec) : other_tensors(get_tensor_layouts(spec)) {
  maps = extract_maps(spec, other_tensors);
  for (auto map = maps.rbegin(); map != maps.rend(); ++map) {
    varying_statistic_count = statistic_count;  // The last map of this loop reads the features.
    for (InputBlock& block : map->blocks) {
      block.statistics_offset = statistic_count;
      block.preconditioner_offset = preconditioner_size;
      statistic_count += get_triangle_index(block.get_size() + 1, 0);
      preconditioner_size += size_t{block.get_size()} * (block.get_size() + 1);
    }
  }
  // A sum of edge messages depends on weights even in the first layer.
  if (maps.front().input == AffineInput::kDenseInput) {
    varying_statistic_count = statistic_count;
  }
  target_statistics_offset = statistic_count;
  target_preconditioner_offset = preconditioner_size;
  statistic_count += spec.task == Task::kRegression ? kStatisticsPerTarget * spec.output_count : 0;
  preconditioner_size += spec.output_count + 1;
}

size_t WhiteningLayout::get_statistic_count(Step step) const {
  if (step == 0) {
    return statistic_count;
  }
  return step < kRefreshInterval || step % kRefreshInterval == 0 ? varying_statistic_count : 0;
}

}  // namespace halograph
