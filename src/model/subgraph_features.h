// The input of a model's first layer, which never changes.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "model/subgraph_layer.h"
#include "model/subgraph_plan.h"

namespace halograph {

class SubgraphFeatures {
 public:
  // A collective call. `features` has the owned and halo rows. Without an input projection, their aggregate
  // is computed once, and fetched for the halo rows if inputs.computes_halo_rows.
  SubgraphFeatures(const PlanInputs& inputs, Matrix features, StaticExchange& exchange, ThreadPool& pool);

  bool is_sparse() const { return sparse_rows_.has_value(); }

  // Precedes select_input for these lists, which must outlive this object. `part_count` is the first map's.
  void prepare_lists(const RowLists& lists, uint32_t part_count, Precision precision, ThreadPool& pool,
                     WorkspacePool& workspaces);
  // Frees what prepare_lists has made for the lists of a ReceptiveField. No other list has codes then.
  void release_field_lists();
  LinearInput select_input(const RowLists& lists, size_t list) const;

  // With a row per row of the LocalGraph. A sparse aggregate has this form only for the whitened optimizer.
  const MatrixView& get_part(size_t part) const { return parts_[part].get_view(); }

 private:
  struct ListInputs {
    std::vector<FeatureCodes> codes;       // by list, once a pass has needed them
    std::optional<CsrMatrix> sparse_rows;  // of all lists
    bool is_of_field = false;
  };

  std::array<Matrix, 2> parts_;           // as in LinearInput
  std::optional<CsrMatrix> sparse_rows_;  // the parts of the first map, side by side
  Arena code_memory_;
  std::map<const RowLists*, ListInputs> list_inputs_;
};

}  // namespace halograph
