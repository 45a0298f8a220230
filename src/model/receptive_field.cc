#include "model/receptive_field.h"

#include <algorithm>
#include <utility>

#include "common/error.h"

namespace halograph {
namespace {

// The field's owned count is known only after the last hop. Until then, its rows have these indices: the
// owned ones count from 0, the halo rows from kFirstHaloIndex, and the partial means that it sends from
// kFirstMeanIndex.
constexpr uint32_t kFirstHaloIndex = 1U << 31;
constexpr uint32_t kFirstMeanIndex = 3U << 30;
constexpr uint32_t kNoIndex = UINT32_MAX;

}  // namespace

// It leaves the finder as it was, also after an exception.
class ReceptiveFieldFinder::Search {
 public:
  explicit Search(ReceptiveFieldFinder& finder) : finder_(finder), indices_(finder.field_indices_) {
    field_.graph.neighbors.resize(finder.neighbors_.size());
  }
  Search(const Search&) = delete;
  Search& operator=(const Search&) = delete;
  ~Search() {
    for (const std::vector<LocalRowId>* rows : {&owned_rows_, &halo_rows_}) {
      for (const LocalRowId row : *rows) {
        indices_[row] = kNoIndex;
      }
    }
  }

  ReceptiveField find_field(std::span<const LocalRowId> target_rows, StaticExchange& exchange) {
    const FieldShape& shape = finder_.shape_;
    for (const LocalRowId row : target_rows) {
      add_row(row, /*is_owned=*/true);
    }
    check_invariant(owned_rows_.size() == target_rows.size(), "the target rows are distinct");
    finish_level(exchange);
    for (uint32_t hop = 1; hop <= shape.hop_count; ++hop) {
      const bool is_computed = shape.computes_last_rows && hop == shape.hop_count;
      const size_t first_halo_index = halo_rows_.size();
      add_sources(is_computed);
      if (!is_computed || shape.has_any_means) {
        accept_requests(exchange.exchange_payloads(make_requests(first_halo_index, is_computed)),
                        is_computed);
      }
      if (shape.has_reverse_hops) {
        add_readers();
      }
      finish_level(exchange);
    }
    if (shape.has_reverse_hops) {
      copy_last_edges();
    }
    finish_field();
    return std::move(field_);
  }

 private:
  uint32_t add_row(LocalRowId row, bool is_owned) {
    if (indices_[row] == kNoIndex) {
      std::vector<LocalRowId>& rows = is_owned ? owned_rows_ : halo_rows_;
      rows.push_back(row);
      indices_[row] = (is_owned ? 0 : kFirstHaloIndex) + rows.size() - 1;
    }
    return indices_[row];
  }

  // Appends `rows` of `matrix` to `output`, and adds their sources. `rows` may be a part of owned_rows_.
  void copy_rows(const CsrMatrix& matrix, std::span<const LocalRowId> rows, bool is_computed,
                 CsrMatrix& output) {
    constexpr size_t kPrefetchDistance = 16;
    const size_t first_entry = output.columns.size();
    for (const LocalRowId row : rows) {
      output.offsets.push_back(output.offsets.back() + matrix.get_degree(row));
    }
    const auto copy_values = [&](const auto& values, size_t width, auto& copies) {
      copies.resize(values.empty() ? 0 : output.offsets.back() * width);
      for (size_t index = 0, end = first_entry * width; index < rows.size() && !values.empty(); ++index) {
        __builtin_prefetch(values.data() +
                           matrix.offsets[rows[std::min(index + kPrefetchDistance, rows.size() - 1)]] *
                               width);
        const size_t count = matrix.get_degree(rows[index]) * width;
        std::copy_n(values.data() + matrix.offsets[rows[index]] * width, count, copies.data() + end);
        end += count;
      }
    };
    copy_values(matrix.columns, 1, output.columns);
    copy_values(matrix.weights, 1, output.weights);
    if (const LargeVector<float>& features = finder_.edge_features_; !features.empty()) {
      copy_values(features, features.size() / matrix.columns.size(), field_.graph.edge_features);
    }
    const std::span columns = std::span(output.columns).subspan(first_entry);
    const LocalRowId owned_count = is_computed ? 0 : finder_.owned_count_;
    for (size_t entry = 0; entry < columns.size(); ++entry) {
      __builtin_prefetch(&indices_[columns[std::min(entry + kPrefetchDistance, columns.size() - 1)]]);
      columns[entry] = add_row(columns[entry], columns[entry] < owned_count);
    }
  }

  void add_sources(bool is_computed) {
    copy_rows(finder_.edges_, std::span(owned_rows_).subspan(field_.edges.get_row_count()), is_computed,
              field_.edges);
  }

