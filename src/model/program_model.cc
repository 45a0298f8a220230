#include "model/program_model.h"
#include "model/index_inputs.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "common/random.h"
#include "model/exchange_point.h"
#include "model/metric_sums.h"
#include "model/node_evaluation.h"
#include "model/pair_decoder.h"
#include "model/program_exchange.h"
#include "model/program_spec.h"
#include "program/executor.h"
#include "program/operators.h"

namespace halograph {
namespace {

using program::kNoValue;
using program::Opcode;
using program::ValueId;

program::PartitionGraph take_partition_graph(const ModelSpec& spec, LocalGraph& graph) {
  validate_index_inputs(spec, graph);
  if (!uses_edge_weights(spec)) {
    graph.edge_weights = LargeVector<float>();
  } else if (graph.edge_weights.empty()) {
    graph.edge_weights.assign(graph.edge_sources.size(), 1);  // See Preparation::has_unit_weights.
  }
  return {graph.halo_count,
          std::move(graph.input_node_ids),
          {std::move(graph.edge_offsets), std::move(graph.edge_sources), std::move(graph.edge_weights)},
          uses_edge_features(spec) ? spec.edge_feature_count : 0,
          std::move(graph.edge_features)};
}

template <typename Exchange>
void sum_global_value(const program::Value& value, const MatrixView& row, Exchange& exchange) {
  std::vector<double> sums(row.get_row(0), row.get_row(0) + value.width);
  exchange.sum_over_partitions(sums);
  std::ranges::transform(sums, row.get_row(0), [](double sum) { return static_cast<float>(sum); });
}

class ProgramModel final : public Model {
 public:
  ProgramModel(const ModelSpec& spec, LocalGraph& graph, StaticExchange& exchange, ThreadPool& pool)
      : spec_(spec),
        program_(*spec.program),
        layouts_(get_encoder_layouts(spec)),
        owns_first_node_(std::ranges::count(std::span(graph.input_node_ids).first(graph.owned_count), 0) > 0),
        scheduler_(spec, graph.owned_count, pool),
        exchange_(graph, scheduler_),
        loss_masks_(exchange_.make_full_masks()),
        splits_(graph.targets.splits),
        training_rows_(find_training_rows(graph.targets)),
        loss_weights_(program_.training.losses != kNoValue &&
                              program_.get_input_width(Opcode::kSampleWeights) == 0
                          ? graph.targets.sample_weights
                          : std::vector<float>()),
        executor_(program_, take_partition_graph(spec, graph), spec.config.steps != 0, pool) {
    for (const LocalRowId row : training_rows_) {
      training_weight_ += get_sample_weight(loss_weights_, row);
    }
    exchange.sum_over_partitions({&training_weight_, 1});
    for (const ValueId id : program_.list_used_values(spec.config.steps != 0)) {
      if (program_.graph[id].opcode == Opcode::kTensor) {
        tensor_values_.push_back(id);
      } else if (get_access(program_.graph[id]) == program::Access::kInput) {
        load_node_input(id, graph);
      }
    }
    graph.release_features();
    decoder_ = make_pair_decoder(spec_, graph, exchange, pool);
    loss_ = decoder_ ? nullptr : make_loss(spec_, std::move(graph.targets), training_rows_, exchange);
    executor_.run_schedule(
        program_.setup_schedule, 0, [&](const program::Value& value, const MatrixView& rows) {
          value.opcode == Opcode::kSumPartitions ? sum_global_value(value, rows, exchange)
                                                 : exchange_.exchange_static_rows(value, rows, exchange);
        });
  }

  int get_first_cached_point() const override { return 0; }

  const RowMasks& get_loss_masks() const override { return loss_masks_; }

