// Connects an encoder's embeddings to the loss and the metrics of node pairs.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "model/loss.h"
#include "model/model.h"
#include "model/negative_pairs.h"
#include "model/pair_scorer.h"
#include "model/row_transfer.h"

namespace halograph {

// It keeps no row per pair beyond one group of tiles. The embeddings of endpoints in other partitions are
// past the encoder's last dropout and linear map, so they and their gradients travel within every pass.
// Its results do not depend on the thread count.
class PairDecoder {
 public:
  // A collective call. Takes graph.pairs. `spec` and `pool` must outlive the decoder.
  PairDecoder(const ModelSpec& spec, LocalGraph& graph, StaticExchange& exchange, ThreadPool& pool);
  PairDecoder(const PairDecoder&) = delete;
  PairDecoder& operator=(const PairDecoder&) = delete;

  // The pairs whose endpoints' gradients are stored at once.
  static constexpr uint32_t kGroupPairsPerThread = 2 * TileScheduler::kRunRowCount;

  // Of one chunk of pairs: the sums of the metrics, and of the decoder's gradient.
  static size_t get_chunk_sum_bytes(const ModelSpec& spec);

  // The encoder writes its training rows here before compute_gradient, and all of its owned rows before
  // evaluate_pairs.
  MatrixView get_embeddings() const { return embeddings_.get_rows({0, owned_count_}); }

  // A collective call. Restricts the next compute_gradient, of `step`, to these ascending stored training
  // pairs and the pairs drawn for them; see Loss::select_training_rows. Returns the owned rows that it will
  // read.
  std::vector<LocalRowId> select_training_pairs(std::vector<uint32_t> pairs, double scale, Step step,
                                                StaticExchange& exchange);

  // A collective call. Returns this partition's share of the loss.
  double compute_gradient(std::span<const float> weights, Step step, FreshBoundary& boundary);

  // The results of compute_gradient: the gradient of the owned rows, from the pairs of all partitions, and
  // this partition's share of that of the decoder's tensors, which it writes to their part of `gradient`.
  MatrixView get_embedding_gradients() const { return gradients_.get_rows({0, owned_count_}); }
  void collect_gradient(std::span<float> gradient) { parameters_.write_gradients(gradient); }

  // A collective call, as Model::evaluate_nodes.
  std::vector<double> evaluate_pairs(std::span<const float> weights, FreshBoundary& boundary,
                                     NodeOutputs* outputs, RankedScores* ranked_scores);

 private:
  // The inputs of a tile whose row i is pair get_pair(i). Unless it is null, `endpoint_rows` receives the
  // rows of the sources and then those of the destinations.
  template <typename GetPair>
  PairRows gather_inputs(Tile& tile, const GetPair& get_pair, std::optional<Step> step,
                         LocalRowId* endpoint_rows) const;
  // For a tile of training pairs within the group that starts at `group_begin`. Returns its loss.
  double train_tile(Tile tile, uint32_t group_begin, Step step);
  void scatter_group(uint32_t pair_count);
  void clear_gradients();

  const ModelSpec& spec_;
  LocalRowId owned_count_;
  uint32_t width_;
  uint32_t feature_count_;
  PairSequence pairs_;
  LargeVector<float> features_;
  std::vector<uint32_t> training_pairs_;
  std::optional<std::vector<LocalRowId>> batch_rows_;  // the ascending endpoints, after select_training_pairs
  std::unique_ptr<Loss> loss_;
  RowTransfer training_transfer_;
  RowTransfer evaluation_transfer_;
  TileScheduler scheduler_;
  ParameterStore parameters_;
  std::unique_ptr<PairScorer> scorer_;
  // Both have the owned rows and the endpoints in other partitions.
  Matrix embeddings_;
  Matrix gradients_;
  // Two entries for each pair of a group: an endpoint's row, and that pair's term of its gradient.
  std::vector<LocalRowId> group_rows_;
  Matrix group_gradients_;
};

// Null unless the targets of `spec` are pairs.
std::unique_ptr<PairDecoder> make_pair_decoder(const ModelSpec& spec, LocalGraph& graph,
                                               StaticExchange& exchange, ThreadPool& pool);

}  // namespace halograph
