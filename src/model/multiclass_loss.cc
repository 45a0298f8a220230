// Softmax cross-entropy or its focal loss. As in torch, the mean is weighted by the nodes' class weights.
// Their sample weights multiply those.
#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "common/error.h"
#include "kernels/rows.h"
#include "kernels/softmax.h"
#include "model/class_weights.h"
#include "model/loss.h"
#include "model/loss_function.h"
#include "model/metric_sums.h"

namespace halograph {
namespace {

class MulticlassLoss final : public Loss {
 public:
  MulticlassLoss(const ModelSpec& spec, NodeTargets targets, std::span<const LocalRowId> training_rows,
                 StaticExchange& exchange, size_t copy_count)
      : class_count_(spec.output_count),
        function_(spec.config),
        layout_(spec),
        splits_(std::move(targets.splits)),
        classes_(std::move(targets.classes)),
        sample_weights_(std::move(targets.sample_weights)) {
    validate_classes();
    std::vector<double> class_sizes(class_count_);
    for (const LocalRowId row : training_rows.first(training_rows.size() - copy_count)) {
      class_sizes[classes_[row]] += get_sample_weight(sample_weights_, row);
    }
    exchange.sum_over_partitions(class_sizes);
    const double training_count = std::accumulate(class_sizes.begin(), class_sizes.end(), 0.0);
    class_weights_ = compute_class_weights(spec, class_sizes, std::vector(class_count_, training_count));
    total_weight_ = std::inner_product(class_sizes.begin(), class_sizes.end(), class_weights_.begin(), 0.0);
    if (total_weight_ == 0 && training_count > 0 && spec.config.steps != 0) {
      throw_error(ErrorCode::kInvalidArgument, "class_weights is 0 for the class of every training node");
    }
    select_training_rows(training_rows, /*scale=*/1);
  }

  void select_training_rows(std::span<const LocalRowId> rows, double scale) override {
    training_classes_.clear();
    training_weights_.clear();
    for (const LocalRowId row : rows) {
      training_classes_.push_back(classes_[row]);
      if (!sample_weights_.empty()) {
        training_weights_.push_back(sample_weights_[row]);
      }
    }
    class_scales_.clear();
    for (const float weight : class_weights_) {
      class_scales_.push_back(total_weight_ > 0 ? scale * weight / total_weight_ : 0);
    }
  }

  double compute_gradient(Tile tile, const MatrixView& scores) const override {
    tile.prefetch_next_values(training_classes_);
    const int32_t* classes = &training_classes_[tile.get_rows().begin];
    const std::span<float> row_weights = tile.allocate_values<float>(scores.row_count);
    const std::span<float> losses = tile.allocate_values<float>(scores.row_count);
    for (uint32_t row = 0; row < scores.row_count; ++row) {
      row_weights[row] = static_cast<float>(
          class_scales_[classes[row]] * get_sample_weight(training_weights_, tile.get_rows().begin + row));
    }
    compute_losses(tile, scores, classes, row_weights, losses);
    return std::inner_product(losses.begin(), losses.end(), row_weights.begin(), 0.0);
  }

  size_t get_metric_sum_count() const override { return layout_.get_sum_count(); }

  void add_metric_sums(Tile tile, const MatrixView& scores, std::span<double> sums,
                       RankedScores* ranked_scores) const override {
    const LocalRowId first_row = tile.get_rows().begin;
    const std::span<int32_t> predictions = tile.allocate_values<int32_t>(scores.row_count);
    const std::span<float> row_weights = tile.allocate_values<float>(scores.row_count);
    const std::span<float> losses = tile.allocate_values<float>(scores.row_count);
    predict_classes(scores, class_count_, predictions.data());
    for (uint32_t row = 0; layout_.get_ranking_count() > 0 && row < scores.row_count; ++row) {
      add_rankings(first_row + row, scores.get_row(row), predictions[row], sums, ranked_scores);
    }
    std::ranges::fill(row_weights, 1);
    compute_losses(tile, scores, &classes_[first_row], row_weights, losses);
    for (uint32_t row = 0; row < scores.row_count; ++row) {
      if (const Split split = splits_[first_row + row]; split != Split::kNone) {
        const std::span<double> totals = layout_.select_split(sums, split);
        const int32_t actual = classes_[first_row + row];
        const double sample_weight = get_sample_weight(sample_weights_, first_row + row);
        totals[MetricLayout::kLabelCount] += 1;
        totals[MetricLayout::kLossSum] += class_weights_[actual] * losses[row] * sample_weight;
        totals[MetricLayout::kLossWeight] += class_weights_[actual] * sample_weight;
        totals[MetricLayout::get_class_offset(actual) + MetricLayout::kActual] += 1;
        totals[MetricLayout::get_class_offset(actual) + MetricLayout::kTruePositive] +=
            static_cast<int>(predictions[row] == actual);
        totals[MetricLayout::get_class_offset(predictions[row]) + MetricLayout::kPredicted] += 1;
      }
    }
  }

