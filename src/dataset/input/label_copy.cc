#include "dataset/input/label_copy.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <map>
#include <numeric>

namespace halograph {
namespace {

// With fewer rows outside a column's most frequent value, agreement with the labels may be chance.
constexpr uint64_t kMinEvidenceRowCount = 16;
// Bounds the memory: only the first outputs are compared if there are more pairs of a feature and an output.
constexpr uint64_t kMaxPairCount = 1 << 17;
// Bounds the time of the comparison with targets.
constexpr uint64_t kMaxProductCount = 1 << 25;
// Allows for rounding after a change of units.
constexpr double kMinSquaredCorrelation = 0.9999;

// Calls visit_row(features, target_words) for the labeled rows of the sample.
template <typename VisitRow>
void scan_labeled_rows(const FeatureInput& features, const LabelInput& labels, const VisitRow& visit_row) {
  const size_t column_count = features.get_column_count();
  features.scan_sample([&](uint64_t first_row, std::span<const float> values) {
    const size_t row_count = values.size() / column_count;
    const std::vector<uint32_t> words = labels.read_target_words(first_row, row_count);
    for (size_t row = 0; row < row_count; ++row) {
      if (labels.is_labeled(first_row + row)) {
        visit_row(&values[row * column_count], &words[row * words.size() / row_count]);
      }
    }
  });
}

std::vector<uint32_t> find_class_copies(const FeatureInput& features, const LabelInput& labels,
                                        size_t class_count) {
  struct ClassValue {
    float value = 0;
    uint32_t row_count = 0;
  };
  std::vector<ClassValue> pairs(features.get_column_count() * class_count);
  std::vector<uint32_t> columns(features.get_column_count());
  std::iota(columns.begin(), columns.end(), 0);
  scan_labeled_rows(features, labels, [&](const float* values, const uint32_t* node_class) {
    std::erase_if(columns, [&](uint32_t column) {
      if (*node_class >= class_count || std::isnan(values[column])) {
        return false;
      }
      ClassValue& pair = pairs[column * class_count + *node_class];
      const bool has_changed = std::exchange(pair.value, values[column]) != values[column];
      return pair.row_count++ > 0 && has_changed;
    });
  });
  std::erase_if(columns, [&](uint32_t column) {
    // The first row of a class agrees with any column, so it is not counted.
    std::map<float, uint64_t> value_counts;
    uint64_t total_count = 0;
    uint64_t max_count = 0;
    for (const ClassValue& pair : std::span(pairs).subspan(column * class_count, class_count)) {
      const uint32_t count = std::max(pair.row_count, 1U) - 1;
      total_count += count;
      max_count = std::max(max_count, value_counts[pair.value] += count);
    }
    return total_count - max_count < kMinEvidenceRowCount;
  });
  return columns;
}

class Correlation {
 public:
  void add_pair(double feature, double target) {
    if (std::isnan(feature + target)) {
      return;
    }
    if (count_++ == 0) {
      first_feature_ = feature;
      first_target_ = target;
    }
    nonzero_count_ += feature != 0 ? 1 : 0;
    feature -= first_feature_;
    target -= first_target_;
    feature_sum_ += feature;
    target_sum_ += target;
    feature_square_sum_ += feature * feature;
    target_square_sum_ += target * target;
    product_sum_ += feature * target;
  }

  bool is_linear() const {
    const double covariance = count_ * product_sum_ - feature_sum_ * target_sum_;
    const double variance_product = (count_ * feature_square_sum_ - feature_sum_ * feature_sum_) *
                                    (count_ * target_square_sum_ - target_sum_ * target_sum_);
    return nonzero_count_ >= kMinEvidenceRowCount && variance_product > 0 &&
           covariance * covariance > kMinSquaredCorrelation * variance_product;
  }

 private:
  uint32_t count_ = 0;
  uint32_t nonzero_count_ = 0;
  // The sums are of differences from the first pair.
  double first_feature_ = 0;
  double first_target_ = 0;
  double feature_sum_ = 0;
  double target_sum_ = 0;
  double feature_square_sum_ = 0;
  double target_square_sum_ = 0;
  double product_sum_ = 0;
};

std::vector<uint32_t> find_target_copies(const FeatureInput& features, const LabelInput& labels,
                                         size_t target_count) {
  std::vector<Correlation> pairs(features.get_column_count() * target_count);
  uint64_t product_count = 0;
  scan_labeled_rows(features, labels, [&](const float* values, const uint32_t* target_words) {
    product_count += pairs.size();
    for (size_t pair = 0; product_count <= kMaxProductCount && pair < pairs.size(); ++pair) {
      pairs[pair].add_pair(values[pair / target_count],
                           std::bit_cast<float>(target_words[pair % target_count]));
    }
  });
  std::vector<uint32_t> columns;
  for (uint32_t column = 0; column < features.get_column_count(); ++column) {
    if (std::ranges::any_of(std::span(pairs).subspan(column * target_count, target_count),
                            &Correlation::is_linear)) {
      columns.push_back(column);
    }
  }
  return columns;
}

}  // namespace

std::vector<uint32_t> find_label_copies(const FeatureInput& features, const LabelInput& labels) {
  const size_t output_count =
      std::min<size_t>(labels.get_output_count(), kMaxPairCount / features.get_column_count());
  return labels.get_task() == Task::kMulticlass ? find_class_copies(features, labels, output_count)
                                                : find_target_copies(features, labels, output_count);
}

}  // namespace halograph
