// The labels of the NumPy layout.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/task.h"
#include "dataset/input/column_scaling.h"
#include "dataset/npy.h"

namespace halograph {

// What the rows of the labels describe.
struct LabelKind {
  std::string file_name = "labels.npy";
  std::string row_noun = "node";
  // The file that defines the rows.
  std::string row_file_name = "features.npy";
  // Whether label_names.txt belongs to these labels.
  bool has_names = true;
};

// The number of names that the labels in `path` need: one per column or, with one column, one per class.
uint64_t count_label_names(const std::filesystem::path& path);

// Reads the labels and label_names.txt. Without the former, every row is unlabeled.
class LabelInput {
 public:
  // Scans the labels, and infers the task unless `task` gives it. Throws kInvalidArgument for labels that
  // are ambiguous or do not fit the task, or `output_count` if that is not 0.
  LabelInput(const std::filesystem::path& directory, uint64_t row_count, std::optional<Task> task,
             uint32_t output_count, LabelKind kind = {});

  // Every row is unlabeled.
  LabelInput(uint64_t row_count, std::optional<Task> task, uint32_t output_count, LabelKind kind = {});

  const LabelKind& get_kind() const { return kind_; }
  uint64_t get_row_count() const { return is_labeled_.size(); }
  bool has_labels() const { return labels_.has_value(); }
  Task get_task() const { return task_; }
  uint32_t get_output_count() const { return output_count_; }
  const std::vector<std::string>& get_label_names() const { return label_names_; }
  // Whether the row has a value for at least one output.
  bool is_labeled(uint64_t row) const { return is_labeled_[row]; }

  // The targets of `row_count` rows as a dataset stores them. Thread-safe.
  std::vector<uint32_t> read_target_words(uint64_t first_row, uint64_t row_count) const;

  // For the badly scaled targets of a regression task, from the training rows alone.
  ColumnScalings compute_scalings(std::span<const Split> splits, const ScalingOptions& options) const;

 private:
  // Calls visit_row(row, values) for the rows in [begin, end).
  template <typename VisitRow>
  void scan_rows(uint64_t begin, uint64_t end, const VisitRow& visit_row) const;
  Task infer_task() const;
  // Returns -1 for an unlabeled row.
  int32_t convert_to_class(uint64_t row, std::span<const double> values) const;
  // Returns NaN for a missing value.
  float convert_to_target(uint64_t row, double value) const;
  void count_outputs(uint32_t min_class_count);

  LabelKind kind_;
  std::optional<NpyReader> labels_;
  std::vector<std::string> label_names_;
  Task task_;
  uint32_t output_count_;
  std::vector<bool> is_labeled_;
};

}  // namespace halograph
