#include "tests/model/partitioned_model.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <barrier>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>
#include <set>
#include <thread>

#include "kernels/rows.h"

namespace halograph {
namespace {

// The nodes of the local rows: those that other partitions read, the other owned ones, then the halo.
std::vector<uint32_t> order_rows(const TestGraph& graph, RowRange owned, LocalGraph& local) {
  const auto is_owned = [&](uint32_t node) { return node >= owned.begin && node < owned.end; };
  std::set<uint32_t> boundary_nodes;
  std::set<uint32_t> halo_nodes;
  for (const TestEdge& edge : graph.edges) {
    if (is_owned(edge.source) != is_owned(edge.destination)) {
      (is_owned(edge.source) ? boundary_nodes : halo_nodes).insert(edge.source);
    }
  }
  std::vector<uint32_t> nodes(owned.get_row_count());
  std::iota(nodes.begin(), nodes.end(), owned.begin);
  std::ranges::stable_partition(nodes, [&](uint32_t node) { return boundary_nodes.contains(node); });
  nodes.insert(nodes.end(), halo_nodes.begin(), halo_nodes.end());
  local.owned_count = owned.get_row_count();
  local.halo_count = halo_nodes.size();
  local.interior_begin = boundary_nodes.size();
  return nodes;
}

// Appends row `node` of `values`, which has one row per node.
template <typename Input, typename Output>
void append_row(const TestGraph& graph, const Input& values, uint32_t node, Output& output) {
  const size_t width = values.size() / graph.node_count;
  output.insert(output.end(), values.begin() + node * width, values.begin() + (node + 1) * width);
}

LocalGraph make_local_graph(const TestGraph& graph, RowRange owned) {
  LocalGraph local{.edge_offsets = {0}, .feature_count = graph.feature_count};
  const std::vector<uint32_t> nodes = order_rows(graph, owned, local);
  local.input_node_ids.assign(nodes.begin(), nodes.end());
  local.dataset_positions.assign(nodes.begin(), nodes.end());
  std::vector<LocalRowId> node_rows(graph.node_count);
  for (LocalRowId row = 0; row < nodes.size(); ++row) {
    node_rows[nodes[row]] = row;
  }
  std::vector<std::vector<TestEdge>> in_edges(graph.node_count);
  for (const TestEdge& edge : graph.edges) {
    in_edges[edge.destination].push_back(edge);
  }
  for (const uint32_t node : std::span(nodes).first(local.owned_count)) {
    std::vector<TestEdge> edges = in_edges[node];
    std::ranges::stable_sort(edges, {}, &TestEdge::source);
    for (const TestEdge& edge : edges) {
      local.edge_sources.push_back(node_rows[edge.source]);
      local.edge_features.insert(local.edge_features.end(), edge.features.begin(), edge.features.end());
      if (graph.has_edge_weights) {
        local.edge_weights.push_back(edge.weight);
      }
    }
    local.edge_offsets.push_back(local.edge_sources.size());
    append_row(graph, graph.features, node, local.features);
    append_row(graph, graph.targets.splits, node, local.targets.splits);
    append_row(graph, graph.targets.classes, node, local.targets.classes);
    append_row(graph, graph.targets.values, node, local.targets.values);
    append_row(graph, graph.targets.sample_weights, node, local.targets.sample_weights);
  }
  return local;
}

}  // namespace

struct PartitionedModel::SharedState {
  SharedState(const PartitioningOptions& partitioning, uint32_t graph_node_count)
      : options(partitioning), node_count(graph_node_count), barrier(std::ssize(partitioning.first_nodes)) {}

