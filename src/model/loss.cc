// The losses of the tasks with one target value per output: multilabel and regression.
#include "model/loss.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "common/error.h"
#include "kernels/logistic.h"
#include "kernels/rows.h"
#include "model/class_weights.h"
#include "model/loss_function.h"
#include "model/metric_sums.h"
#include "model/program_spec.h"

namespace halograph {
namespace {

// The mean loss of all labeled values, weighted by their nodes' sample weights.
class ValueLoss final : public Loss {
 public:
  ValueLoss(const ModelSpec& spec, NodeTargets targets, std::span<const LocalRowId> training_rows,
            StaticExchange& exchange, size_t copy_count)
      : is_regression_(spec.task == Task::kRegression),
        has_probability_scores_(has_probability_scores(spec)),
        output_count_(spec.output_count),
        function_(spec.config),
        layout_(spec),
        target_scales_(list_column_scales(spec.standardization.targets, spec.output_count)),
        targets_(std::move(targets)) {
    check_invariant(targets_.values.size() == targets_.splits.size() * output_count_,
                    "every owned row has output_count target values");
    std::vector<double> counts(2 * output_count_);
    const std::span positive_counts = std::span(counts).first(output_count_);
    const std::span labeled_counts = std::span(counts).last(output_count_);
    for (const LocalRowId row : training_rows.first(training_rows.size() - copy_count)) {
      const float weight = get_sample_weight(targets_.sample_weights, row);
      visit_labels(row, [&](size_t output, float target) {
        positive_counts[output] += target > 0 ? weight : 0;
        labeled_counts[output] += weight;
      });
    }
    exchange.sum_over_partitions(counts);
    const double total_weight = std::accumulate(labeled_counts.begin(), labeled_counts.end(), 0.0);
    total_weight_ = total_weight > 0 ? total_weight : 1;
    select_training_rows(training_rows, /*scale=*/1);
    positive_weights_ = compute_class_weights(spec, positive_counts, labeled_counts);
    positive_weights_.resize(pad_column_count(output_count_));
  }

  double compute_gradient(Tile tile, const MatrixView& scores) const override {
    const auto get_owned_row = [&](uint32_t row) { return training_rows_[tile.get_rows().begin + row]; };
    const std::span<float> losses = compute_losses(tile, scores, get_owned_row);
    if (!targets_.sample_weights.empty()) {
      const std::span<float> shares = tile.allocate_values<float>(scores.row_count);
      for (uint32_t row = 0; row < scores.row_count; ++row) {
        shares[row] = static_cast<float>(targets_.sample_weights[get_owned_row(row)] * value_share_);
        losses[row] *= shares[row];
      }
      copy_rows(scores, scores, {.row_scales = shares.data()});
    }
    return std::accumulate(losses.begin(), losses.end(), 0.0) * scale_;
  }

  void select_training_rows(std::span<const LocalRowId> rows, double scale) override {
    training_rows_.assign(rows.begin(), rows.end());
    value_share_ = scale / total_weight_;
    scale_ = targets_.sample_weights.empty() ? value_share_ : 1;
  }

  size_t get_metric_sum_count() const override { return layout_.get_sum_count(); }

  void add_metric_sums(Tile tile, const MatrixView& scores, std::span<double> sums,
                       RankedScores* ranked_scores) const override {
    const LocalRowId first_row = tile.get_rows().begin;
    const auto get_weight = [&](uint32_t row) -> double {
      return get_sample_weight(targets_.sample_weights, first_row + row);
    };
    const auto visit_splits = [&](const auto& body) {
      for (uint32_t row = 0; row < scores.row_count; ++row) {
        if (const Split split = targets_.splits[first_row + row]; split != Split::kNone) {
          body(row, layout_.select_split(sums, split));
        }
      }
    };
    visit_splits([&](uint32_t row, std::span<double> totals) {
      visit_labels(first_row + row, [&](size_t output, float target) {
        add_label(output, scores.get_row(row)[output], target, totals);
        totals[MetricLayout::kLossWeight] += get_weight(row);
        if (ranked_scores != nullptr && layout_.get_ranking_count() > 0) {
          ranked_scores->add_score(first_row + row, targets_.splits[first_row + row], output, target > 0,
                                   scores.get_row(row)[output]);
        }
      });
    });
    const std::span<float> losses =
        compute_losses(tile, scores, [&](uint32_t row) { return first_row + row; });
    visit_splits([&](uint32_t row, std::span<double> totals) {
      totals[MetricLayout::kLossSum] += get_weight(row) * losses[row];
    });
  }

