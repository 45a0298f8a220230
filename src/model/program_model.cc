#include "model/program_model.h"

#include <algorithm>
#include <numeric>

#include "common/random.h"
#include "model/batch_selector.h"
#include "model/batch_spec.h"
#include "model/exchange_point.h"
#include "model/forecast_model.h"
#include "model/metric_sums.h"
#include "model/node_embedding_input.h"
#include "model/node_evaluation.h"
#include "model/pair_decoder.h"
#include "model/program_runner.h"
#include "model/program_spec.h"
#include "program/hop_count.h"

namespace halograph {
namespace {

using program::kNoValue;
using program::Opcode;

std::optional<BatchSelector> make_batch_selector(const ModelSpec& spec, LocalGraph& graph) {
  if (!uses_batches(spec)) {
    return std::nullopt;
  }
  const program::HopCount hops = program::count_training_hops(*spec.program);
  select_edge_weights(spec, graph);
  return BatchSelector{
      BatchSampler(spec, graph),
      ReceptiveFieldFinder({.hop_count = hops.count, .has_reverse_hops = hops.has_reverse_hops}, graph,
                           {graph.edge_offsets, graph.edge_sources, graph.edge_weights}),
      static_cast<double>(count_batches(spec))};
}

// The graph of a training pass: the partition, or the receptive field of a batch.
struct TrainingGraph {
  LocalRowId get_partition_row(LocalRowId row) const {
    return partition_rows.empty() ? row : partition_rows[row];
  }

  ProgramRunner& runner;
  LocalRowId owned_count = 0;
  std::span<const LocalRowId> training_rows;        // ascending
  std::span<const LocalRowId> partition_rows = {};  // as in LocalGraph
  double loss_scale = 1;
};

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
        batches_(make_batch_selector(spec_, graph)),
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
    if (decoder_ && spec.schema.is_typed()) {
      fill_with_zeros(decoder_->get_embeddings());  // The other node types have none.
    }
    loss_ = decoder_ ? nullptr : make_loss(spec_, std::move(graph.targets), training_rows_, exchange);
  }

  int get_first_cached_point() const override { return 0; }

  const RowMasks& get_loss_masks() const override { return runner_.get_loss_masks(); }

  NodeEmbeddingInput* get_node_embedding_input() override {
    return spec_.config.node_embeddings > 0 ? &node_embeddings_ : nullptr;
  }

  double compute_gradient(std::span<const float> weights, Step step, const Boundary& boundary,
                          std::span<float> gradient, std::span<float> statistics) override {
    if (!batches_) {
      return run_training_pass({runner_, static_cast<LocalRowId>(splits_.size()), training_rows_}, weights,
                               step, boundary, gradient, statistics);
    }
    ReceptiveField field = batches_->select_batch(step, loss_.get(), decoder_.get(), boundary);
    ProgramRunner runner(runner_, field);
    std::vector<LocalRowId> target_rows(field.levels[0].owned_count);
    std::iota(target_rows.begin(), target_rows.end(), 0);
    const TrainingGraph graph = {runner, field.graph.owned_count, target_rows, field.graph.partition_rows,
                                 batches_->loss_scale};
    if (const std::optional<MatrixView> shares = runner.find_input(Opcode::kTrainingShares)) {
      for (LocalRowId row = 0; row < graph.owned_count; ++row) {
        *shares->get_row(row) *= row < target_rows.size() ? static_cast<float>(graph.loss_scale) : 0;
      }
    }
    return run_training_pass(graph, weights, step, boundary, gradient, statistics);
  }