  PartitioningOptions options;
  uint32_t node_count;
  std::barrier<> barrier;
  uint32_t gradient_phase = 0;
  std::atomic<int64_t> wait_count = 0;
  std::atomic<int64_t> sent_value_count = 0;
  std::vector<const std::byte*> static_rows = std::vector<const std::byte*>(node_count);
  std::vector<std::unique_ptr<Partition>> partitions;
};

class PartitionedModel::Partition final : public StaleBoundary, public FreshBoundary, public StaticExchange {
 public:
  Partition(SharedState& shared, int point_count, LocalGraph graph)
      : shared_(shared),
        pool_(shared.options.thread_count),
        graph_(std::move(graph)),
        nodes_(graph_.input_node_ids.begin(), graph_.input_node_ids.end()),
        halo_rows_{graph_.owned_count, graph_.owned_count + graph_.halo_count},
        interior_begin_(graph_.interior_begin),
        embeddings_(shared.node_count),
        gradients_(point_count, NodeRows(shared.node_count)) {}

  void build_model(const ModelSpec& spec) {
    hidden_width_ = spec.config.hidden;
    // Every partition is a neighbor, also this one.
    for (const auto& neighbor : shared_.partitions) {
      graph_.neighbor_ids.push_back(graph_.neighbors.size());
      NeighborRows& rows = graph_.neighbors.emplace_back();
      for (const auto& [halo_row, owner_row] : match_halo_rows(*neighbor)) {
        rows.halo_rows.push_back(halo_row);
      }
      for (const auto& [halo_row, owner_row] : neighbor->match_halo_rows(*this)) {
        rows.boundary_rows.push_back(owner_row);
      }
    }
    // Only this exchange allows both kinds of training passes.
    ModelSpec background_spec = spec;
    background_spec.config.exchange = "background";
    model_ = make_model(background_spec, std::move(graph_), *this, pool_);
  }
  Boundary get_boundary() { return {*this, shared_.options.is_fresh ? nullptr : this}; }
  Model& get_model() { return *model_; }
  std::span<const uint32_t> get_owned_nodes() const { return std::span(nodes_).first(halo_rows_.begin); }

  void start_round(const FreshRound& round) override {
    round_ = round;
    shared_.sent_value_count += int64_t{round.sent_offsets.back()} * round.width;
    slot_values_.assign(size_t{round.sent_offsets.back()} * round.width, NAN);
  }

  void write_rows(std::span<const uint32_t> slots, const MatrixView& rows) override {
    for (size_t index = 0; index < slots.size(); ++index) {
      if (slots[index] != kNoSlot) {
        std::copy_n(rows.get_row(index), round_.width, &slot_values_.at(size_t{slots[index]} * round_.width));
      }
    }
  }

  void send_rows() override {}

  void wait_for_rows() override {
    count_wait();
    std::vector<Bytes> payloads;
    const size_t row_bytes = round_.width * sizeof(float);
    for (const uint32_t* offset = round_.sent_offsets.data(); offset < &round_.sent_offsets.back();
         ++offset) {
      payloads.emplace_back(
          view_bytes(slot_values_).substr(offset[0] * row_bytes, (offset[1] - offset[0]) * row_bytes));
    }
    Bytes received;
    for (const Bytes& payload : exchange_payloads(std::move(payloads))) {
      received += payload;
    }
    slot_values_.resize(size_t{round_.received_offsets.back()} * round_.width);
    ASSERT_EQ(received.size(), view_bytes(slot_values_).size());
    received.copy(reinterpret_cast<char*>(slot_values_.data()), received.size());
    std::vector<double> sums(round_.summed_values.begin(), round_.summed_values.end());
    sum_over_partitions(sums);
    std::ranges::transform(sums, round_.summed_values.begin(),
                           [](double sum) { return static_cast<float>(sum); });
  }

  void read_rows(std::span<const uint32_t> slots, const MatrixView& rows) override {
    for (size_t index = 0; index < slots.size(); ++index) {
      if (slots[index] != kNoSlot) {
        std::copy_n(&slot_values_.at(size_t{slots[index]} * round_.width), round_.width, rows.get_row(index));
      }
    }
  }

  void finish_round() override { slot_values_.clear(); }

  PartitionId get_partition() const override {
    return std::ranges::find(shared_.partitions, this, &std::unique_ptr<Partition>::get) -
           shared_.partitions.begin();
  }
  uint32_t get_partition_count() const override { return shared_.partitions.size(); }