  // A request lists indices into the owner's boundary_rows.
  std::vector<Bytes> make_requests(size_t first_halo_index, bool is_computed) {
    std::vector<Bytes> requests(finder_.neighbors_.size());
    for (size_t index = first_halo_index; index < halo_rows_.size(); ++index) {
      if (halo_rows_[index] < finder_.owned_count_) {
        continue;
      }
      const HaloSlot& slot = finder_.halo_slots_[halo_rows_[index] - finder_.owned_count_];
      if (slot.is_mean) {
        field_.mean_halo_rows.push_back(kFirstHaloIndex + index);
      }
      if (slot.is_mean || !is_computed) {
        ByteWriter(requests[slot.neighbor]).write_value(slot.index);
        if (!finder_.shape_.has_reverse_hops) {
          field_.graph.neighbors[slot.neighbor].halo_rows.push_back(kFirstHaloIndex + index);
        }
      }
    }
    return requests;
  }

  void accept_requests(std::span<const Bytes> requests, bool is_computed) {
    for (size_t neighbor = 0; neighbor < requests.size(); ++neighbor) {
      std::vector<LocalRowId>& sent_rows = field_.graph.neighbors[neighbor].boundary_rows;
      for (ByteReader reader(requests[neighbor], "request of a batch's rows");
           reader.get_remaining_size() > 0;) {
        const LocalRowId row = finder_.neighbors_[neighbor].boundary_rows.at(reader.read_value<uint32_t>());
        if (finder_.shape_.has_reverse_hops) {
          add_row(row, /*is_owned=*/true);
        } else if (row < finder_.owned_count_) {
          sent_rows.push_back(add_row(row, /*is_owned=*/true));
        } else {
          sent_rows.push_back(kFirstMeanIndex + field_.mean_terms.get_row_count());
          copy_rows(finder_.mean_terms_, std::array{row - finder_.owned_count_}, is_computed,
                    field_.mean_terms);
        }
      }
    }
  }

  // Those of the rows of the last finished level.
  void add_readers() {
    const CsrMatrix& readers = finder_.readers_;
    const auto add_row_readers = [&](LocalRowId row) {
      for (EdgeIndex entry = readers.offsets[row]; entry < readers.offsets[row + 1]; ++entry) {
        add_row(readers.columns[entry], /*is_owned=*/true);
      }
    };
    for (; owned_source_count_ < field_.levels.back().owned_count; ++owned_source_count_) {
      add_row_readers(owned_rows_[owned_source_count_]);
    }
    for (; halo_source_count_ < field_.levels.back().halo_count; ++halo_source_count_) {
      add_row_readers(halo_rows_[halo_source_count_]);
    }
  }

  // With reverse hops, a new owned row joins the field of every partition that reads it.
  void announce_rows(StaticExchange& exchange) {
    std::vector<NeighborRows>& neighbors = field_.graph.neighbors;
    std::vector<Bytes> payloads(neighbors.size());
    for (uint32_t index = field_.edges.get_row_count(); index < owned_rows_.size(); ++index) {
      for (const BoundarySlot& slot :
           std::ranges::equal_range(finder_.boundary_slots_, owned_rows_[index], {}, &BoundarySlot::row)) {
        ByteWriter(payloads[slot.neighbor]).write_value(slot.index);
        neighbors[slot.neighbor].boundary_rows.push_back(index);
      }
    }
    payloads = exchange.exchange_payloads(std::move(payloads));
    for (size_t neighbor = 0; neighbor < payloads.size(); ++neighbor) {
      for (ByteReader reader(payloads[neighbor], "list of a batch's rows");
           reader.get_remaining_size() > 0;) {
        const LocalRowId row = finder_.neighbors_[neighbor].halo_rows.at(reader.read_value<uint32_t>());
        neighbors[neighbor].halo_rows.push_back(add_row(row, /*is_owned=*/false));
      }
    }
  }

  // The edges into the rows at the last distance whose sources are in the field.
  void copy_last_edges() {
    const CsrMatrix& edges = finder_.edges_;
    const size_t width = finder_.edge_features_.size() / std::max<size_t>(edges.columns.size(), 1);
    for (const LocalRowId row : std::span(owned_rows_).subspan(field_.edges.get_row_count())) {
      for (EdgeIndex entry = edges.offsets[row]; entry < edges.offsets[row + 1]; ++entry) {
        if (const uint32_t index = indices_[edges.columns[entry]]; index != kNoIndex) {
          field_.edges.columns.push_back(index);
          if (!edges.weights.empty()) {
            field_.edges.weights.push_back(edges.weights[entry]);
          }
          std::copy_n(finder_.edge_features_.data() + entry * width, width,
                      std::back_inserter(field_.graph.edge_features));
        }
      }
      field_.edges.offsets.push_back(field_.edges.columns.size());
    }
  }

