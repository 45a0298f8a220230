#include "dataset/input/label_input.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <set>

#include "dataset/format.h"
#include "dataset/input/text_lines.h"

namespace halograph {
namespace {

constexpr uint64_t kValuesPerRead = 1 << 16;
// Below this many outputs, integer labels are classes even if most classes are absent.
constexpr size_t kSmallClassCount = 64;
// Fewer distinct labels are classes even if most occur once.
constexpr size_t kMinNameCount = 16;

// What the labels look like, NaN aside.
struct LabelStatistics {
  bool has_fraction = false;
  uint64_t complete_row_count = 0;
  bool is_one_hot = true;
  double minimum = 0;
  double maximum = 0;
  std::vector<bool> has_class = std::vector<bool>(kMaxOutputCount);

  void add_row(std::span<const double> values) {
    double sum = 0;
    for (const double value : values) {
      sum += value;
      if (!std::isnan(value)) {
        has_fraction = has_fraction || std::trunc(value) != value;
        minimum = std::min(minimum, value);
        maximum = std::max(maximum, value);
      }
      if (value >= 0 && value < kMaxOutputCount) {
        has_class[static_cast<size_t>(value)] = true;
      }
    }
    complete_row_count += std::isnan(sum) ? 0 : 1;
    is_one_hot = is_one_hot && (std::isnan(sum) || sum == 1);
  }
};

// Why integer labels of one column may not be classes; empty if they are.
std::string find_class_ambiguity(const LabelStatistics& statistics, bool has_float_dtype) {
  if (statistics.minimum == -1 && statistics.maximum == 1 && !statistics.has_class[0]) {
    return "the labels are -1 and 1, but a negative class means unlabeled; write 0 for the class -1 or pass "
           "--text-labels for a table, or pass "
           "--task multiclass if those rows are unlabeled";
  }
  const double class_count = std::ranges::count(statistics.has_class, true);
  const bool is_sparse = statistics.maximum >= std::max<double>(2 * class_count, kSmallClassCount);
  const bool is_class_range = statistics.minimum >= -1 && statistics.maximum < std::max(class_count, 2.0);
  if (is_sparse || statistics.maximum >= kMaxOutputCount || (has_float_dtype && !is_class_range)) {
    return fmt::format(
        "whole numbers up to {} can be classes or values; pass --task multiclass or --task "
        "regression",
        statistics.maximum);
  }
  return {};
}

}  // namespace

uint64_t count_label_names(const std::filesystem::path& path) {
  const NpyReader labels(path);
  if (labels.get_column_count() != 1) {
    return labels.get_column_count();
  }
  LabelStatistics statistics;
  std::vector<double> values;
  for (uint64_t row = 0; row < labels.get_row_count(); row += values.size()) {
    values.resize(std::min(kValuesPerRead, labels.get_row_count() - row));
    labels.read_rows(row, std::span(values));
    statistics.add_row(values);
  }
  return statistics.has_fraction || statistics.maximum >= kMaxOutputCount
             ? 1
             : static_cast<uint64_t>(statistics.maximum) + 1;
}

LabelInput::LabelInput(uint64_t row_count, std::optional<Task> task, uint32_t output_count, LabelKind kind)
    : kind_(std::move(kind)),
      task_(task.value_or(Task::kMulticlass)),
      output_count_(std::max(output_count, 1U)),
      is_labeled_(row_count) {}

LabelInput::LabelInput(const std::filesystem::path& directory, uint64_t row_count, std::optional<Task> task,
                       uint32_t output_count, LabelKind kind)
    : LabelInput(row_count, task, output_count, std::move(kind)) {
  if (!std::filesystem::exists(directory / kind_.file_name)) {
    return;
  }
  labels_.emplace(directory / kind_.file_name);
  if (labels_->get_row_count() != row_count || labels_->get_column_count() < 1 ||
      labels_->get_column_count() > kMaxOutputCount) {
    throw_error(ErrorCode::kInvalidArgument,
                "{} has shape {}, expected {} rows, as in {}, and 1 to {} columns",
                labels_->get_path().native(), format_npy_shape(labels_->get_header().shape), row_count,
                kind_.row_file_name, kMaxOutputCount);
  }
  const std::filesystem::path names_path = directory / "label_names.txt";
  if (kind_.has_names && std::filesystem::exists(names_path)) {
    scan_text_lines(names_path, [&](uint64_t line_number, std::string_view line) {
      if (line_number > kMaxOutputCount || line.empty()) {
        throw_error(ErrorCode::kInvalidArgument, "{}: line {} is blank or beyond the limit of {} names",
                    names_path.native(), line_number, kMaxOutputCount);
      }
      label_names_.emplace_back(line);
    });
  }
  task_ = task ? *task : infer_task();
  if (task_ == Task::kMulticlass &&
      std::set(label_names_.begin(), label_names_.end()).size() < label_names_.size()) {
    throw_error(ErrorCode::kInvalidArgument, "{} gives two classes the same name", names_path.native());
  }
  count_outputs(output_count_);
  if (output_count > 0 && output_count != output_count_) {
    throw_error(ErrorCode::kInvalidArgument, "{} has {} outputs, expected {}", labels_->get_path().native(),
                output_count_, output_count);
  }
  if (!label_names_.empty() && label_names_.size() != output_count_) {
    throw_error(ErrorCode::kInvalidArgument, "{} has {} lines, but the {} labels have {} outputs",
                names_path.native(), label_names_.size(), get_task_name(task_), output_count_);
  }
}

template <typename VisitRow>
void LabelInput::scan_rows(uint64_t begin, uint64_t end, const VisitRow& visit_row) const {
  const uint64_t column_count = labels_->get_column_count();
  std::vector<double> values;
  while (begin < end) {
    values.resize(std::min(kValuesPerRead / column_count, end - begin) * column_count);
    labels_->read_rows(begin, std::span(values));
    for (size_t offset = 0; offset < values.size(); offset += column_count) {
      visit_row(begin++, std::span<const double>(&values[offset], column_count));
    }
  }
}

Task LabelInput::infer_task() const {
  LabelStatistics statistics;
  scan_rows(0, is_labeled_.size(),
            [&](uint64_t, std::span<const double> values) { statistics.add_row(values); });
  if (statistics.has_fraction) {
    return Task::kRegression;
  }
  const bool has_one_column = labels_->get_column_count() == 1;
  std::string ambiguity;
  if (has_one_column) {
    const uint64_t class_count = std::ranges::count(statistics.has_class, true);
    if (class_count >= kMinNameCount && 2 * class_count > statistics.complete_row_count) {
      ambiguity = fmt::format(
          "{} labels have {} distinct values, so they may be names or amounts instead of classes; select "
          "another column or none with --label-columns, or pass --task multiclass or --task regression",
          statistics.complete_row_count, class_count);
    } else if (label_names_.size() <= 1) {
      ambiguity = find_class_ambiguity(statistics, labels_->get_header().type.kind == NpyKind::kFloat);
    }
  } else if (statistics.minimum < 0 || statistics.maximum > 1) {
    ambiguity =
        "columns of whole numbers other than 0 and 1 need --task regression, or --task multilabel if a "
        "negative value means unlabeled";
  } else if (statistics.complete_row_count == 0) {
    ambiguity = "no row has a value in every column; check the labels, or pass --task";
  } else if (statistics.is_one_hot) {
    ambiguity = "every row has exactly one 1; pass --task multiclass or --task multilabel";
  }
  if (!ambiguity.empty()) {
    throw_error(ErrorCode::kInvalidArgument, "{}: the task is ambiguous: {}", labels_->get_path().native(),
                ambiguity);
  }
  return has_one_column ? Task::kMulticlass : Task::kMultilabel;
}

int32_t LabelInput::convert_to_class(uint64_t row, std::span<const double> values) const {
  if (values.size() > 1) {
    const size_t one_count = std::ranges::count(values, 1);
    const size_t zero_count = std::ranges::count(values, 0);
    if (one_count == 1 && zero_count == values.size() - 1) {
      return std::ranges::find(values, 1) - values.begin();
    }
    if (std::ranges::any_of(values, [](double value) { return value > 0; })) {
      throw_error(ErrorCode::kInvalidArgument, "{}: row {} is not one-hot, as --task multiclass requires",
                  labels_->get_path().native(), row);
    }
    return -1;
  }
  const double value = values[0];
  if (!std::isnan(value) && (std::trunc(value) != value || std::isinf(value) || value >= kMaxOutputCount)) {
    throw_error(ErrorCode::kInvalidArgument, "{}: row {}: class {} is not a whole number below {}",
                labels_->get_path().native(), row, value, kMaxOutputCount);
  }
  return value >= 0 ? static_cast<int32_t>(value) : -1;
}

float LabelInput::convert_to_target(uint64_t row, double value) const {
  const bool is_multilabel = task_ == Task::kMultilabel;
  if (std::isnan(value) || (is_multilabel && value < 0)) {
    return std::numeric_limits<float>::quiet_NaN();
  }
  if (is_multilabel ? value != 0 && value != 1 : std::abs(value) > std::numeric_limits<float>::max()) {
    throw_error(ErrorCode::kInvalidArgument, "{}: row {}: label {} is not {}", labels_->get_path().native(),
                row, value, is_multilabel ? "0 or 1, as --task multilabel requires" : "a finite float32");
  }
  return static_cast<float>(value);
}

void LabelInput::count_outputs(uint32_t min_class_count) {
  output_count_ = labels_->get_column_count();
  std::vector<std::string> single_name;
  bool has_other_class = false;
  if (task_ == Task::kMulticlass && output_count_ == 1) {
    // A single name is the name of the column, unless there is only one class.
    if (label_names_.size() == 1) {
      single_name = std::exchange(label_names_, {});
    }
    output_count_ = std::max<size_t>(label_names_.size(), min_class_count);
  }
  scan_rows(0, is_labeled_.size(), [&](uint64_t row, std::span<const double> values) {
    if (task_ == Task::kMulticlass) {
      const int32_t node_class = convert_to_class(row, values);
      output_count_ = std::max<uint32_t>(output_count_, node_class + 1);
      is_labeled_[row] = node_class >= 0;
      has_other_class |= node_class > 0;
    } else {
      const auto is_missing = [&](double value) { return std::isnan(convert_to_target(row, value)); };
      is_labeled_[row] = std::ranges::count_if(values, is_missing) < std::ssize(values);
    }
  });
  // Without its name, that class would be scored as the first one of a model.
  if (!single_name.empty() && !has_other_class && min_class_count > 1) {
    throw_error(ErrorCode::kInvalidArgument, "every label is {:?}, which is none of the model's {} classes",
                single_name.front(), min_class_count);
  }
}

std::vector<uint32_t> LabelInput::read_target_words(uint64_t first_row, uint64_t row_count) const {
  std::vector<uint32_t> words;
  if (!labels_) {
    // All bits set is both a negative class and a NaN.
    words.assign(row_count * (task_ == Task::kMulticlass ? 1 : output_count_), UINT32_MAX);
    return words;
  }
  scan_rows(first_row, first_row + row_count, [&](uint64_t row, std::span<const double> values) {
    if (task_ == Task::kMulticlass) {
      words.push_back(convert_to_class(row, values));
      return;
    }
    for (const double value : values) {
      words.push_back(std::bit_cast<uint32_t>(convert_to_target(row, value)));
    }
  });
  return words;
}

ColumnScalings LabelInput::compute_scalings(std::span<const Split> splits,
                                            const ScalingOptions& options) const {
  if (!labels_ || task_ != Task::kRegression) {
    return {};
  }
  std::vector<float> targets;
  const auto scan_training_rows = [&](const VisitRows& visit_rows) {
    scan_rows(0, splits.size(), [&](uint64_t row, std::span<const double> values) {
      if (splits[row] == Split::kTrain) {
        targets.assign(values.begin(), values.end());
        visit_rows(targets);
      }
    });
  };
  return compute_column_scalings(compute_column_statistics(output_count_, kTargetLimits, options,
                                                           scan_training_rows, Summation::kRounded),
                                 kTargetLimits, options, scan_training_rows, Summation::kRounded);
}

}  // namespace halograph
