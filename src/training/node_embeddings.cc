#include "training/node_embeddings.h"

#include <algorithm>
#include <numbers>

#include "common/arithmetic.h"
#include "common/random.h"
#include "model/adam.h"
#include "model/node_embedding_input.h"
#include "model/program_optimizer.h"
#include "training/node_embedding_transfer.h"

namespace halograph {
namespace {

// Uniform values have the same bits with any C library. These have a deviation of 0.1.
constexpr float kInitialBound = 0.1F * std::numbers::sqrt3_v<float>;
// Distinguishes these draws from those of the dropout masks.
constexpr uint64_t kEmbeddingKey = 0x656d626564;

// Calls run_range(begin, end) for consecutive ranges of the indices below `count`.
template <typename RunRange>
void run_ranges(size_t count, ThreadPool& pool, const RunRange& run_range) {
  constexpr size_t kRangeSize = 1 << 14;
  pool.run_tasks(divide_rounding_up(count, kRangeSize), [&](size_t task, int /*thread_index*/) {
    run_range(task * kRangeSize, std::min((task + 1) * kRangeSize, count));
  });
}

// A block's gradient is clipped before its update, by the norm of the whole model's.
std::unique_ptr<Optimizer> make_unclipped_adam(ModelSpec spec, ThreadPool& pool) {
  spec.config.max_gradient_norm = 0;
  return make_adam(spec, &pool);
}

}  // namespace

NodeEmbeddings::NodeEmbeddings(const ModelSpec& spec, BlockGroup& blocks, ThreadPool& pool)
    : spec_(spec), blocks_(blocks), pool_(pool), optimizer_(make_unclipped_adam(spec, pool)) {}

void NodeEmbeddings::restore_tables(const proto::ModelState& state, std::span<const Bytes> payloads) {
  if (!is_enabled()) {
    return;
  }
  tables_.clear();
  std::vector<NodeEmbeddingTable> offered;
  for (const Bytes& payload : payloads) {
    offered.push_back(decode_node_embeddings(payload, get_width()));
  }
  distribute_tables(std::move(offered), /*may_draw_values=*/state.step() == 0);
  for (const auto& [block, table] : tables_) {
    const auto lacks_array = [&table](NodeEmbeddingArray array) {
      return table.arrays[array].size() != table.arrays[kTrainedEmbeddings].size();
    };
    if (state.step() > 0 &&
        (lacks_array(kEmbeddingFirstMoments) || lacks_array(kEmbeddingSecondMoments) ||
         (!state.best_weights().empty() &&
          lacks_array(select_node_embedding_array(proto::BEST_MODEL, state, table.get_array_flags()))))) {
      throw_error(ErrorCode::kCorruption,
                  "the node embeddings of step {} have array_flags={}, expected their moments and those of "
                  "best_step={}",
                  state.step(), table.get_array_flags(), state.best_step());
    }
  }
}

std::vector<Bytes> NodeEmbeddings::encode_tables() {
  follow_placement();
  std::vector<Bytes> payloads;
  payloads.reserve(tables_.size());
  for (const auto& [block, table] : tables_) {
    payloads.push_back(encode_node_embeddings(table, get_width()));
  }
  return payloads;
}

void NodeEmbeddings::load_values(proto::ResultModel model, const proto::ModelState& state) {
  follow_placement();
  for (size_t index = 0; const auto& [block, table] : tables_) {
    blocks_.get_block(index++).get_node_embedding_input().load_values(
        table.arrays[select_node_embedding_array(model, state, table.get_array_flags())]);
  }
}

void NodeEmbeddings::apply_update(const ReducedSums& sums, float average_decay,
                                  const proto::ModelState& state) {
  if (!is_enabled()) {
    return;
  }
  const float clipping_scale = get_program_clipping_scale(spec_, sums);
  for (size_t index = 0; auto& [block, table] : tables_) {
    auto& arrays = table.arrays;
    std::vector<float>& values = arrays[kTrainedEmbeddings];
    // Only now, so that an evaluation that is undone before the next step has overwritten nothing.
    if (!state.best_weights().empty() && state.best_step() == state.step()) {
      arrays[kBestEmbeddings] =
          arrays[select_node_embedding_array(proto::LAST_MODEL, state, table.get_array_flags())];
    }
    if (average_decay == 0) {
      arrays[kAveragedEmbeddings] = {};
    } else if (arrays[kAveragedEmbeddings].empty()) {
      arrays[kAveragedEmbeddings] = values;
    }
    const std::span<float> gradient = blocks_.get_block(index++).get_node_embedding_input().get_gradient();
    run_ranges(clipping_scale == 1 ? 0 : gradient.size(), pool_, [&](size_t begin, size_t end) {
      std::transform(&gradient[begin], gradient.data() + end, &gradient[begin],
                     [=](float value) { return value * clipping_scale; });
    });
    OptimizerState moments = {state.step(), std::move(arrays[kEmbeddingFirstMoments]),
                              std::move(arrays[kEmbeddingSecondMoments])};
    moments.first_moments.resize(values.size());
    moments.second_moments.resize(values.size());
    optimizer_->apply_update({gradient}, moments, values);
    arrays[kEmbeddingFirstMoments] = std::move(moments.first_moments);
    arrays[kEmbeddingSecondMoments] = std::move(moments.second_moments);
    update_average(table, average_decay);
  }
}

void NodeEmbeddings::update_average(NodeEmbeddingTable& table, float decay) const {
  const float* values = table.arrays[kTrainedEmbeddings].data();
  float* averages = table.arrays[kAveragedEmbeddings].data();
  run_ranges(table.arrays[kAveragedEmbeddings].size(), pool_, [=](size_t begin, size_t end) {
    std::transform(values + begin, values + end, averages + begin, averages + begin,
                   [decay](float value, float average) { return value + decay * (average - value); });
  });
}

void NodeEmbeddings::follow_placement() {
  if (!is_enabled() || placement_ == blocks_.get_block_partitions()) {
    return;
  }
  std::vector<NodeEmbeddingTable> offered;
  for (auto entry = tables_.begin(); entry != tables_.end();) {
    if (std::ranges::binary_search(blocks_.get_block_ids(), entry->first)) {
      ++entry;
    } else {
      offered.push_back(std::move(entry->second));
      entry = tables_.erase(entry);
    }
  }
  distribute_tables(std::move(offered), /*may_draw_values=*/false);
}

void NodeEmbeddings::distribute_tables(std::vector<NodeEmbeddingTable> offered, bool may_draw_values) {
  const std::vector<BlockId>& block_ids = blocks_.get_block_ids();
  const auto offered_count = static_cast<double>(offered.size());
  std::vector<NodeEmbeddingTable> requested(block_ids.size());
  for (size_t index = 0; index < block_ids.size(); ++index) {
    if (tables_.contains(block_ids[index])) {
      continue;
    }
    const std::span nodes = blocks_.get_block(index).get_node_embedding_input().get_nodes();
    const auto own_table = std::ranges::find_if(
        offered, [&](const NodeEmbeddingTable& table) { return std::ranges::equal(table.nodes, nodes); });
    if (own_table == offered.end()) {
      requested[index].nodes.assign(nodes.begin(), nodes.end());
    } else {
      tables_[block_ids[index]] = std::move(*own_table);
      offered.erase(own_table);
    }
  }
  blocks_.run_blocks([&](GraphBlock& block, size_t index) {
    std::array total_count = {offered_count};
    block.get_collective().sum_over_blocks(total_count, TrafficClass::kSetup);
    if (may_draw_values && total_count[0] == 0) {
      requested[index].arrays[kTrainedEmbeddings] = draw_initial_values(requested[index].nodes);
    } else {
      transfer_node_embeddings({spec_.node_count, get_width()},
                               std::span(offered).first(index == 0 ? offered.size() : 0), requested[index],
                               block.get_collective());
    }
  });
  for (size_t index = 0; index < block_ids.size(); ++index) {
    tables_.try_emplace(block_ids[index], std::move(requested[index]));
  }
  placement_ = blocks_.get_block_partitions();
}

std::vector<float> NodeEmbeddings::draw_initial_values(std::span<const InputNodeId> nodes) const {
  std::vector<float> values(nodes.size() * get_width());
  run_ranges(nodes.size(), pool_, [&](size_t begin, size_t end) {
    for (size_t row = begin; row < end; ++row) {
      const uint64_t seed = hash_keys(spec_.config.seed, kEmbeddingKey, nodes[row]);
      for (size_t column = 0; column < get_width(); ++column) {
        values[row * get_width() + column] =
            kInitialBound * (2 * convert_to_unit_interval(hash_keys(seed, column)) - 1);
      }
    }
  });
  return values;
}

}  // namespace halograph