  std::vector<Bytes> exchange_payloads(std::vector<Bytes> payloads) override {
    payloads_ = std::move(payloads);
    const PartitionId own_index = get_partition();
    shared_.barrier.arrive_and_wait();
    std::vector<Bytes> received;
    received.reserve(shared_.partitions.size());
    for (const auto& sender : shared_.partitions) {
      received.push_back(sender->payloads_[own_index]);
    }
    shared_.barrier.arrive_and_wait();
    return received;
  }

  void write_embeddings(int /*point*/, const RowTile& tile) override {
    store_rows(tile, embeddings_);
    count_rows(tile, interior_begin_);
  }

  void send_embeddings(int /*point*/) override { expect_row_count(interior_begin_); }

  void wait_for_embeddings(int /*point*/) override {
    expect_row_count(0);
    count_wait();
    shared_.barrier.arrive_and_wait();
    for (const auto& owner : shared_.partitions) {
      for (const uint32_t node :
           owner.get() == this ? std::span<const uint32_t>() : owner->get_owned_nodes()) {
        embeddings_[node] = owner->embeddings_[node];
      }
    }
    shared_.barrier.arrive_and_wait();
  }

  void read_halo_embeddings(int /*point*/, const RowTile& tile) override {
    std::fill_n(tile.values, tile.rows.get_row_count() * tile.stride, 0);
    add_rows(embeddings_, tile);
  }

  std::vector<RowRange> get_required_gradient_rows(int /*point*/) const override {
    const auto get_phase_begin = [&](uint32_t phase) {
      return halo_rows_.begin + halo_rows_.get_row_count() * phase / shared_.options.gradient_phase_count;
    };
    // Two ranges, which may share a tile.
    const RowRange rows = {get_phase_begin(shared_.gradient_phase),
                           get_phase_begin(shared_.gradient_phase + 1)};
    const LocalRowId middle_row = rows.begin + rows.get_row_count() / 2;
    return middle_row == rows.begin ? std::vector{rows}
                                    : std::vector<RowRange>{{rows.begin, middle_row}, {middle_row, rows.end}};
  }

  void write_halo_gradients(int point, const RowTile& tile) override {
    store_rows(tile, gradients_[point]);
    count_rows(tile, halo_rows_.end);
  }

  void send_gradients(int point) override {
    const std::vector<RowRange> ranges = get_required_gradient_rows(point);
    expect_row_count(ranges.back().end - ranges.front().begin);
  }

  void wait_for_gradients(int /*point*/) override {
    count_wait();
    shared_.barrier.arrive_and_wait();
  }

  void abort_at_wait(int64_t wait_index) { waits_until_abort_ = wait_index; }

  void add_remote_gradients(int point, const RowTile& tile, const uint8_t* active_mask) override {
    for (const auto& reader : shared_.partitions) {
      add_rows(reader->gradients_[point], tile);
    }
    for (size_t index = 0; active_mask != nullptr && index < tile.rows.get_row_count() * tile.stride;
         ++index) {
      if ((active_mask[index / kMaskColumnsPerByte] >> index % kMaskColumnsPerByte & 1) == 0) {
        tile.values[index] = 0;
      }
    }
  }

  void transfer_rows(const StaticRows& rows) override {
    EXPECT_EQ(rows.owned_rows.size(), halo_rows_.begin * rows.stride_bytes);
    EXPECT_EQ(rows.halo_rows.size(), halo_rows_.get_row_count() * rows.stride_bytes);
    for (LocalRowId row = 0; row < halo_rows_.begin; ++row) {
      shared_.static_rows[nodes_[row]] = rows.get_source_row(row).data();
    }
    shared_.barrier.arrive_and_wait();
    for (LocalRowId row = halo_rows_.begin; row < halo_rows_.end; ++row) {
      std::memcpy(&rows.halo_rows[(row - halo_rows_.begin) * rows.stride_bytes],
                  shared_.static_rows[nodes_[row]], rows.row_bytes);
    }
    shared_.barrier.arrive_and_wait();
  }