 private:
  // As compute_cross_entropy, with the job's loss function.
  void compute_losses(Tile tile, const MatrixView& scores, const int32_t* classes,
                      std::span<const float> row_weights, std::span<float> losses) const {
    compute_cross_entropy(scores, class_count_, classes, row_weights.data(), losses.data());
    if (function_.is_focal()) {
      const std::span<float> derivatives = tile.allocate_values<float>(scores.row_count);
      for (uint32_t row = 0; row < scores.row_count; ++row) {
        const LossValue value = function_.compute_focal_loss(losses[row]);
        losses[row] = value.loss;
        derivatives[row] = value.derivative;
      }
      copy_rows(scores, scores, {.row_scales = derivatives.data()});
    }
  }

  // Also gives the nodes outside the splits a class that the kernel can read.
  void validate_classes() {
    check_invariant(classes_.size() == splits_.size(), "every owned row has a class");
    for (size_t row = 0; row < classes_.size(); ++row) {
      if (splits_[row] == Split::kNone) {
        classes_[row] = 0;
      } else if (static_cast<uint32_t>(classes_[row]) >= class_count_) {
        throw_error(ErrorCode::kInvalidArgument, "a node in a split has class {}, expected 0 to {}",
                    classes_[row], class_count_ - 1);
      }
    }
  }

  // Ranks each class against the rest by the log-odds of its softmax probability.
  void add_rankings(LocalRowId row, const float* logits, int32_t prediction, std::span<double> sums,
                    RankedScores* ranked_scores) const {
    if (splits_[row] == Split::kNone) {
      return;
    }
    const std::span<double> totals = layout_.select_split(sums, splits_[row]);
    const auto add_ranking = [&](uint32_t ranking, int32_t class_index, double log_odds) {
      totals[layout_.get_histogram_offset(ranking, classes_[row] == class_index) +
             layout_.find_bin(static_cast<float>(log_odds))] += 1;
      if (ranked_scores != nullptr) {
        ranked_scores->add_score(row, splits_[row], ranking, classes_[row] == class_index,
                                 static_cast<float>(log_odds));
      }
    };
    if (class_count_ == 2) {
      add_ranking(0, 1, logits[1] - logits[0]);
      return;
    }
    const auto class_count = static_cast<int32_t>(class_count_);
    const auto get_relative_logit = [&](int32_t index) { return double{logits[index]} - logits[prediction]; };
    double other_total = std::numeric_limits<double>::min();
    for (int32_t index = 0; index < class_count; ++index) {
      other_total += index == prediction ? 0 : std::exp(get_relative_logit(index));
    }
    for (int32_t index = 0; index < class_count; ++index) {
      const double logit = get_relative_logit(index);
      add_ranking(index, index,
                  logit - std::log(index == prediction ? other_total : 1 + other_total - std::exp(logit)));
    }
  }

  uint32_t class_count_;
  LossFunction function_;
  MetricLayout layout_;
  std::vector<Split> splits_;
  std::vector<int32_t> classes_;
  std::vector<float> sample_weights_;
  std::vector<int32_t> training_classes_;
  std::vector<float> training_weights_;  // the sample weights of the training rows
  std::vector<float> class_weights_;
  double total_weight_ = 0;           // their sum over all training nodes
  std::vector<double> class_scales_;  // by class, a node's share of the training loss
};

}  // namespace

std::unique_ptr<Loss> make_multiclass_loss(const ModelSpec& spec, NodeTargets targets,
                                           std::span<const LocalRowId> training_rows,
                                           StaticExchange& exchange, size_t copy_count) {
  return std::make_unique<MulticlassLoss>(spec, std::move(targets), training_rows, exchange, copy_count);
}

}  // namespace halograph
