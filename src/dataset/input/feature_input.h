// The node features or edge features of the NumPy layout.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/standardization.h"
#include "dataset/format.h"
#include "dataset/input/column_scaling.h"
#include "dataset/npy.h"

namespace halograph {

struct FeatureKind {
  const char* file_name;
  uint64_t min_row_count;
  uint64_t max_row_count;
  uint32_t max_column_count;
  // A sample of rows whose order is arbitrary would make the dataset depend on that order.
  bool has_ordered_rows;
};

constexpr FeatureKind kNodeFeatures = {"features.npy", 1, kMaxNodeCount, kMaxFeatureCount, true};
constexpr FeatureKind kEdgeFeatures = {"edge_features.npy", 0, kMaxEdgeCount, kMaxEdgeFeatureCount, false};
constexpr FeatureKind kPairFeatures = {"edge_label_features.npy", 0, kMaxEdgeCount, kMaxEdgeFeatureCount,
                                       false};

// What a model's training input determines about missing values. PrepareOptions describes the fields.
struct RecordedImputation {
  bool samples_all_statistics = false;
  std::map<uint32_t, std::string> derived_policies;
  ReplacementRecord replacements;
  bool requires_recorded_means = false;
  // As PrepareOptions::depends_on_edge_order.
  bool depends_on_row_order = false;
  // A mean omits the outliers.
  ScalingOptions scaling;
};

class FeatureInput {
 public:
  // Opens kind.file_name. `names` is empty or has one name per column. `missing_value_policy` says what
  // replaces NaN: "mean", "zero" or "refuse". `nodes_path` is an ImportFindings::feature_nodes_file.
  FeatureInput(const std::filesystem::path& directory, std::vector<std::string> names,
               const std::string& missing_value_policy, const FeatureKind& kind = kNodeFeatures,
               const RecordedImputation& recorded = {}, const std::filesystem::path& nodes_path = {});

  uint64_t get_row_count() const { return reader_.get_row_count(); }
  uint32_t get_column_count() const { return reader_.get_column_count(); }
  const std::vector<std::string>& get_names() const { return names_; }

  // Returns finite values, or throws kInvalidArgument. Thread-safe.
  std::vector<float> read_rows(uint64_t first_row, uint64_t row_count) const;

  // The node of each of those rows. Thread-safe.
  std::vector<int64_t> read_row_nodes(uint64_t first_row, uint64_t row_count) const;
  bool are_rows_nodes() const { return !row_nodes_; }

  // Calls visit_rows(first_row, values) for all rows of a small matrix, or for evenly spaced batches of a
  // large one, in the order of the nodes. A value that is not finite is NaN.
  void scan_sample(const std::function<void(uint64_t, std::span<const float>)>& visit_rows) const;

  ColumnScalings compute_scalings(bool keeps_heavy_tails = false) const;

  // Appends a warning if read_rows has replaced any value.
  void report_missing_values(std::vector<std::string>& notes) const;

  // Whether read_rows has replaced any value.
  bool has_missing_values() const;

  // Records the replacements after all calls of read_rows. `first_column` is this matrix's in the dataset.
  void record_replacements(uint32_t first_column, ReplacementRecord& record) const;

  // Whether read_rows has replaced a value with another mean than samples_all_statistics gives.
  bool has_unsampled_means() const;

 private:
  // The row count of a batch, and the distance between the first rows of two batches.
  std::pair<uint64_t, uint64_t> compute_batch_layout(bool is_sample) const;
  void copy_sample(const std::filesystem::path& path);
  void scan_batches(bool is_sample, const std::function<void(uint64_t, std::span<float>)>& visit_rows) const;
  // Visits the values that the statistics cover. All others are NaN.
  void scan_statistics_rows(const VisitRows& visit_rows) const;
  void scan_sample_rows(const VisitRows& visit_rows) const;
  // Of scan_statistics_rows, computed at the first call. Not thread-safe.
  const ColumnStatistics& get_statistics() const;

  NpyReader reader_;
  std::optional<NpyReader> row_nodes_;
  // With row_nodes_, the rows of the sampled nodes, so that their random reads happen once.
  std::optional<NpyReader> sample_;
  std::vector<std::string> names_;
  Summation summation_;
  ScalingOptions scaling_;
  mutable std::optional<ColumnStatistics> statistics_;
  // Whether a column's replacement is its mean.
  std::vector<bool> uses_mean_;
  // Whether that mean is the one of a model's training graph.
  std::vector<bool> is_mean_recorded_;
  // Whether a column's statistics cover only the sample, as opposed to all rows.
  std::vector<bool> is_sampled_;
  // One per column; NaN if a missing value is refused.
  std::vector<float> replacements_;
  mutable std::vector<std::atomic<uint32_t>> missing_counts_;
};

// A shortened list of the quoted names of `columns` or, if `names` is empty, of their indices.
std::string describe_matrix_columns(std::span<const uint32_t> columns, std::span<const std::string> names);

}  // namespace halograph
