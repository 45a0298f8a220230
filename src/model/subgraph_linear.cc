#include "model/subgraph_linear.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/random.h"
#include "kernels/prefetch.h"
#include "kernels/rows.h"
#include "kernels/sparse_features.h"
#include "model/outlier_strips.h"
#include "model/strip_multiplier.h"

namespace halograph {
namespace {

constexpr uint32_t kForwardTileRowCount = kFloatTileRowCount;
constexpr float kInt8Step = 1 << kInt8Shift;

// The largest rounding error of a map's outputs, relative to their typical difference between rows. Regular
// data has a quarter of it (journal/subgraphs.md).
constexpr double kMaxInt16Error = 0.0008;
constexpr float kMaxRangeRatio = 64;

enum RoundedOperand : uint8_t { kInput, kGradient, kWeights, kOutput, kRegularWeights };

// From the steps of kInt16 codes, those of their conversion to `format`.
const float* convert_steps(const float* steps, size_t column_count, StripFormat format, Arena& scratch) {
  if (format == StripFormat::kInt16) {
    return steps;
  }
  auto* converted = scratch.allocate_values<float>(column_count);
  std::transform(steps, steps + column_count, converted, [](float step) { return step * kInt8Step; });
  return converted;
}

// `weights` has the format and the shape.
StripWeights prepare_weights(const LargeVector<float>& values, StripWeights weights, const float* input_steps,
                             uint64_t key, Arena& scratch) {
  const size_t column_count = weights.column_count;
  weights.words =
      scratch.allocate_values<uint32_t>(count_strip_words(weights.format, weights.depth, column_count));
  weights.scales = scratch.allocate_values<float>(column_count);
  weights.norms = scratch.allocate_values<float>(column_count);
  weights.offsets =
      scratch.allocate_values<uint32_t>(column_count * divide_rounding_up(weights.depth, kSegmentDepth));
  weights.initial_sums = scratch.allocate_values<uint32_t>(2 * column_count);
  pack_weights(values.data(), input_steps, key, weights);
  return weights;
}

// A row for each of kSampledPairCount pairs of rows. `rows` are the values of `parts`.
const float* subtract_sampled_rows(const FloatRows& rows, std::span<const MeasuredRows> parts,
                                   size_t row_count, Arena& arena) {
  auto* differences = arena.allocate_values<float>(kSampledPairCount * rows.get_column_count());
  float* output = differences;
  for (size_t pair = 0; pair < kSampledPairCount; ++pair) {
    const size_t row = pair * row_count / (2 * kSampledPairCount);
    const size_t first = rows.get_row_offset(row);
    const size_t second = rows.get_row_offset(row + row_count / 2);
    for (const MeasuredRows& part : parts.first(rows.part_count)) {
      const CodeRows* source = part.has_codes() ? part.code_rows : nullptr;
      for (size_t column = 0; column < rows.part_column_count; ++column) {
        *output++ = source != nullptr
                        ? static_cast<float>(source->codes[first + column] - source->codes[second + column]) *
                              source->steps[column]
                        : part.values[first + column] - part.values[second + column];
      }
    }
  }
  return differences;
}

// The sum of the squares of values * gains. `count` is a multiple of kColumnAlignment.
double sum_weighted_squares(const float* values, const float* gains, size_t count) {
  std::array<double, 4> sums = {};
  for (size_t index = 0; index < count; index += sums.size()) {
    for (size_t lane = 0; lane < sums.size(); ++lane) {
      const double product = double{values[index + lane]} * gains[index + lane];
      sums[lane] += product * product;
    }
  }
  return sums[0] + sums[1] + sums[2] + sums[3];
}

PrefetchedRows select_float_rows(const FloatRows& matrix, RowRange rows) {
  const FloatRows rest = matrix.skip_rows(rows.begin);
  if (rest.rows != nullptr) {
    // The indices of the tile after these rows.
    for (size_t index = 0; index < kFloatTileRowCount; index += kCacheLineBytes / sizeof(uint32_t)) {
      prefetch_line(rest.rows + rows.get_row_count() + index);
    }
  }
  return {{rest.parts[0], rest.part_count > 1 ? rest.parts[1] : nullptr},
          rest.part_column_count * sizeof(float),
          rows.get_row_count(),
          rest.rows};
}

// The share of the upcoming rows for product `index` of the `count` that a tile of `rows` has.
PrefetchedRows select_upcoming_rows(const Visit& visit, RowRange rows, size_t index = 0, size_t count = 1) {
  PrefetchedRows share = visit.upcoming_rows;
  const auto find_border = [&](size_t product) {
    return share.row_count * (rows.begin * count + rows.get_row_count() * product) /
           (visit.row_count * count);
  };
  const size_t begin = find_border(index);
  share.row_count = find_border(index + 1) - begin;
  if (share.rows != nullptr) {
    share.rows += begin;
  } else if (share.row_count > 0) {
    share.matrices[0] = static_cast<const std::byte*>(share.matrices[0]) + begin * share.row_bytes;
  }
  return share;
}

// For a forward product, which otherwise prefetches its next outputs.
PrefetchedRows select_next_rows(const Visit& visit, const RowOutput& output, RowRange rows,
                                RowRange next_rows) {
  return visit.upcoming_rows.row_count > 0 || output.code_rows != nullptr
             ? select_upcoming_rows(visit, rows)
             : select_float_rows({{output.values}, 1, output.column_count}, next_rows);
}

PrefetchedRows select_strips(const uint32_t* strips, StripFormat format, size_t column_count, RowRange rows) {
  return {{strips + count_strip_words(format, rows.begin, column_count)},
          count_strip_words(format, 1, column_count) * sizeof(uint32_t),
          rows.get_row_count()};
}

// A backward product needs less time for its features than the memory does. So it spreads those that are not
// yet prefetched over all of its tiles.
PrefetchedRows select_feature_share(const Visit& visit, const FeatureCodes& features, size_t column_count,
                                    RowRange rows, RowRange next_rows) {
  const size_t first_row = features.prefetched_row_count;
  if (features.prefetched_row_count == 0) {
    return select_strips(features.strips, StripFormat::kInt16, column_count, next_rows);
  }
  const auto find_border = [&](uint32_t row) {
    return static_cast<uint32_t>(first_row + (visit.row_count - first_row) * row / visit.row_count);
  };
  return select_strips(features.strips, StripFormat::kInt16, column_count,
                       {find_border(rows.begin), find_border(rows.end)});
}

// Calls visit_tile(rows, next_rows).
template <typename Visitor>
void visit_tiles(uint32_t row_count, uint32_t tile_row_count, const Visitor& visit_tile) {
  for (uint32_t begin = 0; begin < row_count; begin += tile_row_count) {
    const uint32_t end = std::min(begin + tile_row_count, row_count);
    visit_tile(RowRange{begin, end}, RowRange{end, std::min(end + tile_row_count, row_count)});
  }
}

// Calls write(row, column, read(row, column)) for a matrix that is read by rows and written by columns. Each
// line of either side is used at once, because those of wide matrices conflict in the cache's sets.
template <typename Read, typename Write>
void transpose_values(RowRange rows, uint32_t column_count, const Read& read, const Write& write) {
  for (uint32_t first_row = rows.begin; first_row < rows.end; first_row += kColumnAlignment) {
    const uint32_t row_count = std::min(kColumnAlignment, rows.end - first_row);
    visit_tiles(column_count, kColumnAlignment, [&](RowRange columns, RowRange /*next_columns*/) {
      std::array<std::array<float, kColumnAlignment>, kColumnAlignment> block;  // NOLINT(*-member-init)
      for (size_t row = 0; row < row_count; ++row) {
        for (size_t column = columns.begin; column < columns.end; ++column) {
          block[column - columns.begin][row] = read(first_row + row, column);
        }
      }
      for (size_t column = columns.begin; column < columns.end; ++column) {
        for (size_t row = 0; row < row_count; ++row) {
          write(first_row + row, column, block[column - columns.begin][row]);
        }
      }
    });
  }
}

// Calls visit_rows(rows) concurrently for whole lines of the rows of a matrix.
template <typename Visitor>
void visit_row_tasks(uint32_t row_count, uint32_t column_count, ThreadPool& pool, const Visitor& visit_rows) {
  constexpr uint32_t kTaskValueCount = 1 << 16;
  const uint32_t task_row_count = pad_column_count(kTaskValueCount / std::max(column_count, 1U) + 1);
  pool.run_tasks(divide_rounding_up(row_count, task_row_count), [&](size_t task, int /*thread_index*/) {
    visit_rows(get_tile_rows({0, row_count}, task_row_count, task));
  });
}

}  // namespace

const float* sample_differences(const Visit& visit, const MeasuredRows& rows, uint32_t column_count) {
  return visit.precision == Precision::kFloat32
             ? nullptr
             : subtract_sampled_rows({{}, 1, column_count}, {&rows, 1}, visit.row_count, visit.scratch);
}

SubgraphLinear::SubgraphLinear(LinearShape shape, size_t& sum_count)
    : shape_(std::move(shape)),
      part_column_count_(pad_column_count(shape_.part_width)),
      column_count_(pad_column_count(shape_.output_count)),
      first_sum_(sum_count),
      bias_(column_count_, 0) {
  for (const LinearShape::Term& term : shape_.terms) {
    part_count_ = std::max(part_count_, term.part + 1);
  }
  depth_ = part_count_ * part_column_count_;
  sum_count += (size_t{depth_} + 1) * column_count_;
}

void SubgraphLinear::load_weights(std::span<const float> weights, bool is_training, ThreadPool& pool) {
  if (weights_.empty()) {
    weights_.assign(size_t{depth_} * column_count_, 0);
  }
  visit_row_tasks(shape_.output_count, depth_, pool, [&](RowRange outputs) {
    std::array<bool, 2> is_loaded = {};
    for (const LinearShape::Term& term : shape_.terms) {
      const bool adds = std::exchange(is_loaded[term.part], true);
      transpose_values(
          outputs, shape_.part_width,
          [&](size_t output, size_t input) {
            return weights[term.weight.offset + output * shape_.part_width + input];
          },
          [&](size_t output, size_t input, float value) {
            input += size_t{term.part} * part_column_count_;
            float& weight = weights_[shape_.has_sparse_input ? input * column_count_ + output
                                                             : get_weight_index(input, output, depth_)];
            weight = adds ? weight + value : value;
          });
    }
  });
  if (shape_.bias) {
    std::copy_n(&weights[shape_.bias->offset], shape_.output_count, bias_.begin());
  }
  if (!is_training || shape_.has_sparse_input) {
    return;
  }
  gains_.assign(depth_, 0);
  transposed_weights_.resize(shape_.has_input_gradient ? weights_.size() : 0);
  visit_row_tasks(depth_, column_count_, pool, [&](RowRange inputs) {
    for (size_t first_output = 0; first_output < column_count_; first_output += kColumnAlignment) {
      for (size_t input = inputs.begin; input < inputs.end; ++input) {
        const float* line = &weights_[get_weight_index(input, first_output, depth_)];
        gains_[input] += std::transform_reduce(line, line + kColumnAlignment, line, 0.0F);
        for (size_t index = 0; shape_.has_input_gradient && index < kColumnAlignment; ++index) {
          transposed_weights_[get_weight_index(first_output + index, input, column_count_)] = line[index];
        }
      }
    }
  });
  std::ranges::transform(gains_, gains_.begin(), [](float square) { return std::sqrt(square); });
}

FloatRows SubgraphLinear::get_float_rows(const LinearInput& input) const {
  return {
      {input.parts[0].values, input.parts[1].values}, part_count_, part_column_count_, input.feature_rows};
}

// A few columns of a much larger range would leave the other columns' weights few bits. They may also
// dominate the outputs of most rows, and so hide the error of the others.
bool SubgraphLinear::has_balanced_columns(std::span<const float> steps) const {
  float max_range = 0;
  for (size_t column = 0; column < steps.size(); ++column) {
    max_range = std::max(max_range, steps[column] * gains_[column]);
  }
  size_t small_count = 0;
  size_t large_count = 0;
  for (size_t column = 0; column < steps.size(); ++column) {
    const float range = steps[column] * gains_[column];
    small_count += range > 0 && range * kMaxRangeRatio < max_range ? 1 : 0;
    large_count += range * kMaxRangeRatio >= max_range ? 1 : 0;
  }
  return 2 * small_count <= large_count;
}

// The sum over the outputs.
double SubgraphLinear::estimate_error_variance(std::span<const float> steps) const {
  return sum_weighted_squares(steps.data(), gains_.data(), steps.size()) / 12;
}

// Compares the rounding error of the outputs with their differences between rows. A low quantile of a few
// pairs of rows ignores outliers, and a difference ignores offsets. Any non-finite value gives false.
bool SubgraphLinear::is_int16_accurate(std::span<const float> steps, const float* differences) const {
  constexpr size_t kMaxSmallCount = 1;
  const double error_variance = estimate_error_variance(steps);
  size_t small_count = 0;
  for (size_t pair = 0; pair < kSampledPairCount; ++pair) {
    const double variance =
        sum_weighted_squares(differences + pair * steps.size(), gains_.data(), steps.size()) / 2;
    small_count += error_variance > kMaxInt16Error * kMaxInt16Error * variance ? 1 : 0;
  }
  return std::isfinite(error_variance) && small_count <= kMaxSmallCount && has_balanced_columns(steps);
}

bool SubgraphLinear::allows_integers(const Visit& visit) const {
  return visit.precision != Precision::kFloat32 && depth_ > 0 &&
         std::max(depth_, column_count_) <= kMaxInt16Depth &&
         *visit.first_outlier_layer >= shape_.layer_index;
}

bool SubgraphLinear::accepts_source_codes(const Visit& visit, const float* differences,
                                          const float* steps) const {
  return allows_integers(visit) && is_int16_accurate({steps, part_column_count_}, differences);
}

SavedInput SubgraphLinear::compute_output(const Visit& visit, const LinearInput& input,
                                          const RowOutput& output) const {
  const ArenaScope scope(visit.scratch);
  if (shape_.has_sparse_input) {
    multiply_sparse_rows(visit, input, output);
    return {};
  }
  if (!allows_integers(visit)) {
    return multiply_floats(visit, input, output);
  }
  const bool has_features = input.feature_rows != nullptr;
  SavedInput saved{.format = visit.precision == Precision::kMixed ? StripFormat::kInt8 : StripFormat::kInt16,
                   .steps = input.codes.steps};
  const float* differences = has_features ? input.codes.differences : input.differences;
  std::array<StripSource, 2> sources;
  if (!has_features) {
    auto* steps = visit.get_saved_arena().allocate_values<float>(depth_);
    saved.steps = steps;
    for (uint32_t part = 0, column = 0; part < part_count_; ++part, column += part_column_count_) {
      sources[part] = make_strip_source(input.parts[part], part_column_count_, steps + column, visit.scratch);
      sources[part].first_column = column;
    }
    if (differences == nullptr) {
      differences = subtract_sampled_rows(get_float_rows(input), input.parts, visit.row_count, visit.scratch);
    }
  }
  if (!is_int16_accurate({saved.steps, depth_}, differences)) {
    if (!has_balanced_columns({saved.steps, depth_})) {
      *visit.first_outlier_layer = shape_.layer_index;
    }
    return multiply_floats(visit, input, output);
  }
  saved.output_error =
      static_cast<float>(std::sqrt(estimate_error_variance({saved.steps, depth_}) / shape_.output_count));
  if (has_features) {
    multiply_features(visit, input.codes, output);
  } else {
    saved.strips = multiply_codes(visit, saved, std::span(sources).first(part_count_), output);
  }
  return saved;
}

void SubgraphLinear::multiply_sparse_rows(const Visit& visit, const LinearInput& input,
                                          const RowOutput& output) const {
  auto* sums = visit.scratch.allocate_values<float>(size_t{kForwardTileRowCount} * column_count_);
  visit_tiles(visit.row_count, kForwardTileRowCount, [&](RowRange rows, RowRange /*next_rows*/) {
    for (size_t row = 0; row < rows.get_row_count(); ++row) {
      std::ranges::copy(bias_, sums + row * column_count_);
    }
    add_sparse_product(*input.sparse_features, input.first_sparse_row + rows.begin,
                       view_matrix(weights_.data(), depth_, column_count_),
                       view_matrix(sums, rows.get_row_count(), column_count_));
    write_row_output(sums, rows.get_row_count(), output.skip_rows(rows.begin));
  });
}

SavedInput SubgraphLinear::multiply_floats(const Visit& visit, const LinearInput& input,
                                           const RowOutput& output) const {
  std::ranges::for_each(std::span(input.parts).first(part_count_), decode_values);
  const FloatRows inputs = get_float_rows(input);
  const bool has_features = input.feature_rows != nullptr;
  std::array<float*, 2> copies = {};
  const size_t copy_count = visit.saved != nullptr && !has_features ? part_count_ : 0;
  for (float*& copy : std::span(copies).first(copy_count)) {
    copy = visit.saved->allocate_values<float>(size_t{visit.row_count} * part_column_count_);
  }
  visit_tiles(visit.row_count, kForwardTileRowCount, [&](RowRange rows, RowRange next_rows) {
    const FloatRows tile = inputs.skip_rows(rows.begin);
    for (size_t part = 0; part < copy_count; ++part) {
      copy_lines(tile.parts[part], size_t{rows.get_row_count()} * part_column_count_,
                 copies[part] + size_t{rows.begin} * part_column_count_, visit.bypasses_cache);
    }
    multiply_float_rows(tile, rows.get_row_count(), weights_.data(), bias_.data(),
                        output.skip_rows(rows.begin),
                        has_features ? select_float_rows(inputs, next_rows)
                                     : select_next_rows(visit, output, rows, next_rows));
  });
  return {.rows = {{copies[0], copies[1]}, part_count_, part_column_count_}};
}

void SubgraphLinear::multiply_features(const Visit& visit, const FeatureCodes& codes,
                                       const RowOutput& output) const {
  constexpr StripFormat kFormat = StripFormat::kInt16;
  // The smallest product has a strip of rows, which are all the centers here.
  static constexpr std::array<uint32_t, kStripRowCount> kRows = {};
  auto* bias = visit.scratch.allocate_values<float>(size_t{kStripRowCount} * column_count_);
  multiply_float_rows(
      {{codes.centers}, 1, depth_, kRows.data()}, kStripRowCount, weights_.data(), bias_.data(),
      {bias, column_count_},
      select_strips(codes.strips, kFormat, depth_, {0, std::min(kForwardTileRowCount, visit.row_count)}));
  const StripWeights weights =
      prepare_weights(weights_, {kFormat, depth_, column_count_}, codes.steps, 0, visit.scratch);
  StripMultiplier multiplier(visit, weights, bias, output);
  do {
    visit_tiles(visit.row_count, kForwardTileRowCount, [&](RowRange rows, RowRange next_rows) {
      multiplier.multiply_tile(codes.strips + count_strip_words(kFormat, rows.begin, depth_), rows,
                               select_strips(codes.strips, kFormat, depth_, next_rows));
    });
  } while (!multiplier.finish_rows());
}

// Returns the saved strips.
const uint32_t* SubgraphLinear::multiply_codes(const Visit& visit, const SavedInput& saved,
                                               std::span<const StripSource> sources,
                                               const RowOutput& output) const {
  constexpr StripFormat kFormat = StripFormat::kInt16;
  const StripFormat saved_format = saved.format.value_or(kFormat);
  uint32_t* saved_strips =
      visit.saved != nullptr
          ? visit.saved->allocate_values<uint32_t>(count_strip_words(saved_format, visit.row_count, depth_))
          : nullptr;
  StripOutputs tile = {.format = saved_strips != nullptr ? saved_format : kFormat,
                       .int16_rows = visit.scratch.allocate_values<uint32_t>(
                           count_strip_words(kFormat, kForwardTileRowCount, depth_)),
                       .bypasses_cache = visit.bypasses_cache};
  StripMultiplier multiplier(
      visit, prepare_weights(weights_, {kFormat, depth_, column_count_}, saved.steps, 0, visit.scratch),
      bias_.data(), output);
  const uint64_t key = hash_keys(visit.key, first_sum_, kInput);
  do {
    visit_tiles(visit.row_count, kForwardTileRowCount, [&](RowRange rows, RowRange next_rows) {
      if (saved_strips != nullptr) {
        tile.left_columns = saved_strips + count_strip_words(saved_format, rows.begin, depth_);
      }
      for (const StripSource& source : sources) {
        tile.key = mix_bits(key + size_t{rows.begin} * depth_ + source.first_column);
        encode_strips(source.skip_rows(rows.begin), rows.get_row_count(), depth_, tile);
      }
      multiplier.multiply_tile(tile.int16_rows, rows, select_next_rows(visit, output, rows, next_rows));
    });
  } while (!multiplier.finish_rows());
  return saved_strips;
}

void SubgraphLinear::propagate_gradient(const Visit& visit, const LinearInput& features,
                                        const SavedInput& saved, const MeasuredRows& gradient,
                                        std::span<const RowOutput> outputs) const {
  const ArenaScope scope(visit.scratch);
  float* sums = &visit.gradient_sums[first_sum_ - visit.first_sum];
  if (shape_.has_sparse_input) {
    const MatrixView rows = view_matrix(decode_values(gradient), visit.row_count, column_count_);
    add_column_sums(rows, sums + size_t{depth_} * column_count_);
    add_transposed_sparse_product(*features.sparse_features, features.first_sparse_row, rows,
                                  view_matrix(sums, depth_, column_count_));
  } else if (saved.format) {
    propagate_codes(visit, features.codes, saved, gradient, sums, outputs);
  } else {
    propagate_floats(visit, features.feature_rows != nullptr ? get_float_rows(features) : saved.rows,
                     decode_values(gradient), sums, outputs);
  }
}

void SubgraphLinear::propagate_floats(const Visit& visit, const FloatRows& inputs, const float* gradient,
                                      float* sums, std::span<const RowOutput> outputs) const {
  float* transposed_sums = visit.scratch.allocate_zeros(size_t{column_count_} * depth_);
  visit_tiles(visit.row_count, kFloatTileRowCount, [&](RowRange rows, RowRange next_rows) {
    const uint32_t row_count = rows.get_row_count();
    const FloatRows tile = {{gradient + size_t{rows.begin} * column_count_}, 1, column_count_};
    const PrefetchedRows next_inputs =
        part_count_ > 0 ? select_float_rows(inputs, next_rows) : PrefetchedRows();
    add_float_gradient(tile, inputs.skip_rows(rows.begin), row_count,
                       {transposed_sums, sums, sums + size_t{depth_} * column_count_}, next_inputs);
    for (size_t part = outputs.size(); part-- > 0;) {
      multiply_float_rows(tile, row_count, &transposed_weights_[part * part_column_count_ * column_count_],
                          nullptr, outputs[part].skip_rows(rows.begin),
                          select_upcoming_rows(visit, rows, part, outputs.size()));
    }
  });
  add_transposed_values(transposed_sums, column_count_, depth_, sums);
}

// The rows of a gradient that share their scales.
struct SubgraphLinear::GradientGroup {
  StripSource source;
  TransposedScales scales;
  StripWeights weights;  // only with an input gradient
  uint32_t* sums = nullptr;
  std::array<std::optional<StripMultiplier>, 2> multipliers;  // by part
};

// It lacks its sums and multipliers.
SubgraphLinear::GradientGroup SubgraphLinear::make_gradient_group(const Visit& visit, const SavedInput& saved,
                                                                  const MeasuredRows& gradient,
                                                                  bool has_outputs, uint64_t key) const {
  Arena& scratch = visit.scratch;
  const StripFormat format = saved.format.value_or(StripFormat::kInt16);
  auto* steps = scratch.allocate_values<float>(column_count_);
  GradientGroup group = {make_strip_source(gradient, column_count_, steps, scratch)};
  group.scales = {.left_scales = convert_steps(saved.steps, depth_, format, scratch),
                  .right_scales = convert_steps(steps, column_count_, format, scratch)};
  if (has_outputs) {
    group.weights = prepare_weights(transposed_weights_, {format, column_count_, depth_},
                                    group.scales.right_scales, key, scratch);
  }
  return group;
}

// The first group has the scales of all rows. With outliers, it keeps only those.
std::vector<SubgraphLinear::GradientGroup> SubgraphLinear::make_gradient_groups(
    const Visit& visit, const SavedInput& saved, std::span<const MeasuredRows> gradients,
    std::span<const RowOutput> outputs) const {
  std::vector<GradientGroup> groups;
  for (const MeasuredRows& gradient : gradients) {
    const bool is_first = groups.empty();
    const uint64_t key = hash_keys(visit.key, first_sum_, is_first ? kWeights : kRegularWeights);
    GradientGroup group = make_gradient_group(visit, saved, gradient, !outputs.empty(), key);
    for (size_t part = outputs.size(); part-- > 0;) {
      const StripWeights weights =
          group.weights.select_outputs(part * part_column_count_, part_column_count_);
      group.multipliers[part] = is_first
                                    ? StripMultiplier(visit, weights, outputs[part],
                                                      hash_keys(visit.key, first_sum_, kOutput, part))
                                    : groups[0].multipliers[part]->replace_weights(weights, visit.scratch);
    }
    groups.push_back(group);
  }
  return groups;
}

void SubgraphLinear::propagate_codes(const Visit& visit, const FeatureCodes& features,
                                     const SavedInput& saved, const MeasuredRows& gradient, float* sums,
                                     std::span<const RowOutput> outputs) const {
  constexpr StripFormat kInt16 = StripFormat::kInt16;
  Arena& scratch = visit.scratch;
  const StripFormat format = saved.format.value_or(kInt16);
  const std::optional<OutlierStrips> outliers =
      format == kInt16 ? std::nullopt : find_outlier_strips(visit, gradient, column_count_);
  const std::array gradients = {gradient, outliers ? outliers->regular_rows : gradient};
  std::vector groups =
      make_gradient_groups(visit, saved, std::span(gradients).first(outliers ? 2 : 1), outputs);
  const uint32_t sum_count = (depth_ + 1) * column_count_;
  for (GradientGroup& group : groups) {
    group.scales.left_centers = features.centers;
    group.sums =
        reinterpret_cast<uint32_t*>(&group == groups.data() ? sums : scratch.allocate_zeros(sum_count));
  }
  const uint32_t tile_row_count = get_max_transposed_row_count(format);
  const auto allocate_tile = [&](size_t column_count) {
    return scratch.allocate_values<uint32_t>(count_strip_words(format, tile_row_count, column_count));
  };
  StripOutputs tiles = {.format = format, .right_columns = allocate_tile(column_count_)};
  uint32_t* gradient_rows = outputs.empty() ? nullptr : allocate_tile(column_count_);
  (format == kInt16 ? tiles.int16_rows : tiles.int8_rows) = gradient_rows;
  uint32_t* feature_tile = features.strips != nullptr ? allocate_tile(depth_) : nullptr;
  TransposedProduct product{format, 0, feature_tile, depth_, tiles.right_columns, column_count_};
  const uint64_t key = hash_keys(visit.key, first_sum_, kGradient);
  const auto propagate_rows = [&](const GradientGroup& group, RowRange rows) {
    const uint32_t row_count = product.row_count = rows.get_row_count();
    const RowRange next_rows = {std::min(rows.begin + tile_row_count, visit.row_count),
                                std::min(rows.end + tile_row_count, visit.row_count)};
    tiles.key = mix_bits(key + rows.begin);
    encode_strips(group.source.skip_rows(rows.begin), row_count, column_count_, tiles);
    if (feature_tile != nullptr) {
      convert_strips(features.strips + count_strip_words(kInt16, rows.begin, depth_),
                     count_strip_words(kInt16, row_count, depth_),
                     {.format = format, .key = mix_bits(tiles.key), .left_columns = feature_tile});
    } else {
      product.left = saved.strips + count_strip_words(format, rows.begin, depth_);
    }
    add_transposed_strips(product, group.sums,
                          feature_tile != nullptr
                              ? select_feature_share(visit, features, depth_, rows, next_rows)
                              : select_strips(saved.strips, format, depth_, next_rows));
    for (size_t part = outputs.size(); part-- > 0;) {
      group.multipliers[part]->multiply_tile(gradient_rows, rows,
                                             select_upcoming_rows(visit, rows, part, outputs.size()));
    }
  };
  for (RowRange rows; rows.end < visit.row_count;) {
    rows = {rows.end, std::min(rows.end + tile_row_count, visit.row_count)};
    rows = outliers ? outliers->find_run(rows) : rows;
    propagate_rows(groups[outliers && !outliers->has_row(rows.begin) ? 1 : 0], rows);
  }
  for (std::optional<StripMultiplier>& multiplier : groups[0].multipliers) {
    check_invariant(!multiplier || multiplier->finish_rows(), "no code of a gradient saturates");
  }
  for (const GradientGroup& group : groups) {
    auto* values = reinterpret_cast<float*>(group.sums);
    decode_transposed_sums(product, group.sums, group.scales, values);
    if (values != sums) {
      copy_rows(view_matrix(values, 1, sum_count), view_matrix(sums, 1, sum_count), {.accumulate = true});
    }
  }
}

void SubgraphLinear::add_tensor_gradients(std::span<const float> sums, std::span<float> gradient,
                                          ThreadPool& pool) const {
  sums = sums.subspan(first_sum_);
  visit_row_tasks(shape_.part_width, column_count_, pool, [&](RowRange inputs) {
    for (const LinearShape::Term& term : shape_.terms) {
      const float* part_sums = &sums[size_t{term.part} * part_column_count_ * column_count_];
      transpose_values(
          inputs, shape_.output_count,
          [&](size_t input, size_t output) { return part_sums[input * column_count_ + output]; },
          [&](size_t input, size_t output, float sum) {
            gradient[term.weight.offset + output * shape_.part_width + input] += sum;
          });
    }
  });
  for (size_t output = 0; shape_.bias && output < shape_.output_count; ++output) {
    gradient[shape_.bias->offset + output] += sums[size_t{depth_} * column_count_ + output];
  }
}

FeatureCodes encode_features(const LinearInput& features, uint32_t part_count, uint32_t part_column_count,
                             uint32_t row_count, Arena& memory, Arena& scratch) {
  const uint32_t depth = part_count * part_column_count;
  float* centers = memory.allocate_zeros(depth);
  auto* steps = memory.allocate_values<float>(depth);
  auto* strips = memory.allocate_values<uint32_t>(count_strip_words(StripFormat::kInt16, row_count, depth));
  float* maxima = scratch.allocate_zeros(depth);
  const MatrixView rows = view_matrix(scratch.allocate_values<float>(size_t{row_count} * part_column_count),
                                      row_count, part_column_count);
  for (uint32_t part = 0, first = 0; part < part_count && row_count > 0; ++part, first += part_column_count) {
    const MatrixView source_rows = view_matrix(features.parts[part].values, UINT32_MAX, part_column_count);
    visit_tiles(row_count, kStripRowCount, [&](RowRange strip, RowRange /*next_rows*/) {
      constexpr uint32_t kPrefetchDistance = 4 * kStripRowCount;
      for (uint32_t row = strip.begin + kPrefetchDistance;
           row < std::min(strip.end + kPrefetchDistance, row_count); ++row) {
        prefetch_values(std::span(source_rows.get_row(features.feature_rows[row]), part_column_count), 0,
                        part_column_count);
      }
      copy_rows(source_rows, rows.get_rows(strip), {.source_rows = features.feature_rows + strip.begin});
    });
    add_column_sums(rows, centers + first);
    for (float& center : std::span(centers + first, part_column_count)) {
      center /= static_cast<float>(row_count);
    }
    for (uint32_t row = 0; row < row_count; ++row) {
      float* values = rows.get_row(row);
#pragma omp simd
      for (size_t column = 0; column < part_column_count; ++column) {
        values[column] -= centers[first + column];
      }
    }
    raise_column_maxima(rows.get_row(0), row_count, part_column_count, maxima + first);
    StripSource source =
        make_strip_source({rows.get_row(0), maxima + first}, part_column_count, steps + first, scratch);
    source.first_column = first;
    encode_strips(source, row_count, depth, {.int16_rows = strips});
  }
  const FloatRows parts = {{features.parts[0].values, features.parts[1].values},
                           part_count,
                           part_column_count,
                           features.feature_rows};
  return {strips, centers, steps,
          row_count > 0 ? subtract_sampled_rows(parts, features.parts, row_count, memory) : nullptr};
}

}  // namespace halograph
