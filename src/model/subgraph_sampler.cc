#include "model/subgraph_sampler.h"

#include "kernels/rows.h"
#include "model/input_sampler.h"

namespace halograph {

SubgraphSampler::SubgraphSampler(const ModelSpec& spec, const SubgraphPlans& plans,
                                 const SubgraphFeatures& features)
    : layout_(spec), features_(features), samples_(spec.config.layers) {
  const NetworkPlan& plan = plans.fresh_training.value();
  for (size_t layer_index = 0; layer_index < samples_.size(); ++layer_index) {
    Sample& sample = samples_[layer_index];
    const size_t layer = layer_index + (spec.config.input_projection ? 1 : 0);
    const RowLists& lists = layer > 0             ? *plan.points[layer - 1]->destinations
                            : plan.points.empty() ? *plan.outputs
                                                  : *plans.subgraphs.rows;
    for (size_t list = 0; list < lists.get_list_count(); ++list) {
      for (uint32_t index = 0; index < lists.counts[list]; ++index) {
        if (is_node_sampled(spec, layer_index, lists.nodes[lists.offsets[list] + index])) {
          sample.list_indices.push_back(index);
          sample.rows.push_back(lists.get_partition_rows()[lists.offsets[list] + index]);
        }
      }
      sample.offsets.push_back(sample.rows.size());
    }
  }
}

void SubgraphSampler::start_pass(size_t statistic_count) {
  inputs_.clear();
  for (const AffineMap& map : layout_.maps) {
    const bool needs_copies = !map.is_first && map.blocks[0].statistics_offset < statistic_count;
    inputs_.emplace_back(needs_copies ? std::min<size_t>(map.weights.size(), 2) : 0,
                         DenseMatrix(needs_copies ? samples_[map.layer_index].rows.size() : 0, map.width));
  }
}

void SubgraphSampler::copy_samples(size_t map_index, size_t subgraph, const LinearInput& input) {
  const Sample& sample = samples_[layout_.maps[map_index].layer_index];
  for (size_t part = 0; part < inputs_[map_index].size() && subgraph + 1 < sample.offsets.size(); ++part) {
    const MatrixView copies = inputs_[map_index][part].get_view().get_rows(
        {sample.offsets[subgraph], sample.offsets[subgraph + 1]});
    if (copies.row_count > 0) {
      copy_rows(view_matrix(input.parts[part].values, UINT32_MAX, copies.column_count), copies,
                {.source_rows = &sample.list_indices[sample.offsets[subgraph]]});
    }
  }
}

void SubgraphSampler::finish_pass(std::span<float> statistics, ThreadPool& pool) {
  for (size_t map_index = 0; map_index < inputs_.size(); ++map_index) {
    const AffineMap& map = layout_.maps[map_index];
    const std::vector<LocalRowId>& sampled_rows = samples_[map.layer_index].rows;
    const auto gather_inputs = [&](size_t weight_index, RowRange rows) {
      const size_t part = std::min(weight_index, kOwnPart);
      DenseMatrix inputs(rows.get_row_count(), map.width);
      if (map.is_first) {
        copy_rows(features_.get_part(part), inputs.get_view(), {.source_rows = &sampled_rows[rows.begin]});
      } else {
        copy_rows(inputs_[map_index][part].get_view().get_rows(rows), inputs.get_view());
      }
      return inputs;
    };
    write_map_statistics(map, sampled_rows.size(), gather_inputs, statistics, pool);
  }
  inputs_.clear();
}

}  // namespace halograph
