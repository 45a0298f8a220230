#include "dataset/input/feature_input.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <numeric>

#include "dataset/input/node_sets.h"

namespace halograph {
namespace {

// The values of a column that lie beyond one end of its limit.
struct ClippedValues {
  uint64_t count = 0;
  float minimum = HUGE_VALF;
  float maximum = -HUGE_VALF;
};

// Throws kInvalidArgument if clipping would make frequent, different values of a column equal. They may be
// several markers, or the upper classes of a quantity such as a capacity.
void check_clipping_merges_no_frequent_values(const ColumnScalings& result,
                                              const ColumnStatistics& statistics, const ScanRows& scan_rows,
                                              std::span<const std::string> names) {
  constexpr uint64_t kMinValuesPerClippedValue = 20;
  const auto is_frequent = [&](uint32_t column, uint64_t count) {
    const uint64_t value_count = statistics.moments[column].get_count() + result.outliers.at(column).count;
    return count * kMinValuesPerClippedValue > value_count;
  };
  // Below and above each scaling's offset.
  std::vector<std::pair<ColumnScaling, std::array<ClippedValues, 2>>> columns;
  for (const ColumnScaling& scaling : result.scalings) {
    if (scaling.limit && is_frequent(scaling.begin, result.outliers.at(scaling.begin).count)) {
      columns.push_back({scaling, {}});
    }
  }
  if (columns.empty()) {
    return;
  }
  scan_rows([&](std::span<const float> values) {
    for (size_t offset = 0; offset < values.size(); offset += statistics.moments.size()) {
      for (auto& [scaling, ends] : columns) {
        const float value = values[offset + scaling.begin];
        if (std::abs(value - scaling.offset) > scaling.limit.value_or(HUGE_VAL) * scaling.scale) {
          ClippedValues& clipped = ends[value > scaling.offset ? 1 : 0];
          clipped = {clipped.count + 1, std::min(clipped.minimum, value), std::max(clipped.maximum, value)};
        }
      }
    }
  });
  for (const auto& [scaling, ends] : columns) {
    for (const ClippedValues& clipped : ends) {
      if (clipped.minimum < clipped.maximum && is_frequent(scaling.begin, clipped.count)) {
        throw_error(
            ErrorCode::kInvalidArgument,
            "feature column {} has {} outliers from {} to {}, which clipping would make equal; pass "
            "--outliers clip if they are errors or markers, or --outliers keep if their values matter",
            describe_matrix_columns({&scaling.begin, 1}, names), clipped.count, clipped.minimum,
            clipped.maximum);
      }
    }
  }
}

}  // namespace

FeatureInput::FeatureInput(const std::filesystem::path& directory, std::vector<std::string> names,
                           const std::string& missing_value_policy, const FeatureKind& kind,
                           const RecordedImputation& recorded, const std::filesystem::path& nodes_path)
    : reader_(directory / kind.file_name),
      names_(std::move(names)),
      summation_(kind.has_ordered_rows || recorded.samples_all_statistics || recorded.depends_on_row_order
                     ? Summation::kRounded
                     : Summation::kExact),
      scaling_(recorded.scaling) {
  if (reader_.get_row_count() < kind.min_row_count || reader_.get_row_count() > kind.max_row_count ||
      reader_.get_column_count() < 1 || reader_.get_column_count() > kind.max_column_count) {
    throw_error(ErrorCode::kInvalidArgument, "{} has shape {}, expected {} to {} rows and 1 to {} columns",
                reader_.get_path().native(), format_npy_shape(reader_.get_header().shape), kind.min_row_count,
                kind.max_row_count, kind.max_column_count);
  }
  if (!nodes_path.empty()) {
    row_nodes_.emplace(nodes_path);
    copy_sample(nodes_path.parent_path() / "feature_sample.npy");
  }
  const std::map<uint32_t, std::string>& derived_policies = recorded.derived_policies;
  missing_counts_ = std::vector<std::atomic<uint32_t>>(get_column_count());
  for (uint32_t column = 0; column < get_column_count(); ++column) {
    auto entry = derived_policies.upper_bound(column);
    // With "refuse", the derived columns had no missing values.
    const std::string& policy = entry != derived_policies.begin() && (--entry)->second != "refuse"
                                    ? entry->second
                                    : missing_value_policy;
    uses_mean_.push_back(policy == "mean");
    is_mean_recorded_.push_back(policy == "mean" && recorded.replacements.find_value(column));
    replacements_.push_back(policy == "refuse" ? std::numeric_limits<float>::quiet_NaN() : 0);
  }
  const uint32_t first_derived_column =
      derived_policies.empty() ? get_column_count() : derived_policies.begin()->first;
  const uint32_t always_sampled_count = recorded.samples_all_statistics ? first_derived_column : 0;
  is_sampled_.assign(get_column_count(), kind.has_ordered_rows || recorded.samples_all_statistics);
  if (std::ranges::count(replacements_, 0.0F) > 0 && kind.has_ordered_rows &&
      always_sampled_count < get_column_count()) {
    // The sample may miss the few nodes that have a value.
    constexpr uint64_t kMinSampledValueCount = 256;
    const std::vector<ColumnMoments> moments =
        compute_column_moments(get_column_count(), /*pool_width=*/1,
                               std::bind_front(&FeatureInput::scan_sample_rows, this), summation_);
    for (size_t column = always_sampled_count; column < moments.size(); ++column) {
      is_sampled_[column] = moments[column].get_count() >= std::min(kMinSampledValueCount, get_row_count());
    }
  }
  if (std::ranges::count(uses_mean_, true) > 0) {
    const std::vector<ColumnMoments>& moments = get_statistics().moments;
    for (size_t column = 0; column < moments.size(); ++column) {
      if (uses_mean_[column]) {
        const bool is_refused = recorded.requires_recorded_means && column >= kMaxRecordedReplacementCount;
        replacements_[column] = recorded.replacements.find_value(column).value_or(
            is_refused ? NAN : static_cast<float>(moments[column].get_mean()));
      }
    }
  }
}

bool FeatureInput::has_missing_values() const {
  return std::ranges::any_of(missing_counts_, [](uint32_t count) { return count > 0; });
}

void FeatureInput::record_replacements(uint32_t first_column, ReplacementRecord& record) const {
  record.columns.resize(std::min(first_column + get_column_count(), kMaxRecordedReplacementCount));
  for (size_t column = 0; first_column + column < record.columns.size(); ++column) {
    const float value = replacements_[column];
    // A later input may have missing values where this one must have none.
    record.columns[first_column + column] = {
        std::isnan(value) ? static_cast<float>(get_statistics().moments[column].get_mean()) : value,
        missing_counts_[column] > 0};
  }
}

bool FeatureInput::has_unsampled_means() const {
  std::vector<ColumnMoments> sample_moments;
  for (uint32_t column = 0; column < get_column_count(); ++column) {
    if (!uses_mean_[column] || is_sampled_[column] || missing_counts_[column] == 0) {
      continue;
    }
    if (sample_moments.empty()) {
      sample_moments =
          compute_column_statistics(get_column_count(), kFeatureLimits, scaling_,
                                    std::bind_front(&FeatureInput::scan_sample_rows, this), summation_)
              .moments;
    }
    if (static_cast<float>(sample_moments[column].get_mean()) != replacements_[column]) {
      return true;
    }
  }
  return false;
}

const ColumnStatistics& FeatureInput::get_statistics() const {
  if (!statistics_) {
    statistics_ =
        compute_column_statistics(get_column_count(), kFeatureLimits, scaling_,
                                  std::bind_front(&FeatureInput::scan_statistics_rows, this), summation_);
  }
  return *statistics_;
}

void FeatureInput::scan_sample_rows(const VisitRows& visit_rows) const {
  scan_sample([&](uint64_t /*first_row*/, std::span<const float> values) { visit_rows(values); });
}

void FeatureInput::scan_statistics_rows(const VisitRows& visit_rows) const {
  for (const bool is_sample : {true, false}) {
    std::vector<uint32_t> other_columns;
    for (uint32_t column = 0; column < get_column_count(); ++column) {
      other_columns.insert(other_columns.end(), is_sampled_[column] == is_sample ? 0 : 1, column);
    }
    if (other_columns.size() == get_column_count()) {
      continue;
    }
    scan_batches(is_sample, [&](uint64_t /*first_row*/, std::span<float> values) {
      for (size_t offset = 0; offset < values.size(); offset += is_sampled_.size()) {
        for (const uint32_t column : other_columns) {
          values[offset + column] = std::numeric_limits<float>::quiet_NaN();
        }
      }
      visit_rows(values);
    });
  }
}

std::vector<float> FeatureInput::read_rows(uint64_t first_row, uint64_t row_count) const {
  std::vector<float> values(row_count * get_column_count());
  reader_.read_rows(first_row, std::span(values));
  for (size_t index = 0; index < values.size(); ++index) {
    if (std::isfinite(values[index])) [[likely]] {
      continue;
    }
    const uint32_t column = index % get_column_count();
    if (std::isinf(values[index]) || std::isnan(replacements_[column])) {
      throw_error(ErrorCode::kInvalidArgument, "{}: row {}, column {}: the value is {}",
                  reader_.get_path().native(), first_row + index / get_column_count(),
                  describe_matrix_columns({&column, 1}, names_),
                  std::isinf(values[index]) ? "infinite as a float32; replace it with a number"
                  : uses_mean_[column]
                      ? fmt::format("missing, and a model records the means of only its first {} columns; "
                                    "replace it with a number, or pass --missing-features mean to use this "
                                    "graph's mean",
                                    kMaxRecordedReplacementCount)
                      : "NaN; replace it with a number, or pass --missing-features mean or zero");
    }
    values[index] = replacements_[column];
    missing_counts_[column].fetch_add(1, std::memory_order_relaxed);
  }
  return values;
}

void FeatureInput::scan_sample(
    const std::function<void(uint64_t, std::span<const float>)>& visit_rows) const {
  scan_batches(/*is_sample=*/true, visit_rows);
}

std::vector<int64_t> FeatureInput::read_row_nodes(uint64_t first_row, uint64_t row_count) const {
  std::vector<int64_t> nodes(row_count);
  if (row_nodes_) {
    row_nodes_->read_rows(first_row, std::span(nodes));
  } else {
    std::iota(nodes.begin(), nodes.end(), first_row);
  }
  return nodes;
}

std::pair<uint64_t, uint64_t> FeatureInput::compute_batch_layout(bool is_sample) const {
  constexpr uint64_t kValuesPerBatch = 1 << 18;
  constexpr uint64_t kMaxRowsPerBatch = 128;
  constexpr uint64_t kBatchCount = 512;
  const uint64_t batch_size = std::clamp<uint64_t>(kValuesPerBatch / get_column_count(), 1,
                                                   is_sample ? kMaxRowsPerBatch : kValuesPerBatch);
  return {batch_size, std::max(batch_size, is_sample ? get_row_count() / kBatchCount : 0)};
}

void FeatureInput::copy_sample(const std::filesystem::path& path) {
  const auto [batch_size, stride] = compute_batch_layout(/*is_sample=*/true);
  std::vector<uint32_t> rows(get_row_count() / stride * batch_size +
                             std::min(get_row_count() % stride, batch_size));
  scan_integers(*row_nodes_, [&](uint64_t row, uint64_t node) {
    if (node % stride < batch_size) {
      rows[node / stride * batch_size + node % stride] = row;
    }
  });
  NpyWriter<float> writer(path);
  std::vector<float> values(get_column_count());
  for (const uint32_t row : rows) {
    reader_.read_rows(row, std::span(values));
    writer.append_values(values);
  }
  writer.finish_file({rows.size(), values.size()});
  sample_.emplace(path);
}

void FeatureInput::scan_batches(bool is_sample,
                                const std::function<void(uint64_t, std::span<float>)>& visit_rows) const {
  const auto [batch_size, stride] = compute_batch_layout(is_sample);
  std::vector<float> values;
  for (uint64_t first_row = 0; first_row < get_row_count(); first_row += stride) {
    values.resize(std::min(batch_size, get_row_count() - first_row) * get_column_count());
    if (is_sample && sample_) {
      sample_->read_rows(first_row / stride * batch_size, std::span(values));
    } else {
      reader_.read_rows(first_row, std::span(values));
    }
    std::ranges::replace_if(
        values, [](float value) { return std::isinf(value); }, std::numeric_limits<float>::quiet_NaN());
    visit_rows(first_row, values);
  }
}

ColumnScalings FeatureInput::compute_scalings(bool keeps_heavy_tails) const {
  const ScanRows scan_rows = std::bind_front(&FeatureInput::scan_statistics_rows, this);
  ScalingOptions options = scaling_;
  options.keeps_heavy_tails = keeps_heavy_tails;
  const ColumnStatistics statistics =
      keeps_heavy_tails && !get_statistics().outliers.empty()
          ? compute_column_statistics(get_column_count(), kFeatureLimits, options, scan_rows, summation_)
          : get_statistics();
  ColumnScalings result = compute_column_scalings(statistics, kFeatureLimits, options, scan_rows, summation_);
  if (!scaling_.outlier_policy) {
    check_clipping_merges_no_frequent_values(result, statistics, scan_rows, names_);
  }
  return result;
}

void FeatureInput::report_missing_values(std::vector<std::string>& notes) const {
  std::map<std::string_view, std::vector<uint32_t>> replaced_columns;
  for (uint32_t column = 0; column < get_column_count(); ++column) {
    if (missing_counts_[column] > 0) {
      const char* mean_name = is_mean_recorded_[column] ? "the training graph's mean" : "the column's mean";
      replaced_columns[uses_mean_[column] ? mean_name : "0"].push_back(column);
    }
  }
  for (const auto& [replacement_name, columns] : replaced_columns) {
    uint64_t missing_count = 0;
    for (const uint32_t column : columns) {
      missing_count += missing_counts_[column];
    }
    notes.push_back(
        fmt::format("warning: {} replaces {} missing values of the features {}; see --missing-features",
                    replacement_name, missing_count, describe_matrix_columns(columns, names_)));
  }
}

std::string describe_matrix_columns(std::span<const uint32_t> columns, std::span<const std::string> names) {
  constexpr size_t kMaxListedColumns = 8;
  std::vector<std::string> items;
  for (const uint32_t column : columns.first(std::min(columns.size(), kMaxListedColumns))) {
    items.push_back(names.empty() ? std::to_string(column) : fmt::format("{:?}", names[column]));
  }
  return fmt::format(
      "{}{}", fmt::join(items, ", "),
      columns.size() > items.size() ? fmt::format(" and {} more", columns.size() - items.size()) : "");
}

}  // namespace halograph