  void finish_level(StaticExchange& exchange) {
    if (finder_.shape_.has_reverse_hops) {
      announce_rows(exchange);
    }
    field_.levels.push_back({static_cast<LocalRowId>(owned_rows_.size()),
                             static_cast<LocalRowId>(halo_rows_.size()), field_.graph.neighbors});
  }

  void finish_field() {
    LocalGraph& graph = field_.graph;
    const LocalRowId owned_count = graph.owned_count = graph.interior_begin = owned_rows_.size();
    graph.halo_count = halo_rows_.size();
    graph.neighbor_ids = finder_.neighbor_ids_;
    graph.targets.splits.assign(owned_count, Split::kNone);
    graph.partition_rows.reserve(owned_count + graph.halo_count);
    graph.partition_rows.assign(owned_rows_.begin(), owned_rows_.end());
    graph.partition_rows.insert(graph.partition_rows.end(), halo_rows_.begin(), halo_rows_.end());
    graph.input_node_ids.resize(graph.partition_rows.size());
    std::ranges::transform(graph.partition_rows, graph.input_node_ids.begin(),
                           [&](LocalRowId row) { return finder_.input_node_ids_[row]; });
    field_.edges.offsets.resize(owned_count + 1, field_.edges.offsets.back());
    const auto convert_to_rows = [owned_count](std::span<uint32_t> indices) {
      for (uint32_t& index : indices) {
        index = index < kFirstHaloIndex ? index : owned_count + (index & ~kFirstMeanIndex);
      }
    };
    convert_to_rows(field_.edges.columns);
    convert_to_rows(field_.mean_terms.columns);
    convert_to_rows(field_.mean_halo_rows);
    for (ReceptiveField::Level& level : field_.levels) {
      for (NeighborRows& neighbor : level.neighbors) {
        convert_to_rows(neighbor.halo_rows);
        convert_to_rows(neighbor.boundary_rows);
      }
    }
    graph.neighbors = field_.levels.back().neighbors;
  }

  const ReceptiveFieldFinder& finder_;
  std::span<uint32_t> indices_;
  ReceptiveField field_;
  // Rows of the partition, by their index in the field.
  std::vector<LocalRowId> owned_rows_;
  std::vector<LocalRowId> halo_rows_;
  // The first of those, whose readers have been added.
  size_t owned_source_count_ = 0;
  size_t halo_source_count_ = 0;
};

ReceptiveFieldFinder::ReceptiveFieldFinder(const FieldShape& shape, const LocalGraph& graph, CsrMatrix edges,
                                           CsrMatrix mean_terms, std::span<const LocalRowId> mean_halo_rows)
    : shape_(shape),
      owned_count_(graph.owned_count),
      edges_(std::move(edges)),
      edge_features_(graph.edge_features),
      mean_terms_(std::move(mean_terms)),
      input_node_ids_(graph.input_node_ids),
      neighbors_(graph.neighbors),
      neighbor_ids_(graph.neighbor_ids),
      halo_slots_(graph.halo_count),
      field_indices_(graph.owned_count + graph.halo_count, kNoIndex) {
  if (field_indices_.size() >= kFirstMeanIndex - kFirstHaloIndex) {
    throw_error(ErrorCode::kInvalidArgument,
                "a block has {} owned and halo rows, but batch_size allows fewer than {}; use more blocks",
                field_indices_.size(), kFirstMeanIndex - kFirstHaloIndex);
  }
  for (uint32_t neighbor = 0; neighbor < neighbors_.size(); ++neighbor) {
    for (uint32_t index = 0; const LocalRowId row : neighbors_[neighbor].halo_rows) {
      halo_slots_[row - owned_count_] = {neighbor, index++};
    }
  }
  for (const LocalRowId row : mean_halo_rows) {
    halo_slots_[row - owned_count_].is_mean = true;
  }
  if (!shape.has_reverse_hops) {
    return;
  }
  ThreadPool own_thread(1);
  readers_ = transpose_matrix({edges_.offsets, edges_.columns}, field_indices_.size(), own_thread);
  for (uint32_t neighbor = 0; neighbor < neighbors_.size(); ++neighbor) {
    for (uint32_t index = 0; const LocalRowId row : neighbors_[neighbor].boundary_rows) {
      boundary_slots_.push_back({row, neighbor, index++});
    }
  }
  std::ranges::stable_sort(boundary_slots_, {}, &BoundarySlot::row);
}

ReceptiveField ReceptiveFieldFinder::find_field(std::span<const LocalRowId> target_rows,
                                                StaticExchange& exchange) {
  return Search(*this).find_field(target_rows, exchange);
}

}  // namespace halograph
