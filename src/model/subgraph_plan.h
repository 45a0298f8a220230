// Which rows each layer of a pass computes, and where it finds their sources (docs/design/kernels.md).
//
// The owned rows are divided into subgraphs, which a thread takes through a layer while they are in its
// cache. A subgraph's rows are sorted by the last layer that the loss needs them for, so each layer computes
// a prefix.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "kernels/sliced_edges.h"
#include "model/boundary.h"
#include "model/edges.h"
#include "model/local_graph.h"
#include "model/model_spec.h"
#include "model/receptive_field.h"
#include "model/row_slots.h"
#include "model/shared_outputs.h"
#include "model/subgraph_sums.h"

namespace halograph {

// Slots are computed and transferred in tiles of this many.
constexpr uint32_t kSlotTileRowCount = 128;

// The edges into a layer. They read a matrix of the previous layer's rows, then the received slots, then a
// row of zeros. Their transpose reads one of this layer's rows, then the sent slots, then a row of zeros.
struct PointPlan {
  // The first layer's rows that each subgraph computes for itself, starting with its own.
  struct PrivateSources {
    RowLists rows;
    SlicedEdges edges;
    SlicedEdges transposed_edges;
  };

  // The rows that `edges` read before the slots.
  const RowLists& get_source_rows() const { return subgraph_sums ? subgraph_sums->rows : *sources; }
  uint32_t get_sent_count() const { return sent_offsets.back(); }
  uint32_t get_received_count() const { return received_offsets.back(); }

  // Without private_sources, the first lists are those of the subgraphs.
  std::shared_ptr<const RowLists> sources;
  std::shared_ptr<const RowLists> destinations;  // one list per subgraph
  LargeVector<float> row_scales;                 // by destination, or empty for 1
  // If present, `edges` has only the few others.
  std::optional<PrivateSources> private_sources;
  // Only into a MessageLayer. If present, `edges` read the messages of these sums instead of the sources'.
  std::optional<SubgraphSums> subgraph_sums;
  SlicedEdges edges;              // by list of destinations, then by tile of sent slots
  SlicedEdges transposed_edges;   // by list of sources, then by tile of received slots; only for training
  std::vector<bool> has_edges;    // by list of destinations
  std::vector<bool> reads_slots;  // likewise
  std::vector<bool> is_sent;      // by list of sources: whether a slot reads it

  bool has_rounds = false;  // equal on all partitions
  // If not, a stale pass reads the halo from its StaleBoundary. Every halo row is then a received slot, and
  // every partial mean a sent one.
  bool computes_halo_rows = false;
  std::vector<uint32_t> sent_offsets = {0};  // as in FreshRound
  std::vector<uint32_t> received_offsets = {0};
  // The slots that the destinations in a split read.
  SlotSelection evaluated_sent_slots;
  SlotSelection evaluated_received_slots;
  // If present, the point has no rounds and receives no slots. Its sent slots are the means of these outputs.
  std::optional<SharedOutputs> shared_outputs;
};

// Layer 0 reads the features. It is the input projection, if the model has one.
struct NetworkPlan {
  const RowLists& get_rows(size_t layer) const {
    return layer < points.size() ? *points[layer]->sources : *outputs;
  }

  std::vector<std::shared_ptr<const PointPlan>> points;  // Point i follows layer i.
  std::shared_ptr<const RowLists> outputs;
};

struct Subgraphs {
  std::shared_ptr<const RowLists> rows;
  LargeVector<uint32_t> positions;  // by owned row, its index in rows->rows
  // By subgraph, ranges that cover its rows. Each is within a tile, and all boundary or all interior rows.
  // Only stale passes have them.
  std::vector<std::vector<RowRange>> runs;
};

struct SubgraphPlans {
  Subgraphs subgraphs;
  NetworkPlan inference;
  std::optional<NetworkPlan> fresh_training;
  std::optional<NetworkPlan> stale_training;
};

struct PlanInputs {
  const ModelSpec& spec;
  const LocalGraph& graph;  // without its edges, features and partial means
  const AggregationMatrix& matrix;
  const CsrMatrix& mean_terms;  // see PartialMeans
  std::span<const LocalRowId> mean_halo_rows;
  // Whether every partition computes the halo rows of layer 0 itself.
  bool computes_halo_rows = false;
  bool has_any_halo = false;   // on any partition
  bool has_any_means = false;  // likewise
  bool has_fresh_training = false;
  bool has_stale_training = false;
  bool may_share_outputs = false;
  bool has_messages = false;  // whether the output layer of fresh training is a MessageLayer
  // Unless it is empty, `graph` is a ReceptiveField with these levels, and gets only a plan of fresh
  // training.
  std::span<const ReceptiveField::Level> field_levels = {};
};

// A collective call. The result depends on the inputs alone, and not on the threads or the processor.
SubgraphPlans make_subgraph_plans(const PlanInputs& inputs, StaticExchange& exchange, ThreadPool& pool);

}  // namespace halograph