  std::vector<double> evaluate_nodes(std::span<const float> weights, FreshBoundary& boundary,
                                     NodeOutputs* outputs, RankedScores* ranked_scores) override {
    const program::Schedule& schedule = program_.evaluation_schedule;
    runner_.load_weights(weights);
    runner_.run_pass(schedule, std::array{hash_keys(spec_.config.seed, 0)}, {boundary});
    const MatrixView all_scores = runner_.get_output(schedule, program_.evaluation.scores);
    if (decoder_) {
      for (const program::ValueId id : {program_.evaluation.scores, program_.evaluation.source_scores}) {
        if (id != kNoValue) {
          load_embeddings(program_.graph[id].type.get_node_type(), runner_.get_output(schedule, id));
        }
      }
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
  double run_training_pass(const TrainingGraph& graph, std::span<const float> weights, Step step,
                           const Boundary& boundary, std::span<float> gradient, std::span<float> statistics) {
    const program::Schedule& schedule = program_.training_schedule;
    double loss = 0;
    graph.runner.load_weights(weights);
    graph.runner.run_pass(schedule, std::array{hash_keys(spec_.config.seed, step)}, boundary,
                          [&](const program::Collective& scores) {
                            loss = !decoder_  ? apply_task_loss(graph, scores.rows[0])
                                   : batches_ ? apply_field_pair_loss(graph, scores.rows[0], weights, step,
                                                                      boundary.fresh)
                                              : apply_pair_loss(scores, weights, step, boundary.fresh);
                          });
    std::ranges::fill(gradient, 0);
    if (decoder_) {
      decoder_->collect_gradient(gradient);
    }
    graph.runner.visit_gradients([&](size_t offset, std::span<const float> values, bool /*is_update*/) {
      std::ranges::copy(values, &gradient[offset]);
    });
    if (spec_.config.node_embeddings > 0) {
      batches_ ? node_embeddings_.assign_field_gradient(graph.runner, graph.partition_rows)
               : node_embeddings_.add_gradient(/*instance_index=*/0, /*is_first=*/true);
      statistics[0] = static_cast<float>(node_embeddings_.divide_gradient(1));
    }
    if (program_.training.losses != kNoValue) {
      const MatrixView losses = graph.runner.get_output(schedule, program_.training.losses);
      for (const LocalRowId row : graph.training_rows) {
        const double share = graph.loss_scale * get_training_share(graph.get_partition_row(row));
        loss += share > 0 ? share * *losses.get_row(row) : 0;
      }
    }
    return loss;
  }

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

  // The decoder has a row for each owned node of any type.
  void load_embeddings(NodeTypeId type, const MatrixView& embeddings) {
    scheduler_.run_tiles({0, static_cast<LocalRowId>(splits_.size())}, [&](const Tile& tile) {
      runner_.get_typed_rows().copy_to_tile(type, embeddings, tile.get_rows(),
                                            decoder_->get_embeddings().get_rows(tile.get_rows()));
    });
  }

  // Replaces the owned rows of `embeddings` with their gradient.
  double apply_pair_loss(const program::Collective& embeddings, std::span<const float> weights, Step step,
                         FreshBoundary& boundary) {
    for (size_t index = 0; index < embeddings.rows.size(); ++index) {
      load_embeddings(embeddings.node_types[index], embeddings.rows[index]);
    }
    const double loss = decoder_->compute_gradient(weights, step, boundary);
    scheduler_.run_tiles({0, static_cast<LocalRowId>(splits_.size())}, [&](const Tile& tile) {
      for (size_t index = 0; index < embeddings.rows.size(); ++index) {
        runner_.get_typed_rows().copy_from_tile(
            embeddings.node_types[index], embeddings.rows[index], tile.get_rows(),
            decoder_->get_embedding_gradients().get_rows(tile.get_rows()));
      }
    });
    return loss;
  }

  // The same for the receptive field of a batch.
  double apply_field_pair_loss(const TrainingGraph& graph, const MatrixView& embeddings,
                               std::span<const float> weights, Step step, FreshBoundary& boundary) {
    const MatrixView targets = embeddings.get_rows({0, static_cast<LocalRowId>(graph.training_rows.size())});
    if (targets.row_count > 0) {
      copy_rows(targets, decoder_->get_embeddings(), {.destination_rows = graph.partition_rows.data()});
    }
    const double loss = decoder_->compute_gradient(weights, step, boundary);
    if (targets.row_count > 0) {
      copy_rows(decoder_->get_embedding_gradients(), targets, {.source_rows = graph.partition_rows.data()});
    }
    clear_other_rows(graph, embeddings);
    return loss;
  }

  // Replaces the owned rows of `scores` with their gradient.
  double apply_task_loss(const TrainingGraph& graph, const MatrixView& scores) {
    std::vector<double> chunk_losses(scheduler_.get_chunk_count());
    scheduler_.run_tiles({0, static_cast<LocalRowId>(graph.training_rows.size())}, [&](Tile tile) {
      const MatrixView values = tile.allocate_rows(ElementType::kFloat32, spec_.output_count);
      const LocalRowId* rows = &graph.training_rows[tile.get_rows().begin];
      copy_rows(scores, values, {.source_rows = rows});
      chunk_losses[tile.get_chunk_index()] += loss_->compute_gradient(tile, values);
      copy_rows(values, scores, {.destination_rows = rows});
    });
    clear_other_rows(graph, scores);
    return std::accumulate(chunk_losses.begin(), chunk_losses.end(), 0.0);
  }

  // Zeroes the owned rows that do not train.
  void clear_other_rows(const TrainingGraph& graph, const MatrixView& rows) {
    scheduler_.run_tiles({0, graph.owned_count}, [&](const Tile& tile) {
      for (LocalRowId row = tile.get_rows().begin; row < tile.get_rows().end; ++row) {
        if (batches_ ? row >= graph.training_rows.size() : splits_[row] != Split::kTrain) {
          std::fill_n(rows.get_row(row), rows.column_count, 0);
        }
      }
    });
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
  std::optional<BatchSelector> batches_;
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
  select_target_type(spec, graph);
  return std::make_unique<ProgramModel>(spec, graph, exchange, pool);
}

}  // namespace halograph
