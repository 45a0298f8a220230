#include "model/loss.h"

#include <algorithm>
#include <numeric>

#include "common/error.h"
#include "kernels/softmax.h"
#include "model/metric_sums.h"

namespace halograph {
namespace {

class MulticlassLoss final : public Loss {
 public:
  MulticlassLoss(uint32_t class_count, NodeTargets targets, std::span<const LocalRowId> training_rows,
                 StaticExchange& exchange)
      : class_count_(class_count), splits_(std::move(targets.splits)), classes_(std::move(targets.classes)) {
    double training_count = static_cast<double>(training_rows.size());
    exchange.sum_over_partitions({&training_count, 1});
    row_weight_ = 1 / std::max(training_count, 1.0);
    check_invariant(classes_.size() == splits_.size(), "every owned row has a class");
    for (size_t row = 0; row < classes_.size(); ++row) {
      if (splits_[row] == Split::kNone) {
        classes_[row] = 0;
      } else if (static_cast<uint32_t>(classes_[row]) >= class_count) {
        throw_error(ErrorCode::kInvalidArgument, "a node in a split has class {}, expected 0 to {}",
                    classes_[row], class_count - 1);
      }
    }
    for (const LocalRowId row : training_rows) {
      training_classes_.push_back(classes_[row]);
    }
  }

  double compute_gradient(Tile tile, const MatrixView& scores) const override {
    const std::span<float> losses = compute_losses(tile, scores, training_classes_);
    return std::accumulate(losses.begin(), losses.end(), 0.0) * row_weight_;
  }

  size_t get_metric_sum_count() const override { return kMetricSumCount; }

  void add_metric_sums(Tile tile, const MatrixView& scores, std::span<double> sums) const override {
    const LocalRowId first_row = tile.get_rows().begin;
    const std::span<int32_t> predictions = tile.allocate_values<int32_t>(scores.row_count);
    predict_classes(scores, class_count_, predictions.data());
    for (uint32_t row = 0; row < scores.row_count; ++row) {
      if (const Split split = splits_[first_row + row]; split != Split::kNone) {
        const bool is_correct = predictions[row] == classes_[first_row + row];
        sums[get_split_offset(split) + kNodeCount] += 1;
        sums[get_split_offset(split) + kCorrectCount] += is_correct ? 1 : 0;
      }
    }
    const std::span<float> losses = compute_losses(tile, scores, classes_);
    for (uint32_t row = 0; row < scores.row_count; ++row) {
      if (const Split split = splits_[first_row + row]; split != Split::kNone) {
        sums[get_split_offset(split) + kLossSum] += losses[row];
      }
    }
  }

 private:
  std::span<float> compute_losses(Tile& tile, const MatrixView& scores,
                                  std::span<const int32_t> classes) const {
    const std::span<float> row_weights = tile.allocate_values<float>(scores.row_count);
    const std::span<float> losses = tile.allocate_values<float>(scores.row_count);
    std::ranges::fill(row_weights, static_cast<float>(row_weight_));
    compute_cross_entropy(scores, class_count_, &classes[tile.get_rows().begin], row_weights.data(),
                          losses.data());
    return losses;
  }

  uint32_t class_count_;
  double row_weight_ = 0;
  std::vector<Split> splits_;
  std::vector<int32_t> classes_;
  std::vector<int32_t> training_classes_;
};

}  // namespace

std::unique_ptr<Loss> make_loss(const ModelSpec& spec, NodeTargets targets,
                                std::span<const LocalRowId> training_rows, StaticExchange& exchange) {
  return std::make_unique<MulticlassLoss>(spec.output_count, std::move(targets), training_rows, exchange);
}

}  // namespace halograph
