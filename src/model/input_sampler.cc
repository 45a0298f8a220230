#include "model/input_sampler.h"

#include <array>
#include <cmath>
#include <numeric>
#include <utility>

#include "common/random.h"
#include "kernels/rows.h"
#include "model/batch_spec.h"
#include "model/destinations.h"
#include "model/linear_algebra.h"
#include "model/optimizer.h"

namespace halograph {
namespace {

// Expected numbers of sampled nodes in the whole graph. The features are sampled only once.
constexpr double kFeatureSampleCount = 16384;
constexpr double kHiddenSampleCount = 4096;
constexpr uint32_t kBatchRowCount = 512;

void append_row(uint32_t column, CsrMatrix& matrix) {
  matrix.columns.push_back(column);
  matrix.offsets.push_back(matrix.columns.size());
}

// `rows` of diag(row_scales) * edges.
CsrMatrix select_scaled_rows(const CsrMatrix& edges, std::span<const float> row_scales,
                             std::span<const uint32_t> rows) {
  CsrMatrix selected = select_rows(edges, rows);
  selected.weights.resize(selected.columns.size(), 1);
  for (size_t index = 0; index < rows.size() && !row_scales.empty(); ++index) {
    for (EdgeIndex entry = selected.offsets[index]; entry < selected.offsets[index + 1]; ++entry) {
      selected.weights[entry] *= row_scales[rows[index]];
    }
  }
  return selected;
}

// `rows` of selection * input.
DenseMatrix gather_rows(const CsrMatrix& selection, RowRange rows, const Matrix& input, ThreadPool& pool) {
  DenseMatrix result(rows.get_row_count(), input.get_view().column_count);
  pool.run_tasks(rows.get_row_count(), [&](uint32_t index, int /*thread_index*/) {
    const uint32_t row = rows.begin + index;
    for (EdgeIndex entry = selection.offsets[row]; entry < selection.offsets[row + 1]; ++entry) {
      copy_rows(input.get_view(), result.get_view().get_rows({index, index + 1}),
                {.source_rows = &selection.columns[entry],
                 .row_scales = selection.weights.empty() ? nullptr : &selection.weights[entry],
                 .accumulate = true});
    }
  });
  return result;
}

// Scales a sample so that its weight in the sums falls with its norm. Otherwise a few hubs, whose rows grow
// with their degree in a model that sums its neighbors, would decide the covariance.
void weight_sample(std::span<float> values) {
  constexpr float kMeanSquareOffset = 0.1F;
  const std::span<const float> inputs = values.first(values.size() - 1);
  const float mean_square = std::transform_reduce(inputs.begin(), inputs.end(), inputs.begin(), 0.0F) /
                            static_cast<float>(inputs.size());
  const float factor = 1 / std::sqrt(std::sqrt(mean_square + kMeanSquareOffset));
  for (float& value : values) {
    value *= factor;
  }
}

// The block's inputs and a column of ones, weighted. `sources` has the input of each weight.
DenseMatrix interleave_inputs(const std::vector<DenseMatrix>& sources, const InputBlock& block) {
  const size_t source_count = sources.size();
  const size_t first_column = block.inputs.begin / source_count;
  const size_t column_count = block.get_size() / source_count;
  DenseMatrix inputs(sources[0].get_row_count(), block.get_size() + 1);
  for (uint32_t row = 0; row < inputs.get_row_count(); ++row) {
    for (size_t source = 0; source < source_count; ++source) {
      for (size_t column = 0; column < column_count; ++column) {
        inputs(row, column * source_count + source) = sources[source](row, first_column + column);
      }
    }
    inputs(row, block.get_size()) = 1;
    weight_sample({&inputs(row, 0), inputs.get_column_count()});
  }
  return inputs;
}

}  // namespace

bool is_node_sampled(const ModelSpec& spec, size_t layer_index, InputNodeId node) {
  const bool is_last = std::cmp_equal(layer_index + 1, spec.config.layers);
  const double sample_count = layer_index == 0 ? kFeatureSampleCount : kHiddenSampleCount;
  // A batch samples the rows that it computes. Their number is unknown, and more samples only cost time.
  constexpr uint64_t kMinHiddenRowsPerBatchRow = 4;
  const uint64_t hidden_row_count =
      uses_batches(spec) ? std::min(spec.node_count, kMinHiddenRowsPerBatchRow * count_batch_rows(spec))
                         : spec.node_count;
  const auto population = static_cast<double>(is_last ? count_batch_rows(spec) : hidden_row_count);
  return convert_to_unit_interval(hash_keys(spec.config.seed, layer_index, node)) * population < sample_count;
}

InputSampler::InputSampler(const ModelContext& context)
    : context_(context), layout_(context.spec), samples_(context.spec.config.layers) {
  for (size_t layer_index = 0; layer_index < samples_.size(); ++layer_index) {
    const Destinations destinations(context, layer_index + 1 == samples_.size());
    for (uint32_t destination = 0; destination < destinations.get_count(); ++destination) {
      const LocalRowId row = destinations.get_owned_row(destination);
      if (is_node_sampled(context.spec, layer_index, context.input_node_ids[row])) {
        append_row(row, samples_[layer_index].own_rows);
        append_row(destination, samples_[layer_index].destinations);
      }
    }
  }
}

void InputSampler::set_aggregation(const CsrMatrix& edges, std::span<const float> row_scales) {
  for (Sample& sample : samples_) {
    sample.aggregates = select_scaled_rows(edges, row_scales, sample.own_rows.columns);
  }
}

void InputSampler::sample_layer(int layer_index, const Layer& layer, const Matrix& input,
                                std::span<float> statistics) const {
  const Sample& sample = samples_[layer_index];
  for (const AffineMap& map : layout_.maps) {
    if (map.layer_index != layer_index) {
      continue;
    }
    if (map.input == AffineInput::kFeatures) {
      sample_map(map, std::array{&sample.own_rows}, context_.features, statistics);
    } else if (map.input == AffineInput::kDenseInput) {
      sample_map(map, std::array{&sample.destinations}, *layer.list_dense_inputs().at(map.dense_index),
                 statistics);
    } else {
      check_invariant(sample.aggregates.get_row_count() == sample.own_rows.get_row_count(),
                      "the layer factory has called set_aggregation");
      sample_map(map, std::array{&sample.aggregates, &sample.own_rows, &sample.own_rows},
                 *layer.get_aggregated_rows(&input), statistics);
    }
  }
}

void InputSampler::sample_map(const AffineMap& map, std::span<const CsrMatrix* const> selections,
                              const Matrix& input, std::span<float> statistics) const {
  ThreadPool& pool = context_.scheduler.get_pool();
  write_map_statistics(
      map, selections[0]->get_row_count(),
      [&](size_t weight_index, RowRange rows) {
        return gather_rows(*selections[weight_index], rows, input, pool);
      },
      statistics, pool);
}

void write_map_statistics(const AffineMap& map, uint32_t sample_count,
                          const std::function<DenseMatrix(size_t, RowRange)>& gather_inputs,
                          std::span<float> statistics, ThreadPool& pool) {
  if (map.blocks[0].statistics_offset >= statistics.size()) {
    return;
  }
  std::vector<DenseMatrix> sums;
  sums.reserve(map.blocks.size());
  for (const InputBlock& block : map.blocks) {
    sums.emplace_back(block.get_size() + 1, block.get_size() + 1);
  }
  const RowRange rows{0, sample_count};
  for (size_t batch_index = 0; batch_index * kBatchRowCount < rows.end; ++batch_index) {
    std::vector<DenseMatrix> sources;
    sources.reserve(map.weights.size());
    for (size_t weight_index = 0; weight_index < map.weights.size(); ++weight_index) {
      sources.push_back(gather_inputs(weight_index, get_tile_rows(rows, kBatchRowCount, batch_index)));
    }
    for (size_t index = 0; index < sums.size(); ++index) {
      const DenseMatrix inputs = interleave_inputs(sources, map.blocks[index]);
      add_matrix_product(inputs.get_transposed_view(), inputs.get_view(), sums[index].get_view(), pool);
    }
  }
  for (size_t index = 0; index < sums.size(); ++index) {
    float* triangle = &statistics[map.blocks[index].statistics_offset];
    for (uint32_t row = 0; row < sums[index].get_row_count(); ++row) {
      std::copy_n(&sums[index](row, 0), row + 1, triangle + get_triangle_index(row, 0));
    }
  }
}

std::vector<float> compute_target_statistics(const ModelSpec& spec, const NodeTargets& targets) {
  if (spec.task != Task::kRegression || !is_whitened(spec.config)) {
    return {};
  }
  std::vector<double> sums(kStatisticsPerTarget * spec.output_count);
  for (size_t index = 0; index < targets.values.size(); ++index) {
    const double target = targets.values[index];
    if (targets.splits[index / spec.output_count] == Split::kTrain && !std::isnan(target)) {
      double* output_sums = &sums[index % spec.output_count * kStatisticsPerTarget];
      output_sums[0] += 1;
      output_sums[1] += target;
      output_sums[2] += target * target;
    }
  }
  return {sums.begin(), sums.end()};
}

}  // namespace halograph