  void sum_over_partitions(std::span<double> values) override {
    summands_.assign(values.begin(), values.end());
    shared_.barrier.arrive_and_wait();
    std::ranges::fill(values, 0);
    for (const auto& partition : shared_.partitions) {
      std::ranges::transform(values, partition->summands_, values.begin(), std::plus());
    }
    shared_.barrier.arrive_and_wait();
  }

 private:
  // Indexed by node. A row that was never written is empty.
  using NodeRows = std::vector<std::vector<float>>;

  // Each halo row that `owner` has, with its row there.
  std::vector<std::pair<LocalRowId, LocalRowId>> match_halo_rows(const Partition& owner) const {
    std::vector<std::pair<LocalRowId, LocalRowId>> matches;
    const std::span owned_nodes = owner.get_owned_nodes();
    for (LocalRowId row = halo_rows_.begin; row < halo_rows_.end; ++row) {
      if (const auto found = std::ranges::find(owned_nodes, nodes_[row]); found != owned_nodes.end()) {
        matches.emplace_back(row, found - owned_nodes.begin());
      }
    }
    return matches;
  }

  void count_wait() {
    ++shared_.wait_count;
    if (waits_until_abort_-- == 0) {
      throw std::runtime_error("the generation has ended");
    }
  }

  void store_rows(const RowTile& tile, NodeRows& output) const {
    const uint32_t width = hidden_width_;
    EXPECT_TRUE(tile.rows.get_row_count() <= kMaxTileRows && tile.stride % 16 == 0 && tile.stride >= width);
    for (LocalRowId row = tile.rows.begin; row < tile.rows.end; ++row) {
      const float* values = tile.values + (row - tile.rows.begin) * tile.stride;
      output[nodes_[row]].assign(values, values + width);
      EXPECT_EQ(std::count(values + width, values + tile.stride, 0.0F), tile.stride - width);
    }
  }

  void add_rows(const NodeRows& input, const RowTile& tile) const {
    for (LocalRowId row = tile.rows.begin; row < tile.rows.end; ++row) {
      float* values = tile.values + (row - tile.rows.begin) * tile.stride;
      std::transform(input[nodes_[row]].begin(), input[nodes_[row]].end(), values, values, std::plus());
    }
  }

  void count_rows(const RowTile& tile, LocalRowId end_row) {
    written_row_count_ += std::clamp(end_row, tile.rows.begin, tile.rows.end) - tile.rows.begin;
  }

  void expect_row_count(uint32_t expected_count) {
    EXPECT_EQ(written_row_count_.exchange(0), expected_count);
  }

