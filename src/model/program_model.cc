#include "model/program_model.h"

#include <algorithm>
#include <numeric>

#include "common/random.h"
#include "model/exchange_point.h"
#include "model/forecast_model.h"
#include "model/metric_sums.h"
#include "model/node_embedding_input.h"
#include "model/node_evaluation.h"
#include "model/pair_decoder.h"
#include "model/program_runner.h"
#include "model/program_spec.h"

namespace halograph {
namespace {

using program::kNoValue;
using program::Opcode;

class ProgramModel final : public Model {
 public:
  ProgramModel(const ModelSpec& spec, LocalGraph& graph, StaticExchange& exchange, ThreadPool& pool)
      : spec_(spec),
        program_(*spec.program),
        splits_(graph.targets.splits),
        training_rows_(find_training_rows(graph.targets)),
        loss_weights_(program_.training.losses != kNoValue &&
                              program_.get_input_width(Opcode::kSampleWeights) == 0
                          ? graph.targets.sample_weights
                          : std::vector<float>()),
        runner_(spec_, graph, exchange, pool),
        scheduler_(runner_.get_scheduler()) {
    for (const LocalRowId row : training_rows_) {
      training_weight_ += get_sample_weight(loss_weights_, row);
    }
    exchange.sum_over_partitions({&training_weight_, 1});
    for (const Opcode opcode : {Opcode::kLabels, Opcode::kSampleWeights, Opcode::kTrainingShares}) {
      load_node_input(opcode, graph.targets);
    }
    decoder_ = make_pair_decoder(spec_, graph, exchange, pool);
    loss_ = decoder_ ? nullptr : make_loss(spec_, std::move(graph.targets), training_rows_, exchange);
  }

  int get_first_cached_point() const override { return 0; }

  const RowMasks& get_loss_masks() const override { return runner_.get_loss_masks(); }

  NodeEmbeddingInput* get_node_embedding_input() override {
    return spec_.config.node_embeddings > 0 ? &node_embeddings_ : nullptr;
  }

  double compute_gradient(std::span<const float> weights, Step step, const Boundary& boundary,
                          std::span<float> gradient, std::span<float> statistics) override {
    const program::Schedule& schedule = program_.training_schedule;
    double loss = 0;
    runner_.load_weights(weights);
    runner_.run_pass(schedule, std::array{hash_keys(spec_.config.seed, step)}, boundary,
                     [&](const MatrixView& rows, size_t /*instance_index*/) {
                       loss = decoder_ ? apply_pair_loss(rows, weights, step, boundary.fresh)
                                       : apply_task_loss(rows);
                     });
    std::ranges::fill(gradient, 0);
    if (decoder_) {
      decoder_->collect_gradient(gradient);
    }
    runner_.visit_gradients([&](size_t offset, std::span<const float> values, bool /*is_update*/) {
      std::ranges::copy(values, &gradient[offset]);
    });
    if (spec_.config.node_embeddings > 0) {
      node_embeddings_.add_gradient(/*instance_index=*/0, /*is_first=*/true);
      statistics[0] = static_cast<float>(node_embeddings_.divide_gradient(1));
    }
    if (program_.training.losses != kNoValue) {
      const MatrixView losses = runner_.get_output(schedule, program_.training.losses);
      for (const LocalRowId row : training_rows_) {
        const double share = get_training_share(row);
        loss += share > 0 ? share * *losses.get_row(row) : 0;
      }
    }
    return loss;
  }

  std::vector<double> evaluate_nodes(std::span<const float> weights, FreshBoundary& boundary,
                                     NodeOutputs* outputs, RankedScores* ranked_scores) override {
    const program::Schedule& schedule = program_.evaluation_schedule;
    runner_.load_weights(weights);
    runner_.run_pass(schedule, std::array{hash_keys(spec_.config.seed, 0)}, {boundary});
    const MatrixView all_scores = runner_.get_output(schedule, program_.evaluation.scores);
    if (decoder_) {
      copy_owned_rows(all_scores, decoder_->get_embeddings());
      return decoder_->evaluate_pairs(weights, boundary, outputs, ranked_scores);
    }
    const auto owned_count = static_cast<LocalRowId>(splits_.size());
    if (outputs != nullptr && outputs->include_embeddings) {
      const size_t width = get_embedding_width(spec_);
      outputs->embeddings.resize(owned_count * width);
      export_rows(runner_.get_output(schedule, program_.evaluation.embeddings).get_rows({0, owned_count}), 0,
                  width, outputs->embeddings);
    }
    std::vector<double> sums = evaluate_scores(
        {spec_, *loss_, scheduler_, TileOrder(RowRange{0, owned_count}), outputs, ranked_scores},
        [&](const Tile& tile, const MatrixView& scores) {
          copy_rows(all_scores.get_rows(tile.get_rows()), scores);
        });
    if (outputs != nullptr && program_.evaluation.all_scores != kNoValue) {
      const size_t width = get_score_width(spec_);
      outputs->scores.resize(owned_count * width);
      export_rows(runner_.get_output(schedule, program_.evaluation.all_scores).get_rows({0, owned_count}), 0,
                  width, outputs->scores);
    }
    if (program_.evaluation.losses != kNoValue) {
      replace_loss_sums(runner_.get_output(schedule, program_.evaluation.losses), sums);
    }
    return sums;
  }