 private:
  // Calls body(output, target) for the labeled outputs of an owned row.
  template <typename Body>
  void visit_labels(LocalRowId row, const Body& body) const {
    for (size_t output = 0; output < output_count_; ++output) {
      if (const float target = targets_.values[row * output_count_ + output]; !std::isnan(target)) {
        body(output, target);
      }
    }
  }

  // Returns the loss of each row, and replaces `scores` with its gradient times scale_.
  template <typename GetOwnedRow>
  std::span<float> compute_losses(Tile& tile, const MatrixView& scores,
                                  const GetOwnedRow& get_owned_row) const {
    const std::span<float> losses = tile.allocate_values<float>(scores.row_count);
    const MatrixView targets = Tile(tile).allocate_rows(ElementType::kFloat32, output_count_);
    std::fill_n(targets.get_row(0), targets.row_count * targets.stride,
                std::numeric_limits<float>::quiet_NaN());
    for (uint32_t row = 0; row < scores.row_count; ++row) {
      std::copy_n(&targets_.values[get_owned_row(row) * output_count_], output_count_, targets.get_row(row));
    }
    if (is_regression_) {
      apply_loss(scores, targets, losses, [&](float score, float target, size_t /*output*/) {
        return function_.compute_regression_loss(score - target);
      });
    } else if (function_.is_focal()) {
      apply_loss(scores, targets, losses, [&](float score, float target, size_t output) {
        const LossValue value = function_.compute_binary_focal_loss(score, target > 0);
        const float weight = target > 0 ? positive_weights_[output] : 1;
        return LossValue{weight * value.loss, weight * value.derivative};
      });
    } else {
      compute_binary_cross_entropy(scores, targets, positive_weights_.data(), static_cast<float>(scale_),
                                   losses.data());
    }
    return losses;
  }

  // compute_losses with a scalar function: compute_loss(score, target, output) returns a LossValue.
  template <typename ComputeLoss>
  void apply_loss(const MatrixView& scores, const MatrixView& targets, std::span<float> losses,
                  const ComputeLoss& compute_loss) const {
    for (uint32_t row = 0; row < scores.row_count; ++row) {
      losses[row] = 0;
      for (size_t output = 0; output < output_count_; ++output) {
        float& score = scores.get_row(row)[output];
        const float target = targets.get_row(row)[output];
        const LossValue value = std::isnan(target) ? LossValue() : compute_loss(score, target, output);
        losses[row] += value.loss;
        score = value.derivative * static_cast<float>(scale_);
      }
    }
  }

  void add_label(size_t output, float score, float target, std::span<double> totals) const {
    totals[MetricLayout::kLabelCount] += 1;
    if (is_regression_) {
      const double error = (score - target) * target_scales_[output];
      totals[MetricLayout::kAbsoluteError] += std::abs(error);
      totals[MetricLayout::kSquaredError] += error * error;
      double* sums = &totals[MetricLayout::get_target_offset(output)];
      sums[MetricLayout::kValueCount] += 1;
      sums[MetricLayout::kValueSum] += target;
      sums[MetricLayout::kSquareSum] += double{target} * target;
      return;
    }
    const bool is_actual = target > 0;
    const float logit = has_probability_scores_ ? convert_to_logit(score) : score;
    const bool is_predicted = logit > 0;
    double* counts = &totals[MetricLayout::get_class_offset(output)];
    counts[MetricLayout::kLabeled] += 1;
    counts[MetricLayout::kActual] += static_cast<int>(is_actual);
    counts[MetricLayout::kPredicted] += static_cast<int>(is_predicted);
    counts[MetricLayout::kTruePositive] += static_cast<int>(is_actual && is_predicted);
    if (layout_.get_ranking_count() > 0) {
      totals[layout_.get_histogram_offset(output, is_actual) + layout_.find_bin(logit)] += 1;
    }
  }

  bool is_regression_;
  bool has_probability_scores_;
  size_t output_count_;
  LossFunction function_;
  MetricLayout layout_;
  std::vector<double> target_scales_;  // from standardized values to the user's units
  NodeTargets targets_;
  std::vector<LocalRowId> training_rows_;
  double total_weight_ = 0;              // of the labeled training values
  double value_share_ = 0;               // of one with the weight 1, in the training loss
  double scale_ = 0;                     // the factor of the mean that all rows share
  std::vector<float> positive_weights_;  // padded
};

}  // namespace

std::unique_ptr<Loss> make_loss(const ModelSpec& spec, NodeTargets targets,
                                std::span<const LocalRowId> training_rows, StaticExchange& exchange,
                                size_t copy_count) {
  if (spec.task == Task::kMulticlass) {
    return make_multiclass_loss(spec, std::move(targets), training_rows, exchange, copy_count);
  }
  return std::make_unique<ValueLoss>(spec, std::move(targets), training_rows, exchange, copy_count);
}

}  // namespace halograph