  SharedState& shared_;
  ThreadPool pool_;
  LocalGraph graph_;
  std::vector<uint32_t> nodes_;
  RowRange halo_rows_;
  LocalRowId interior_begin_;
  NodeRows embeddings_;
  std::vector<NodeRows> gradients_;  // per exchange point
  std::vector<double> summands_;
  std::vector<Bytes> payloads_;
  FreshRound round_;
  std::vector<float> slot_values_;
  uint32_t hidden_width_ = 0;
  std::atomic<uint32_t> written_row_count_ = 0;
  int64_t waits_until_abort_ = -1;
  std::unique_ptr<Model> model_;
};

PartitionedModel::PartitionedModel(const ModelSpec& spec, const TestGraph& graph,
                                   const PartitioningOptions& options)
    : spec_(spec), shared_(std::make_unique<SharedState>(options, graph.node_count)) {
  const std::vector<uint32_t>& first_nodes = options.first_nodes;
  for (size_t index = 0; index < first_nodes.size(); ++index) {
    const RowRange owned{first_nodes[index],
                         index + 1 < first_nodes.size() ? first_nodes[index + 1] : graph.node_count};
    shared_->partitions.push_back(
        std::make_unique<Partition>(*shared_, spec.config.layers - 1, make_local_graph(graph, owned)));
  }
  run_partitions([&](Partition& partition, size_t /*index*/) { partition.build_model(spec); });
}

PartitionedModel::~PartitionedModel() = default;

// Partition 0 runs on the caller's thread, so a test with one partition can catch its exceptions.
void PartitionedModel::run_partitions(const std::function<void(Partition&, size_t index)>& body) {
  std::vector<std::jthread> threads;
  for (size_t index = 1; index < shared_->partitions.size(); ++index) {
    threads.emplace_back([&, index] { body(*shared_->partitions[index], index); });
  }
  body(*shared_->partitions[0], 0);
}

GradientResult PartitionedModel::compute_gradient(std::span<const float> weights, Step step,
                                                  size_t statistic_count) {
  GradientResult total{0, std::vector<float>(weights.size()), std::vector<float>(statistic_count)};
  std::vector<GradientResult> shares(shared_->partitions.size(), {0, std::vector<float>(weights.size(), 1),
                                                                  std::vector<float>(statistic_count, 1)});
  // A gradient needs one round of all phases to pass each exchange point.
  const uint32_t phase_count = shared_->options.gradient_phase_count;
  const int64_t pass_count = phase_count == 1 ? 1 : phase_count * spec_.config.layers;
  for (int64_t pass = 0; pass < pass_count; ++pass) {
    shared_->gradient_phase = pass % phase_count;
    run_partitions([&](Partition& partition, size_t index) {
      shares[index].loss = partition.get_model().compute_gradient(
          weights, step, partition.get_boundary(), shares[index].gradient, shares[index].statistics);
    });
  }
  for (const GradientResult& share : shares) {
    total.loss += share.loss;
    std::ranges::transform(total.gradient, share.gradient, total.gradient.begin(), std::plus());
    std::ranges::transform(total.statistics, share.statistics, total.statistics.begin(), std::plus());
  }
  return total;
}

int64_t PartitionedModel::count_exchanged_points() const {
  return spec_.config.layers - 1 - shared_->partitions[0]->get_model().get_first_cached_point();
}

int64_t PartitionedModel::count_waits() const {
  return shared_->wait_count / std::ssize(shared_->partitions);
}

int64_t PartitionedModel::count_sent_values() const { return shared_->sent_value_count; }

int64_t PartitionedModel::count_round_values() const {
  uint64_t value_count = 0;
  for (const auto& partition : shared_->partitions) {
    value_count += partition->get_model().count_round_values().value_or(0);
  }
  return static_cast<int64_t>(value_count);
}

void PartitionedModel::run_aborted_pass(std::span<const float> weights, int64_t wait_index) {
  run_partitions([&](Partition& partition, size_t /*index*/) {
    std::vector<float> gradient(weights.size());
    partition.abort_at_wait(wait_index);
    EXPECT_THROW(partition.get_model().compute_gradient(weights, 0, partition.get_boundary(), gradient, {}),
                 std::runtime_error);
  });
}

EvaluationResult PartitionedModel::evaluate_nodes(std::span<const float> weights, bool has_outputs) {
  const size_t embedding_width = spec_.config.layers > 1 ? spec_.config.hidden : 0;
  const size_t score_width = spec_.output_count;
  EvaluationResult result{.scores = std::vector<float>(shared_->node_count * score_width),
                          .embeddings = std::vector<float>(shared_->node_count * embedding_width)};
  std::vector<std::vector<double>> sums(shared_->partitions.size());
  run_partitions([&](Partition& partition, size_t index) {
    NodeOutputs outputs{.include_embeddings = embedding_width > 0};
    sums[index] = partition.get_model().evaluate_nodes(weights, partition, has_outputs ? &outputs : nullptr);
    if (!has_outputs) {
      return;
    }
    size_t row = 0;
    for (const uint32_t node : partition.get_owned_nodes()) {
      std::copy_n(outputs.scores.data() + row * score_width, score_width,
                  result.scores.data() + node * score_width);
      std::copy_n(outputs.embeddings.data() + row * embedding_width, embedding_width,
                  result.embeddings.data() + node * embedding_width);
      ++row;
    }
  });
  result.sums.resize(sums[0].size());
  for (const std::vector<double>& share : sums) {
    std::ranges::transform(result.sums, share, result.sums.begin(), std::plus());
  }
  return result;
}

}  // namespace halograph