 private:
  void copy_node_input(Opcode opcode, const NodeTargets& targets, size_t row, float* output) const {
    if (opcode == Opcode::kSampleWeights) {
      *output = get_sample_weight(targets.sample_weights, row);
    } else if (opcode == Opcode::kTrainingShares) {
      *output = splits_[row] == Split::kTrain ? static_cast<float>(get_training_share(row)) : 0;
    } else if (targets.values.empty()) {
      *output = static_cast<float>(targets.classes[row]);
    } else {
      std::copy_n(&targets.values[row * spec_.output_count], spec_.output_count, output);
    }
  }

  double get_training_share(size_t row) const {
    return get_sample_weight(loss_weights_, row) / training_weight_;
  }

  void load_node_input(Opcode opcode, const NodeTargets& targets) {
    if (const std::optional<MatrixView> rows = runner_.find_input(opcode)) {
      scheduler_.run_tiles({0, static_cast<LocalRowId>(splits_.size())}, [&](const Tile& tile) {
        for (LocalRowId row = tile.get_rows().begin; row < tile.get_rows().end; ++row) {
          copy_node_input(opcode, targets, row, rows->get_row(row));
        }
      });
    }
  }

  void copy_owned_rows(const MatrixView& source, const MatrixView& destination) {
    scheduler_.run_tiles({0, static_cast<LocalRowId>(splits_.size())}, [&](const Tile& tile) {
      copy_rows(source.get_rows(tile.get_rows()), destination.get_rows(tile.get_rows()));
    });
  }

  // Replaces the owned rows of `embeddings` with their gradient.
  double apply_pair_loss(const MatrixView& embeddings, std::span<const float> weights, Step step,
                         FreshBoundary& boundary) {
    copy_owned_rows(embeddings, decoder_->get_embeddings());
    const double loss = decoder_->compute_gradient(weights, step, boundary);
    copy_owned_rows(decoder_->get_embedding_gradients(), embeddings);
    return loss;
  }

  // Replaces the owned rows of `scores` with their gradient.
  double apply_task_loss(const MatrixView& scores) {
    std::vector<double> chunk_losses(scheduler_.get_chunk_count());
    scheduler_.run_tiles({0, static_cast<LocalRowId>(training_rows_.size())}, [&](Tile tile) {
      const MatrixView values = tile.allocate_rows(ElementType::kFloat32, spec_.output_count);
      const LocalRowId* rows = &training_rows_[tile.get_rows().begin];
      copy_rows(scores, values, {.source_rows = rows});
      chunk_losses[tile.get_chunk_index()] += loss_->compute_gradient(tile, values);
      copy_rows(values, scores, {.destination_rows = rows});
    });
    scheduler_.run_tiles({0, static_cast<LocalRowId>(splits_.size())}, [&](const Tile& tile) {
      for (LocalRowId row = tile.get_rows().begin; row < tile.get_rows().end; ++row) {
        if (splits_[row] != Split::kTrain) {
          std::fill_n(scores.get_row(row), scores.column_count, 0);
        }
      }
    });
    return std::accumulate(chunk_losses.begin(), chunk_losses.end(), 0.0);
  }

  // Makes the loss of each split the weighted mean of its nodes' captured `losses`.
  void replace_loss_sums(const MatrixView& losses, std::span<double> sums) const {
    const MetricLayout layout(spec_);
    for (const Split split : {Split::kTrain, Split::kValidation, Split::kTest}) {
      const std::span<double> totals = layout.select_split(sums, split);
      totals[MetricLayout::kLossSum] = totals[MetricLayout::kLossWeight] = 0;
      for (size_t row = 0; row < splits_.size(); ++row) {
        if (const double weight = get_sample_weight(loss_weights_, row);
            splits_[row] == split && weight > 0) {
          totals[MetricLayout::kLossSum] += weight * *losses.get_row(row);
          totals[MetricLayout::kLossWeight] += weight;
        }
      }
    }
  }

  ModelSpec spec_;
  const program::CompiledProgram& program_;
  std::vector<Split> splits_;
  std::vector<LocalRowId> training_rows_;
  // The sample weights of the captured losses, unless the program applies them itself.
  std::vector<float> loss_weights_;
  double training_weight_ = 0;  // their sum over the training nodes of all partitions
  ProgramRunner runner_;
  TileScheduler& scheduler_;
  NodeEmbeddingInput node_embeddings_{spec_, runner_};
  // One of the two is null.
  std::unique_ptr<PairDecoder> decoder_;
  std::unique_ptr<Loss> loss_;
};

}  // namespace

std::unique_ptr<Model> make_program_model(const ModelSpec& spec, LocalGraph& graph, StaticExchange& exchange,
                                          ThreadPool& pool) {
  if (spec.series) {
    return make_forecast_model(spec, graph, exchange, pool);
  }
  return std::make_unique<ProgramModel>(spec, graph, exchange, pool);
}

}  // namespace halograph