  double compute_gradient(std::span<const float> weights, Step step, const Boundary& boundary,
                          std::span<float> gradient, std::span<float> /*statistics*/) override {
    const program::Schedule& schedule = program_.training_schedule;
    double loss = run_pass(schedule, weights, step, boundary);
    std::ranges::fill(gradient, 0);
    if (decoder_) {
      decoder_->collect_gradient(gradient);
    }
    for (size_t index = 0; index < layouts_.size(); ++index) {
      // Every partition has the same update, and the sum over them must be exact; see program_optimizer.h.
      const ValueId update = owns_first_node_ ? program_.tensors[index].update : kNoValue;
      if (const ValueId id = update != kNoValue ? update : program_.gradients[index]; id != kNoValue) {
        std::copy_n(executor_.get_rows(schedule, id).get_row(0), layouts_[index].element_count,
                    &gradient[layouts_[index].offset]);
      }
    }
    if (program_.training.losses != kNoValue) {
      const MatrixView losses = executor_.get_rows(schedule, program_.training.losses);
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
    run_pass(schedule, weights, 0, {boundary});
    const MatrixView all_scores = executor_.get_rows(schedule, program_.evaluation.scores);
    if (decoder_) {
      copy_owned_rows(all_scores, decoder_->get_embeddings());
      return decoder_->evaluate_pairs(weights, boundary, outputs, ranked_scores);
    }
    const auto owned_count = static_cast<LocalRowId>(splits_.size());
    if (outputs != nullptr && outputs->include_embeddings) {
      const size_t width = get_embedding_width(spec_);
      outputs->embeddings.resize(owned_count * width);
      export_rows(executor_.get_rows(schedule, program_.evaluation.embeddings).get_rows({0, owned_count}), 0,
                  width, outputs->embeddings);
    }
    std::vector<double> sums = evaluate_scores(
        {spec_, *loss_, scheduler_, TileOrder(RowRange{0, owned_count}), outputs, ranked_scores},
        [&](const Tile& tile, const MatrixView& scores) {
          copy_rows(all_scores.get_rows(tile.get_rows()), scores);
        });
    if (program_.evaluation.losses != kNoValue) {
      replace_loss_sums(executor_.get_rows(schedule, program_.evaluation.losses), sums);
    }
    return sums;
  }

 private:
  // `output` is a row of zeros.
  void copy_node_input(const program::Value& input, const LocalGraph& graph, size_t row,
                       float* output) const {
    const NodeTargets& targets = graph.targets;
    if (input.opcode == Opcode::kFeatures) {
      std::copy_n(graph.get_features(row).begin(), input.width, output);
    } else if (input.opcode == Opcode::kSampleWeights) {
      *output = get_sample_weight(targets.sample_weights, row);
    } else if (input.opcode == Opcode::kTrainingShares) {
      *output = splits_[row] == Split::kTrain ? static_cast<float>(get_training_share(row)) : 0;
    } else if (targets.values.empty()) {
      *output = static_cast<float>(targets.classes[row]);
    } else {
      std::copy_n(&targets.values[row * input.width], input.width, output);
    }
  }

  double get_training_share(size_t row) const {
    return get_sample_weight(loss_weights_, row) / training_weight_;
  }

  void load_node_input(ValueId id, const LocalGraph& graph) {
    const MatrixView rows = executor_.get_rows(program_.setup_schedule, id);
    scheduler_.run_tiles({0, graph.owned_count}, [&](const Tile& tile) {
      fill_with_zeros(rows.get_rows(tile.get_rows()));
      for (LocalRowId row = tile.get_rows().begin; row < tile.get_rows().end; ++row) {
        copy_node_input(program_.graph[id], graph, row, rows.get_row(row));
      }
    });
  }

  // Returns this partition's share of the built-in loss, or 0 if the schedule does not compute it.
  double run_pass(const program::Schedule& schedule, std::span<const float> weights, Step step,
                  const Boundary& boundary) {
    for (const ValueId id : tensor_values_) {
      const TensorLayout& layout = layouts_[program_.graph[id].get_integer(0)];
      std::copy_n(&weights[layout.offset], layout.element_count, executor_.get_rows(schedule, id).get_row(0));
    }
    double loss = 0;
    std::set<const program::Value*> exchanged_values;
    executor_.run_schedule(
        schedule, hash_keys(spec_.config.seed, step),
        [&](const program::Value& value, const MatrixView& rows) {
          if (value.opcode == Opcode::kTaskLossGradient) {
            loss = decoder_ ? apply_pair_loss(rows, weights, step, boundary.fresh) : apply_task_loss(rows);
          } else if (value.opcode == Opcode::kSumPartitions) {
            sum_global_value(value, rows, boundary.fresh);
          } else if (boundary.stale != nullptr && !exchanged_values.insert(&value).second) {
            exchange_.read_cached_rows(static_cast<int>(value.get_integer(0)), rows, *boundary.stale,
                                       spec_.config.hidden);
          } else if (boundary.stale != nullptr) {
            exchange_.exchange_cached_rows(value, rows, *boundary.stale, spec_.config.hidden);
          } else {
            exchange_.exchange_fresh_rows(value, rows, boundary.fresh);
          }
        });
    return loss;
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
  std::vector<TensorLayout> layouts_;
  bool owns_first_node_;
  TileScheduler scheduler_;
  ProgramExchange exchange_;
  RowMasks loss_masks_;
  std::vector<Split> splits_;
  std::vector<LocalRowId> training_rows_;
  // The sample weights of the captured losses, unless the program applies them itself.
  std::vector<float> loss_weights_;
  double training_weight_ = 0;  // their sum over the training nodes of all partitions
  program::Executor executor_;
  std::vector<ValueId> tensor_values_;
  // One of the two is null.
  std::unique_ptr<PairDecoder> decoder_;
  std::unique_ptr<Loss> loss_;
};

}  // namespace

std::unique_ptr<Model> make_program_model(const ModelSpec& spec, LocalGraph& graph, StaticExchange& exchange,
                                          ThreadPool& pool) {
  return std::make_unique<ProgramModel>(spec, graph, exchange, pool);
}

}  // namespace halograph
