#include "training/graph_block.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "exchange/static_exchange.h"
#include "model/batch_spec.h"
#include "model/pair_spec.h"
#include "training/node_results.h"

namespace halograph {
namespace {

// Caches of another version are rebuilt.
constexpr uint32_t kCacheStateVersion = 2;

// The format version, the step and the layout's fingerprint.
using CacheHeader = std::array<uint64_t, 3>;

CacheHeader make_cache_header(Step step, const HaloLayout& layout) {
  return {kCacheStateVersion, static_cast<uint64_t>(step), layout.fingerprint};
}

}  // namespace

bool uses_stale_rows(const JobConfig& config, uint32_t block_count) {
  return has_stale_schedule(config) && config.layers > 1 && block_count > 1;
}

uint32_t get_typical_fresh_bits(const JobConfig& config) {
  return select_exchange_scheme(config) == ExchangeScheme::kCorrected ? 4 : 32;
}

GraphBlock::GraphBlock(const ModelSpec& spec, Partition partition, BlockCollective& collective,
                       ThreadPool& pool)
    : spec_(spec),
      pool_(pool),
      layout_(std::move(partition.layout)),
      input_node_ids_(partition.graph.input_node_ids.begin(),
                      partition.graph.input_node_ids.begin() + layout_.owned_count),
      input_pair_ids_(partition.graph.pairs.input_pair_ids) {
  BlockStaticExchange static_exchange(layout_, collective, pool);
  model_ = make_model(spec_, std::move(partition.graph), static_exchange, pool);
}

void GraphBlock::start_generation(BlockCollective& collective, Generation generation,
                                  const RowTrace::LineWriter& write_trace_line) {
  end_generation();
  collective_ = &collective;
  if (write_trace_line) {
    trace_.emplace(write_trace_line, generation, collective.get_block(), layout_.neighbors);
  }
  collective.connect_neighbors(layout_.neighbors, {.byte_count = estimate_round_bytes()});
  fresh_exchange_.emplace(collective, pool_);
}

void GraphBlock::end_generation() {
  stale_exchange_.reset();
  fresh_exchange_.reset();
  outputs_ = {};
  collective_ = nullptr;
}

int GraphBlock::count_cached_points() const {
  return static_cast<int>(spec_.config.layers) - 1 - model_->get_first_cached_point();
}

uint64_t GraphBlock::estimate_round_bytes() const {
  const JobConfig& config = spec_.config;
  const uint64_t channel_values = uint64_t{layout_.boundary_groups.get_slot_count()} * config.hidden;
  if (uses_stale_rows(config, collective_->get_block_count())) {
    return channel_values * config.wire_bits / 8 * count_cached_points() / get_phase_count(config);
  }
  return model_->count_round_values().value_or(channel_values / count_batches(spec_)) *
         get_typical_fresh_bits(config) / 8;
}

void GraphBlock::create_caches() {
  model_->release_fresh_buffers();
  const JobConfig& config = spec_.config;
  const ExchangeSettings settings = {.first_point = model_->get_first_cached_point(),
                                     .point_count = count_cached_points(),
                                     .width = static_cast<uint32_t>(config.hidden),
                                     .wire_bits = static_cast<uint32_t>(config.wire_bits),
                                     .staleness_bound = config.staleness,
                                     .corrects_drift = config.correction,
                                     .last_point_masks = &model_->get_loss_masks()};
  stale_exchange_ = std::make_unique<StaleExchange>(settings, layout_, *collective_, pool_);
}

void GraphBlock::release_caches() {
  fresh_exchange_->release_caches();
  if (stale_exchange_) {
    stale_exchange_->apply_pending_frames();
    stale_exchange_.reset();
  }
}

void GraphBlock::save_caches(Step step, Bytes& cache_state) {
  cache_state.clear();
  ByteWriter(cache_state).write_value(make_cache_header(step, layout_));
  if (stale_exchange_) {
    stale_exchange_->save_state(cache_state);
  } else if (reads_corrected_caches(spec_.config, step)) {
    fresh_exchange_->save_caches(cache_state);
  }
}

bool GraphBlock::restore_caches(Step step, ByteView cache_state) {
  ByteReader reader(cache_state, "cache state");
  const bool is_usable =
      !cache_state.empty() && reader.read_value<CacheHeader>() == make_cache_header(step, layout_);
  std::array unusable_count = {is_usable ? 0.0 : 1.0};
  collective_->sum_over_blocks(unusable_count, TrafficClass::kSetup);
  if (unusable_count[0] > 0) {
    return false;
  }
  if (!stale_exchange_) {
    fresh_exchange_->restore_caches(reader);
    return true;
  }
  stale_exchange_->restore_state(step, reader);
  reader.expect_end();
  stale_exchange_->restore_references();
  return true;
}

PassOutputs GraphBlock::compute_gradient(const PassInputs& inputs, std::span<float> gradient,
                                         std::span<float> statistics) {
  const RowTrace* trace = inputs.is_traced && trace_ ? &*trace_ : nullptr;
  const std::optional<CorrectionSettings> correction =
      inputs.allows_corrections && collective_->get_block_count() > 1
          ? select_correction_settings(spec_.config, inputs.step)
          : std::nullopt;
  fresh_exchange_->start_pass(inputs.step, TrafficClass::kBoundary, trace, correction);
  if (stale_exchange_) {
    stale_exchange_->start_pass(inputs.step, trace);
  }
  auto batch_exchange = BlockStaticExchange::make_step_exchange(layout_, *collective_, pool_);
  const Boundary boundary = {*fresh_exchange_, stale_exchange_.get(), inputs.denoises_rows, &batch_exchange};
  const double loss = model_->compute_gradient(inputs.weights, inputs.step, boundary, gradient, statistics);
  const CorrectedCoding& coding = fresh_exchange_->get_coding();
  is_corrected_pass_ = correction && coding.get_round_count() > 0;
  if (stale_exchange_) {
    return {loss, stale_exchange_->get_max_staleness(), stale_exchange_->take_effects()};
  }
  PassOutputs outputs = {.loss = loss,
                         .effects = {.curvatures = std::vector<double>(spec_.config.layers - 1)}};
  if (is_corrected_pass_) {
    outputs.max_staleness = coding.get_max_age();
    outputs.effects.embedding_corrections = coding.get_embedding_sums();
    outputs.effects.gradient_corrections = coding.get_gradient_sums();
  }
  return outputs;
}

Metrics GraphBlock::evaluate_weights(std::span<const float> weights, Step step, bool keeps_outputs) {
  const auto sum_over_blocks = [&](std::span<double> values) {
    collective_->sum_over_blocks(values, TrafficClass::kEvaluation);
  };
  const bool ranks_links = has_binary_pairs(spec_);
  const bool refines_roc_auc = ranks_links || keeps_outputs || spec_.config.metric == "roc_auc";
  fresh_exchange_->start_pass(step, TrafficClass::kEvaluation, nullptr);
  outputs_.include_embeddings = spec_.config.output_embeddings;
  RankedScores ranked_scores;
  std::vector<double> sums =
      model_->evaluate_nodes(weights, *fresh_exchange_, keeps_outputs ? &outputs_ : nullptr,
                             refines_roc_auc ? &ranked_scores : nullptr);
  sum_over_blocks(sums);
  Metrics metrics = compute_metrics(spec_, sums);
  ranked_scores.refine_metrics(sum_over_blocks, metrics, ranks_links);
  return metrics;
}

Bytes GraphBlock::take_results(Step step) {
  const NodeOutputs outputs = std::exchange(outputs_, {});
  std::array count = {static_cast<double>(
      std::ranges::count_if(outputs.scores, [](float score) { return !std::isfinite(score); }))};
  collective_->sum_over_blocks(count, TrafficClass::kEvaluation);
  if (count[0] > 0) {
    throw_error(ErrorCode::kNumerical,
                "{} of the model's scores are not finite at step {}; check for features or edge weights that "
                "overflow fp32, or lower learning_rate",
                count[0], step);
  }
  return encode_node_results(spec_, input_node_ids_, outputs, input_pair_ids_);
}

}  // namespace halograph
